// Package manifest names every item of a reference set by its hash, so that row 17 means the same image everywhere.
//
// A manifest is a folder that travels with the items: a part for each shard, which lists its items in order, and an
// index, which lists the parts. Both are in the format of sha256sum. An exchange pins only the index's digest.
package manifest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/wire"
)

// Folder is the manifest's place in the root of a reference set.
const Folder = "logitx-manifest"

const indexName = Folder + "/index.sha256"

func partName(shard int) string { return fmt.Sprintf("%s/%07d.sha256", Folder, shard) }

// Summary describes a manifest.
type Summary struct {
	Digest        wire.Digest `json:"digest"`
	Shards        int         `json:"shards"`
	ItemsPerShard int         `json:"items_per_shard"`
}

// line names a file by its path from the root, with slashes.
type line struct {
	digest wire.Digest
	path   string
}

// Build hashes the items, which must fill whole shards, and writes their manifest under root.
func Build(ctx context.Context, root string, items []string, itemsPerShard int) (Summary, error) {
	if _, err := os.Stat(filepath.Join(root, indexName)); err == nil {
		return Summary{}, fmt.Errorf("%s already has a manifest; if no exchange is pinned to it, remove %s", root, Folder)
	}
	if err := checkItems(items, itemsPerShard); err != nil {
		return Summary{}, err
	}
	if err := os.MkdirAll(filepath.Join(root, Folder), 0o755); err != nil {
		return Summary{}, err
	}
	index := make([]line, len(items)/itemsPerShard)
	err := inParallel(ctx, len(index), func(shard int) (err error) {
		part := make([]line, itemsPerShard)
		for i, item := range items[shard*itemsPerShard:][:itemsPerShard] {
			if part[i], err = hash(root, item); err != nil {
				return err
			}
		}
		index[shard], err = write(root, partName(shard), part)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	// The index comes last, so a build that was cut short leaves no manifest.
	top, err := write(root, indexName, index)
	return Summary{top.digest, len(index), itemsPerShard}, err
}

// Describe checks every part under root against the index. It does not read the items.
func Describe(root string) (Summary, error) {
	top, err := hash(root, indexName)
	if err != nil {
		return Summary{}, fmt.Errorf("%w; \"logitx manifest build\" makes a manifest", err)
	}
	index, err := read(root, top)
	if err != nil {
		return Summary{}, err
	}
	s := Summary{Digest: top.digest, Shards: len(index)}
	for shard, l := range index {
		part, err := read(root, l)
		if err != nil {
			return Summary{}, err
		}
		if shard > 0 && len(part) != s.ItemsPerShard {
			return Summary{}, fmt.Errorf("%s has %d items, and the shards before it %d", l.path, len(part), s.ItemsPerShard)
		}
		s.ItemsPerShard = len(part)
	}
	return s, nil
}

func checkItems(items []string, itemsPerShard int) error {
	if len(items) == 0 || itemsPerShard < 1 {
		return errors.New("a manifest needs at least one shard of at least one item")
	}
	if len(items)%itemsPerShard != 0 {
		return fmt.Errorf("%d items do not fill shards of %d; --shards %d leaves out the last %d",
			len(items), itemsPerShard, len(items)/itemsPerShard, len(items)%itemsPerShard)
	}
	sorted := slices.Sorted(slices.Values(items))
	for i, item := range sorted {
		if !fs.ValidPath(item) || strings.ContainsAny(item, "\\:\r\n") {
			return fmt.Errorf("%q is not a path inside the folder that every system can use", item)
		}
		if i > 0 && item == sorted[i-1] {
			return fmt.Errorf("%q is listed twice", item)
		}
	}
	return nil
}

func inParallel(ctx context.Context, n int, do func(i int) error) error {
	g, failed := errgroup.WithContext(ctx)
	g.SetLimit(max(4, runtime.GOMAXPROCS(0)))
	for i := 0; i < n && failed.Err() == nil; i++ {
		g.Go(func() error { return do(i) })
	}
	return errors.Join(g.Wait(), ctx.Err())
}

func hash(root, name string) (line, error) {
	f, err := os.Open(filepath.Join(root, name))
	if err != nil {
		return line{}, err
	}
	defer f.Close()
	sum := sha256.New()
	_, err = io.Copy(sum, f)
	return line{wire.Digest(sum.Sum(nil)), name}, err
}

func write(root, name string, lines []line) (line, error) {
	var text []byte
	for _, l := range lines {
		text = fmt.Appendf(text, "%s  %s\n", l.digest, l.path)
	}
	unfinished := filepath.Join(root, Folder, "."+path.Base(name))
	if err := os.WriteFile(unfinished, text, 0o644); err != nil {
		return line{}, err
	}
	return line{sha256.Sum256(text), name}, os.Rename(unfinished, filepath.Join(root, name))
}

func read(root string, file line) (lines []line, err error) {
	text, err := os.ReadFile(filepath.Join(root, file.path))
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(text) != file.digest {
		return nil, fmt.Errorf("%s does not match the index", file.path)
	}
	for row := range strings.Lines(string(text)) {
		digest, name, _ := strings.Cut(strings.TrimSuffix(row, "\n"), "  ")
		l := line{path: name}
		if err := l.digest.UnmarshalText([]byte(digest)); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", file.path, len(lines)+1, err)
		}
		lines = append(lines, l)
	}
	return lines, nil
}
