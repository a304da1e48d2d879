package manifest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Unlisted gives those of some items that are in no shard and no validation set of the manifest under root.
func Unlisted(root string, items []string) ([]string, error) {
	top, err := hashIndex(root)
	if err != nil {
		return nil, err
	}
	parts, _, err := partsOf(root, top)
	if err != nil {
		return nil, err
	}
	listed := map[string]bool{}
	for _, part := range parts {
		files, err := read(root, part)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			listed[file.path] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(items), func(item string) bool { return listed[item] }), nil
}

// Append is Build for further shards of the manifest under root. Its items must be Unlisted.
func Append(ctx context.Context, root string, items []string, itemsPerShard int, with ...string) (Summary, error) {
	top, err := hashIndex(root)
	if err != nil {
		return Summary{}, err
	}
	index, err := read(root, top)
	if err != nil {
		return Summary{}, err
	}
	return buildAfter(ctx, root, index, items, itemsPerShard, with)
}

// DigestOfFirst gives the digest that the manifest under root had while it listed only so many shards.
func DigestOfFirst(root string, shards int) (wire.Digest, error) {
	text, err := os.ReadFile(filepath.Join(root, indexName))
	if err != nil {
		return wire.Digest{}, err
	}
	lines := slices.Collect(bytes.Lines(text))
	if len(lines) < shards {
		return wire.Digest{}, fmt.Errorf("the manifest has only %d shards", len(lines))
	}
	return sha256.Sum256(slices.Concat(lines[:shards]...)), nil
}
