package export

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/lanternway/logitx/internal/cli/npy"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// The files of an export. docs/guides/backups.md describes them.
const (
	ManifestFile      = "manifest.json"
	ProbabilitiesFile = "probabilities.npy"
	VersionsFile      = "versions.jsonl"
	CalibrationsFile  = "calibrations.json"
	UploadsFile       = "uploads.npy"
	UploadLengthsFile = "upload_lengths.npy"
)

const (
	format = 3
	// formatBeforeLevels differs only in that no class was trimmed. The labels of format 1 followed another rule.
	formatBeforeLevels = 2
)

// formatWithRules is that of an export in which a version has a rule above 0. A release that does not know the rules
// then refuses it, and does not report its labels as wrong.
const formatWithRules = 4

// formatWithLengths is that of an export with the uploads of an exchange to which classes have been appended.
// It has UploadLengthsFile, and zeros behind each upload that is shorter than its row.
const formatWithLengths = 5

// Manifest says what an export holds.
type Manifest struct {
	Format int `json:"format"`
	wire.Cut
	// Versions has each shard's number; 0 for none.
	Versions []uint64 `json:"versions"`
	// SHA256 has the checksum of each other file.
	SHA256 map[string]wire.Digest `json:"sha256"`
}

// Save writes the newest version of every shard, as of one instant, to a new directory. That appears whole or not at all.
func (s Source) Save(ctx context.Context, dir string, uploads bool) (m Manifest, err error) {
	dir = filepath.Clean(dir)
	if _, err := os.Lstat(dir); err == nil {
		return m, fmt.Errorf("%s exists already; an export needs a new directory", dir)
	}
	partial, err := os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+".partial-")
	if err != nil {
		return m, err
	}
	defer os.RemoveAll(partial)
	err = s.fetch(ctx, Selection{Uploads: uploads}, func(in *stream) (err error) {
		m, err = save(in, partial)
		return err
	})
	if err == nil {
		err = config.WriteJSON(filepath.Join(partial, ManifestFile), m)
	}
	if err != nil {
		return m, err
	}
	return m, os.Rename(partial, dir)
}

func save(in *stream, dir string) (m Manifest, err error) {
	x, shape := in.Exchange, shapeOf(in.Exchange)
	m = Manifest{Format: format, Cut: in.Cut, Versions: make([]uint64, x.Shards), SHA256: map[string]wire.Digest{}}
	if in.Uploads && len(x.ClassCounts) > 0 {
		m.Format = formatWithLengths
	}
	files := map[string]*output{}
	for name, header := range headers(m) {
		f, createErr := create(filepath.Join(dir, name))
		if createErr != nil {
			return m, createErr
		}
		defer func() {
			err = errors.Join(err, f.close())
			m.SHA256[name] = wire.Digest(f.sum.Sum(nil))
		}()
		files[name] = f
		f.write(header)
	}
	var next uint32
	missing := probabilities(shape, make([]byte, shape.Classes), nil)
	skipTo := func(shard uint32) {
		for ; next < shard; next++ {
			files[ProbabilitiesFile].write(missing)
		}
	}
	err = in.each(func(sh shard) error {
		skipTo(sh.Shard)
		if sh.Rule != wire.RuleOfLevel0 {
			m.Format = max(m.Format, formatWithRules)
		}
		next, m.Versions[sh.Shard] = next+1, sh.Number
		files[ProbabilitiesFile].write(probabilities(shape, sh.Present, sh.Labels))
		for _, content := range sh.uploads {
			files[UploadsFile].write(wire.Padded(content, shape.ContentBytes(), 0))
			if lengths := files[UploadLengthsFile]; lengths != nil {
				lengths.write(binary.LittleEndian.AppendUint32(nil, uint32(len(content))))
			}
		}
		return json.NewEncoder(files[VersionsFile]).Encode(listOf(x.Name, sh.Version))
	})
	if err != nil {
		return m, err
	}
	skipTo(x.Shards)
	byID := slices.SortedFunc(maps.Values(in.calibrations), func(a, b *wire.Calibration) int { return cmp.Compare(a.ID, b.ID) })
	return m, json.NewEncoder(files[CalibrationsFile]).Encode(wire.DescribeCalibrations(byID))
}

// headers has the bytes that each file of an export begins with.
func headers(m Manifest) map[string][]byte {
	cut, shape := m.Cut, shapeOf(m.Exchange)
	h := map[string][]byte{
		VersionsFile:      nil,
		CalibrationsFile:  nil,
		ProbabilitiesFile: npy.Header("<f4", int(cut.Exchange.Shards)*shape.Items, shape.Classes),
	}
	if cut.Uploads {
		h[UploadsFile] = npy.Header("|u1", cut.Receipts, shape.ContentBytes())
	}
	if m.Format == formatWithLengths {
		h[UploadLengthsFile] = npy.Header("<u4", cut.Receipts, 1)
	}
	return h
}

// probabilities turns exact labels into rows of float32, which lose nothing: each label has its own.
func probabilities(shape wire.Shape, present, labels []byte) []byte {
	const nan = 0x7fc00000
	rows := make([]byte, 0, 4*shape.Values())
	for item := range shape.Items {
		for class := range shape.Classes {
			bits := uint32(nan)
			if present[class] == 1 {
				label := binary.LittleEndian.Uint16(labels[2*(class*shape.Items+item):])
				bits = math.Float32bits(float32(label) / math.MaxUint16)
			}
			rows = binary.LittleEndian.AppendUint32(rows, bits)
		}
	}
	return rows
}

// listOf is a version's line in VersionsFile.
func listOf(exchange string, v *wire.Version) wire.VersionJSON {
	bare := *v
	bare.Form = wire.NoLabels
	line, _ := bare.JSON(exchange) // only compact labels can fail
	return line
}

// output is a file that is summed as it is written.
type output struct {
	*bufio.Writer
	file *os.File
	sum  hash.Hash
}

func create(path string) (*output, error) {
	file, err := os.Create(path)
	sum := sha256.New()
	return &output{bufio.NewWriterSize(io.MultiWriter(file, sum), 256<<10), file, sum}, err
}

// write leaves its error for close.
func (o *output) write(b []byte) { _, _ = o.Write(b) }

func (o *output) close() error { return errors.Join(o.Flush(), o.file.Sync(), o.file.Close()) }
