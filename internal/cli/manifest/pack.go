package manifest

import (
	"archive/zip"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/flate"
)

// Packed describes a folder of archives.
type Packed struct {
	Archives int   `json:"archives"`
	Bytes    int64 `json:"bytes"`
	// SmallBytes is the size of the small copy's archives, if one was asked for.
	SmallBytes int64 `json:"small_bytes,omitempty"`
	// FeaturesBytes is the same for a backbone's features.
	FeaturesBytes int64 `json:"features_bytes,omitempty"`
}

// Pack writes into out a zip file for each part of root's manifest, with the part and its files, and one with the index.
// The same items always give the same bytes, so a site can finish its download of an archive that was packed again.
func Pack(ctx context.Context, root, out string) (Packed, error) {
	top, err := hashIndex(root)
	if err != nil {
		return Packed{}, err
	}
	parts, shards, err := partsOf(root, top)
	if err != nil {
		return Packed{}, err
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return Packed{}, err
	}
	var total atomic.Int64
	err = inParallel(ctx, len(parts), func(i int) error {
		files, err := read(root, parts[i])
		if err != nil {
			return err
		}
		if err := refuseLabels(root, files); err != nil { // an earlier release may have written the manifest
			return err
		}
		size, err := packListing(root, out, parts[i], files, nil)
		total.Add(size)
		return err
	})
	if err != nil {
		return Packed{}, err
	}
	// The manifest of an earlier release lacks this list, and root may be read-only.
	forms, err := listForms(ctx, root, parts[:shards])
	if err != nil {
		return Packed{}, err
	}
	size, err := packListing(root, out, top, nil, forms)
	return Packed{Archives: len(parts) + 1, Bytes: total.Load() + size}, err
}

// partsOf gives the parts of the shards, followed by those of the validation sets.
func partsOf(root string, top line) (parts []line, shards int, err error) {
	parts, err = read(root, top)
	if err != nil {
		return nil, 0, err
	}
	shards = len(parts)
	validationParts, err := fs.Glob(os.DirFS(root), validationName("*"))
	if err != nil {
		return nil, 0, err
	}
	for _, name := range validationParts {
		part, err := hash(root, name)
		if err != nil {
			return nil, 0, err
		}
		parts = append(parts, part)
	}
	return parts, shards, nil
}

// packListing writes one archive, unless it is already there, and gives its size. An archive's comment is the digest
// of its listing, which is how one from another manifest is told apart.
func packListing(root, out string, listing line, files []line, forms []byte) (size int64, err error) {
	name := strings.TrimSuffix(path.Base(listing.path), ".sha256") + ".zip"
	archive := filepath.Join(out, name)
	if !isPacked(archive, listing, len(files) > 0 || forms != nil) {
		// A web server must never hand out half of an archive.
		unfinished := filepath.Join(out, "."+name)
		defer os.Remove(unfinished)
		if err := writeArchive(root, unfinished, listing, files, forms); err != nil {
			return 0, err
		}
		if err := os.Rename(unfinished, archive); err != nil {
			return 0, err
		}
	}
	info, err := os.Stat(archive)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// isPacked is false for an archive that is missing or cannot be read, or that has only the listing and should have more.
func isPacked(archive string, listing line, hasMore bool) bool {
	r, err := zip.OpenReader(archive)
	if err != nil {
		return false
	}
	defer r.Close()
	return r.Comment == listing.digest.String() && (!hasMore || len(r.File) > 1)
}

func writeArchive(root, name string, listing line, files []line, forms []byte) (err error) {
	f, err := os.Create(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	buffered := bufio.NewWriterSize(f, bufferBytes)
	w := newArchive(buffered)
	added := map[string]bool{} // items may share a further file
	for _, file := range append([]line{listing}, files...) {
		if added[file.path] {
			continue
		}
		added[file.path] = true
		if err := addFile(w, root, file); err != nil {
			return err
		}
	}
	if forms != nil {
		member, err := w.Create(formsName)
		if err != nil {
			return err
		}
		if _, err := member.Write(forms); err != nil {
			return err
		}
	}
	if err := errors.Join(w.SetComment(listing.digest.String()), w.Close(), buffered.Flush()); err != nil {
		return err
	}
	return f.Sync()
}

// deflateLevel gives archives as small as the standard library's, in as little as a third of its time. Lower levels are
// quicker still, but every clinic would download more.
const deflateLevel = 7

func newArchive(out *bufio.Writer) *zip.Writer {
	w := zip.NewWriter(out)
	deflater, err := flate.NewWriter(nil, deflateLevel)
	w.RegisterCompressor(zip.Deflate, func(member io.Writer) (io.WriteCloser, error) {
		if err != nil {
			return nil, err
		}
		deflater.Reset(member)
		return deflater, nil
	})
	return w
}

func addFile(w *zip.Writer, root string, file line) error {
	member, err := w.Create(file.path)
	if err != nil {
		return err
	}
	found, err := copyAndHash(member, root, file.path)
	if err == nil && found.digest != file.digest {
		return fmt.Errorf("%s has changed since the manifest was built; put back the file as it was", filepath.Join(root, file.path))
	}
	return err
}
