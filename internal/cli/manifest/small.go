package manifest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/image/draw"

	"github.com/lanternway/logitx/internal/wire"
)

const smallQuality = 90

// smallRoot is the root of the small copy of a reference set. It has the same items in the same order, and its own manifest.
func smallRoot(root string) string { return filepath.Join(root, Folder, "small") }

// PackSmall writes the small copy of root's items, packs it into a folder of out, and gives the size of its archives.
func PackSmall(ctx context.Context, root, out string, side int) (int64, error) {
	if err := shrink(ctx, root, side); err != nil {
		return 0, err
	}
	packed, err := Pack(ctx, smallRoot(root), filepath.Join(out, "small"))
	return packed.Bytes, err
}

// DescribeSmall gives what pins root's small copy, or nil if there is none. It takes the original's validation set.
func DescribeSmall(root string, original Validation) (*wire.SmallCopy, error) {
	small := smallRoot(root)
	if _, err := os.Stat(filepath.Join(small, indexName)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	m, err := Describe(small)
	if err != nil {
		return nil, err
	}
	top, err := hashIndex(root)
	if err != nil {
		return nil, err
	}
	shards, err := read(root, top)
	if err != nil {
		return nil, err
	}
	if len(shards) != m.Shards || slices.ContainsFunc(shards, func(shard line) bool { return !isShrunk(root, shard) }) {
		return nil, errors.New(`the small copy lacks some shards, or was made of other items; run "logitx manifest pack --small" again, and then this`)
	}
	pin := &wire.SmallCopy{Manifest: m.Digest}
	if original.Items == 0 {
		return pin, nil
	}
	if !isShrunk(root, line{path: validationName(original.Set), digest: original.Digest}) {
		return nil, fmt.Errorf("the small copy lacks the validation set %s; run \"logitx manifest pack --small\" again, and then this", original.Set)
	}
	validation, err := DescribeValidation(small, original.Set)
	if err != nil {
		return nil, err
	}
	pin.ValidationManifest = validation.Digest
	pin.OfValidationManifest = original.Digest
	return pin, nil
}

// isShrunk goes by the original's digest, since a shard's number or a validation set's name can come back with other items.
func isShrunk(root string, original line) bool {
	of, _ := os.ReadFile(originalsDigestFile(root, original))
	return string(of) == original.digest.String()
}

func originalsDigestFile(root string, original line) string {
	return filepath.Join(smallRoot(root), original.path+".of")
}

// shrink writes the small copy, in which an image's shorter side has at most so many pixels. It goes on where it stopped.
func shrink(ctx context.Context, root string, side int) error {
	top, err := hashIndex(root)
	if err != nil {
		return err
	}
	parts, shards, err := partsOf(root, top)
	if err != nil {
		return err
	}
	small := smallRoot(root)
	if err := fixSide(small, side); err != nil {
		return err
	}
	index := make([]line, len(parts))
	err = inParallel(ctx, len(parts), func(i int) (err error) {
		if isShrunk(root, parts[i]) {
			index[i], err = hash(small, parts[i].path)
			return err
		}
		if index[i], err = shrinkPart(root, parts[i], side); err != nil {
			return err
		}
		return os.WriteFile(originalsDigestFile(root, parts[i]), []byte(parts[i].digest.String()), 0o644)
	})
	if err != nil {
		return err
	}
	_, err = write(small, indexName, index[:shards])
	return err
}

// fixSide keeps images of two sizes out of one copy.
func fixSide(small string, side int) error {
	file := filepath.Join(small, Folder, "side")
	before, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return writeFile(file, []byte(strconv.Itoa(side)))
	}
	if err == nil && string(before) != strconv.Itoa(side) {
		return fmt.Errorf("%s has a copy of %s pixels; to make another, remove that folder", small, before)
	}
	return err
}

func shrinkPart(root string, part line, side int) (line, error) {
	files, err := read(root, part)
	if err != nil {
		return line{}, err
	}
	for i := range files {
		file := &files[i]
		if err := checkPath(file.path); err != nil {
			return line{}, err
		}
		original := filepath.Join(root, file.path)
		content, err := os.ReadFile(original)
		if err != nil {
			return line{}, err
		}
		if sha256.Sum256(content) != file.digest {
			return line{}, fmt.Errorf("%s has changed since the manifest was built; put back the file as it was", original)
		}
		if !file.further {
			var extension string
			if content, extension, err = shrinkImage(content, side); err != nil {
				return line{}, fmt.Errorf("%s: %w; a small copy can be made only of PNG and JPEG images", original, err)
			}
			file.path += extension
			file.digest = sha256.Sum256(content)
		}
		if err := writeFile(filepath.Join(smallRoot(root), file.path), content); err != nil {
			return line{}, err
		}
	}
	return write(smallRoot(root), part.path, files)
}

// shrinkImage gives the original, and no extension, if the result would be no smaller or might be read differently.
func shrinkImage(original []byte, side int) (content []byte, extension string, err error) {
	large, _, err := image.Decode(bytes.NewReader(original))
	if err != nil {
		return nil, "", err
	}
	// Go's decoders drop the tag by which an image is turned upright, and its scaler darkens what is transparent.
	mayBeTurned := bytes.Contains(original, []byte("Exif\x00\x00")) || bytes.Contains(original, []byte("eXIf")) ||
		bytes.Contains(original, []byte("Raw profile type exif")) || bytes.Contains(original, []byte("tiff:Orientation"))
	if solid, ok := large.(interface{ Opaque() bool }); mayBeTurned || !ok || !solid.Opaque() {
		return original, "", nil
	}
	size := large.Bounds().Size()
	if shorter := min(size.X, size.Y); shorter > side {
		size = size.Mul(side).Add(image.Pt(shorter/2, shorter/2)).Div(shorter)
	}
	bounds := image.Rectangle{Max: size}
	var encoded bytes.Buffer
	switch large := large.(type) {
	case *image.RGBA64, *image.NRGBA64: // the agent refuses some of these by their values, which scaling would change
		return original, "", nil
	case *image.Gray16: // a scanner may use only the lower bits, which JPEG would lose
		small, isReadAlike := scaleDeep(large, bounds)
		if !isReadAlike {
			return original, "", nil
		}
		extension, err = ".png", png.Encode(&encoded, small)
	default:
		var small draw.Image = image.NewRGBA(bounds)
		if large.ColorModel() == color.GrayModel {
			small = image.NewGray(bounds)
		}
		draw.BiLinear.Scale(small, bounds, large, large.Bounds(), draw.Src, nil)
		extension, err = ".jpg", jpeg.Encode(&encoded, small, &jpeg.Options{Quality: smallQuality})
	}
	if err != nil || encoded.Len() >= len(original) {
		return original, "", err
	}
	return encoded.Bytes(), extension, nil
}

func writeFile(name string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
		return err
	}
	return os.WriteFile(name, content, 0o644)
}
