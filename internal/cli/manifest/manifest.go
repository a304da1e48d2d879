// Package manifest names every item of a reference set by its hash, so that row 17 means the same image everywhere.
//
// A manifest is a folder that travels with the items: a part for each shard, which lists its items in order, and an
// index, which lists the parts. Both are in the format of sha256sum. An exchange pins only the index's digest.
//
// A validation set has a part too. It is not in the index, because the set can be replaced and the index can only grow.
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
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/wire"
)

// Folder is the manifest's place in the root of a reference set.
const Folder = "logitx-manifest"

const indexName = Folder + "/index.sha256"

func partName(shard int) string { return fmt.Sprintf("%s/%07d.sha256", Folder, shard) }

func validationName(set string) string { return fmt.Sprintf("%s/validation-%s.sha256", Folder, set) }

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
	// further marks a file that belongs to the item of the line above. It is written as the asterisk that sha256sum
	// allows before a path, so that tool can still check every file.
	further bool
}

// Build hashes the items, which must fill whole shards, and writes their manifest under root.
// With each item go the files that have its name but one of the extensions in `with`.
func Build(ctx context.Context, root string, items []string, itemsPerShard int, with ...string) (Summary, error) {
	if _, err := os.Stat(filepath.Join(root, indexName)); err == nil {
		return Summary{}, fmt.Errorf("%s already has a manifest; if no exchange is pinned to it, remove %s", root, Folder)
	}
	return buildAfter(ctx, root, nil, items, itemsPerShard, with)
}

// Abandon undoes a Build, so that it can be repeated.
func Abandon(root string) error { return os.Remove(filepath.Join(root, indexName)) }

// buildAfter writes the shards that follow those of an index.
func buildAfter(ctx context.Context, root string, earlier []line, items []string, itemsPerShard int, with []string) (Summary, error) {
	if err := checkItems(items, itemsPerShard); err != nil {
		return Summary{}, err
	}
	if err := os.MkdirAll(filepath.Join(root, Folder), 0o755); err != nil {
		return Summary{}, err
	}
	index := make([]line, len(items)/itemsPerShard)
	err := inParallel(ctx, len(index), func(shard int) error {
		part, err := hashItems(root, items[shard*itemsPerShard:][:itemsPerShard], with)
		if err != nil {
			return err
		}
		index[shard], err = write(root, partName(len(earlier)+shard), part)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	index = slices.Concat(earlier, index)
	if len(earlier) > 0 { // a first build may make the validation set anew
		if err := refuseValidationItems(root, index, len(earlier)); err != nil {
			return Summary{}, err
		}
	}
	if err := writeForms(ctx, root, index); err != nil {
		return Summary{}, err
	}
	// The index comes last, so a build that was cut short leaves no manifest.
	top, err := write(root, indexName, index)
	return Summary{top.digest, len(index), itemsPerShard}, err
}

// Validation describes the part that lists a validation set's items.
type Validation struct {
	Set    string      `json:"set"`
	Digest wire.Digest `json:"digest"`
	Items  int         `json:"items"`
}

// BuildValidation hashes the items of a validation set, in the order in which sites will predict them, and writes their part.
func BuildValidation(root, set string, items []string, with ...string) (Validation, error) {
	if refusal := wire.CheckName("validation set", set); refusal != nil {
		return Validation{}, refusal
	}
	if len(items) == 0 {
		return Validation{}, fmt.Errorf("the validation set %s has no items", set)
	}
	if err := checkItems(items, len(items)); err != nil {
		return Validation{}, err
	}
	if err := os.MkdirAll(filepath.Join(root, Folder), 0o755); err != nil {
		return Validation{}, err
	}
	part, err := hashItems(root, items, with)
	if err != nil {
		return Validation{}, err
	}
	if err := refuseShardItems(root, part); err != nil {
		return Validation{}, err
	}
	written, err := write(root, validationName(set), part)
	return Validation{set, written.digest, len(items)}, err
}

// DescribeValidation gives an error that wraps fs.ErrNotExist if the manifest has no part for the set.
func DescribeValidation(root, set string) (Validation, error) {
	file, err := hash(root, validationName(set))
	if err != nil {
		return Validation{}, err
	}
	part, err := read(root, file)
	return Validation{set, file.digest, countItems(part)}, err
}

func countItems(part []line) (items int) {
	for _, l := range part {
		if !l.further {
			items++
		}
	}
	return items
}

// hashItems gives the lines of a part: each item, and after it its further files.
func hashItems(root string, items, with []string) ([]line, error) {
	var part []line
	for _, item := range items {
		further, err := furtherFiles(root, item, with)
		if err != nil {
			return nil, err
		}
		for i, name := range append([]string{item}, further...) {
			if err := checkPath(name); err != nil {
				return nil, err
			}
			l, err := hash(root, name)
			if err != nil {
				return nil, err
			}
			l.further = i > 0
			part = append(part, l)
		}
	}
	return part, refuseLabels(root, part)
}

// Describe checks every part under root against the index. It does not read the items.
func Describe(root string) (Summary, error) {
	top, err := hashIndex(root)
	if err != nil {
		return Summary{}, err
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
		items := countItems(part)
		if shard > 0 && items != s.ItemsPerShard {
			return Summary{}, fmt.Errorf("%s has %d items, and the shards before it %d", l.path, items, s.ItemsPerShard)
		}
		s.ItemsPerShard = items
	}
	return s, nil
}

func hashIndex(root string) (line, error) {
	top, err := hash(root, indexName)
	if err != nil {
		return line{}, fmt.Errorf("%w; \"logitx manifest build\" makes a manifest", err)
	}
	return top, nil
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
		if err := checkPath(item); err != nil {
			return err
		}
		if i > 0 && item == sorted[i-1] {
			return fmt.Errorf("%q is listed twice", item)
		}
	}
	return nil
}

func checkPath(name string) error {
	if !fs.ValidPath(name) || strings.ContainsAny(name, "\\:\r\n") {
		return fmt.Errorf("%q is not a path inside the folder that every system can use", name)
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

func hash(root, name string) (line, error) { return copyAndHash(io.Discard, root, name) }

// buffers are shared, because to allocate one takes longer than to hash a small file.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

const bufferBytes = 128 << 10

func copyAndHash(to io.Writer, root, name string) (line, error) {
	f, err := os.Open(filepath.Join(root, name))
	if err != nil {
		return line{}, err
	}
	defer f.Close()
	sum := sha256.New()
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	// A bare file would do the copying itself, with a buffer of its own.
	_, err = io.CopyBuffer(io.MultiWriter(to, sum), struct{ io.Reader }{f}, buffer[:])
	return line{digest: wire.Digest(sum.Sum(nil)), path: name}, err
}

func write(root, name string, lines []line) (line, error) {
	var text []byte
	for _, l := range lines {
		mark := ' '
		if l.further {
			mark = '*'
		}
		text = fmt.Appendf(text, "%s %c%s\n", l.digest, mark, l.path)
	}
	unfinished := filepath.Join(root, Folder, "."+path.Base(name))
	if err := os.WriteFile(unfinished, text, 0o644); err != nil {
		return line{}, err
	}
	return line{digest: sha256.Sum256(text), path: name}, os.Rename(unfinished, filepath.Join(root, name))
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
		digest, name, _ := strings.Cut(strings.TrimSuffix(row, "\n"), " ")
		name, further := strings.CutPrefix(name, "*")
		if !further {
			name = strings.TrimPrefix(name, " ")
		}
		l := line{path: name, further: further}
		if err := l.digest.UnmarshalText([]byte(digest)); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", file.path, len(lines)+1, err)
		}
		lines = append(lines, l)
	}
	return lines, nil
}
