package manifest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/wire"
)

// featuresRoot has a backbone's features for the items under root, which "logitx-site features" writes.
// Each file there is named by its digest, and the file "latest" has that of the index.
func featuresRoot(root string) string { return filepath.Join(root, Folder, "features") }

// featuresIndex is what this package needs of the index.
type featuresIndex struct {
	digest wire.Digest
	// Parts gives the digest of the features of each part of the manifest, by that part's digest.
	Parts map[wire.Digest]wire.Digest `json:"parts"`
}

func readFeaturesIndex(root string) (index featuresIndex, err error) {
	folder := featuresRoot(root)
	latest, err := os.ReadFile(filepath.Join(folder, "latest"))
	if err != nil {
		return index, err
	}
	err = index.digest.UnmarshalText(latest)
	var file line
	if err == nil {
		file, err = hash(folder, index.digest.String())
	}
	if err != nil || file.digest != index.digest {
		return index, fmt.Errorf("the index in %s is damaged; run \"logitx manifest pack --features\" again", folder)
	}
	content, err := os.ReadFile(filepath.Join(folder, file.path))
	if err != nil {
		return index, err
	}
	return index, json.Unmarshal(content, &index)
}

// PackFeatures packs root's features into a folder of out, and gives the size of their archives.
// An archive is named by its content, so sites can go on with the pinned ones until the next are pinned.
func PackFeatures(ctx context.Context, root, out string) (int64, error) {
	index, err := readFeaturesIndex(root)
	if err != nil {
		return 0, err
	}
	out = filepath.Join(out, "features")
	if err := os.MkdirAll(out, 0o755); err != nil {
		return 0, err
	}
	files, listed := []wire.Digest{index.digest}, map[wire.Digest]bool{}
	for _, digest := range index.Parts {
		if !listed[digest] {
			listed[digest] = true
			files = append(files, digest)
		}
	}
	var total atomic.Int64
	err = inParallel(ctx, len(files), func(i int) error {
		size, err := packListing(featuresRoot(root), out, line{digest: files[i], path: files[i].String()}, nil, nil)
		total.Add(size)
		return err
	})
	return total.Load(), err
}

// DescribeFeatures gives the digest that pins root's features, or nil if there are none.
// They must cover every shard, and the validation set if it has items.
func DescribeFeatures(root string, validation Validation) (*wire.Digest, error) {
	index, err := readFeaturesIndex(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	top, err := hashIndex(root)
	if err != nil {
		return nil, err
	}
	parts, err := read(root, top)
	if err != nil {
		return nil, err
	}
	if validation.Items > 0 {
		parts = append(parts, line{digest: validation.Digest, path: validationName(validation.Set)})
	}
	for _, part := range parts {
		if _, ok := index.Parts[part.digest]; !ok {
			return nil, fmt.Errorf("the features lack the items of %s; run \"logitx manifest pack --features\" again, and then this", part.path)
		}
	}
	return &index.digest, nil
}
