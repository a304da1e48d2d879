package export

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// ReadManifest reads that of the export in dir.
func ReadManifest(dir string) (m Manifest, err error) {
	text, err := os.ReadFile(filepath.Join(dir, ManifestFile))
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	switch {
	case err != nil:
		return m, fmt.Errorf("%s is not an export: %w", dir, err)
	case m.Format < formatBeforeLevels || m.Format > formatWithLengths:
		return m, fmt.Errorf("the export in %s has format %d, and this release reads formats %d to %d", dir, m.Format, formatBeforeLevels, formatWithLengths)
	case len(m.Versions) != int(m.Exchange.Shards):
		return m, fmt.Errorf("the manifest in %s does not have a version for each shard", dir)
	}
	return m, nil
}

// VerifySaved checks an export's files against its manifest, and recomputes every version. If the export has no
// uploads they come from the cluster, which must then agree on the list too.
func (s Source) VerifySaved(ctx context.Context, dir string, m Manifest) (Report, error) {
	s.Exchange = m.Exchange.Name
	r, files := newReport(), map[string]*bufio.Reader{}
	opened := map[string]*io.SectionReader{} // each file after its header
	for name, header := range headers(m) {
		f, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return r, err
		}
		defer f.Close()
		sum := sha256.New()
		if _, err := io.Copy(sum, f); err != nil {
			return r, err
		}
		opened[name] = io.NewSectionReader(f, int64(len(header)), 1<<62)
		files[name] = bufio.NewReaderSize(io.NewSectionReader(f, 0, 1<<62), 256<<10)
		if wire.Digest(sum.Sum(nil)) != m.SHA256[name] || !bytes.Equal(take(files[name], len(header)), header) {
			r.Problems = append(r.Problems, name+" is not the file that the manifest describes")
		}
	}
	if len(r.Problems) > 0 {
		return r, nil
	}

	savedCalibrations, err := readCalibrations(files[CalibrationsFile])
	if err != nil {
		r.Problems = append(r.Problems, fmt.Sprintf("%s cannot be read: %v", CalibrationsFile, err))
		return r, nil
	}
	var agreed map[uint32]bool
	if !m.Uploads {
		if agreed, err = s.agreedAsNewest(ctx, m, opened[VersionsFile], opened[ProbabilitiesFile], savedCalibrations); err != nil {
			return r, err
		}
	}
	shape, lines := shapeOf(m.Exchange), json.NewDecoder(files[VersionsFile])
	for i, number := range m.Versions {
		saved := take(files[ProbabilitiesFile], 4*shape.Values())
		if number == 0 {
			if !bytes.Equal(saved, probabilities(shape, make([]byte, shape.Classes), nil)) {
				r.Problems = append(r.Problems, fmt.Sprintf("shard %d has labels, but no version", i))
			}
			continue
		}
		line, err := nextLine(lines, m)
		if err != nil || line.Shard != uint32(i) || line.Number != number {
			r.Problems = append(r.Problems, fmt.Sprintf("%s lacks version %d of shard %d", VersionsFile, number, i))
			return r, nil
		}
		sh := shard{Version: versionOf(line), calibrations: savedCalibrations}
		var problem error
		if m.Uploads {
			for range sh.List {
				content := take(files[UploadsFile], shape.ContentBytes())
				if lengths := files[UploadLengthsFile]; lengths != nil {
					content = content[:min(int(binary.LittleEndian.Uint32(take(lengths, 4))), len(content))]
				}
				sh.uploads = append(sh.uploads, content)
			}
			problem = agrees(m.Cut, sh, saved)
		} else if !agreed[sh.Shard] {
			published, err := s.version(ctx, m.Exchange.Classes, sh.Shard, number)
			switch {
			case wire.IsRefusal(err, wire.TooOld):
				r.TooOld = append(r.TooOld, sh.Shard)
				continue
			case wire.IsRefusal(err, wire.NoVersion):
				problem = errNoSuchVersion
			case err != nil:
				return r, err
			default:
				problem = agreesWithCluster(m, line, savedCalibrations, published, saved)
			}
		}
		r.note(s.Exchange, sh.Version, problem)
	}
	return r, nil
}

var (
	errNoSuchVersion = errors.New("the cluster has no such version with this list")
	errMovedOn       = errors.New("the exchange has changed too much since the export")
)

// mostInVain is by how many the versions that a cut gives in vain may outnumber the others.
const mostInVain = 100

// agreedAsNewest verifies the saved versions that are still their shards' newest, and gives the shards that agree.
// One cut has them all, whereas any other version takes a request of its own, and an auditor may have only one open.
func (s Source) agreedAsNewest(ctx context.Context, m Manifest, versions io.Reader, labels io.ReaderAt, saved calibrations) (map[uint32]bool, error) {
	agreed, lines := map[uint32]bool{}, json.NewDecoder(versions)
	size := int64(4 * shapeOf(m.Exchange).Values())
	line, lineErr := nextLine(lines, m)
	s.Progress = nil
	err := s.fetch(ctx, Selection{Uploads: true}, func(in *stream) error {
		if !slices.Equal(in.Exchange.Classes, m.Exchange.Classes) {
			return errMovedOn
		}
		inVain := 0
		return in.each(func(published shard) error {
			for lineErr == nil && line.Shard < published.Shard {
				line, lineErr = nextLine(lines, m)
			}
			if lineErr == nil && line.Shard == published.Shard && line.Number == published.Number {
				savedLabels := take(io.NewSectionReader(labels, int64(line.Shard)*size, size), int(size))
				agreed[line.Shard] = agreesWithCluster(m, line, saved, published, savedLabels) == nil
			} else if inVain++; inVain > len(agreed)+mostInVain {
				return errMovedOn
			}
			return nil
		})
	})
	if errors.Is(err, errMovedOn) || wire.AsRefusal(err) != nil { // a refusal may concern only a later version
		return agreed, nil
	}
	return agreed, err
}

func nextLine(lines *json.Decoder, m Manifest) (line wire.VersionJSON, err error) {
	err = lines.Decode(&line)
	if m.Format == formatBeforeLevels {
		line.Rule = wire.RuleBeforeLevels
	}
	return line, err
}

// agreesWithCluster checks a saved version against the one that the cluster gives under its number.
func agreesWithCluster(m Manifest, line wire.VersionJSON, saved calibrations, published shard, labels []byte) error {
	if !sameList(m.Exchange.Name, line, *published.Version) {
		return errNoSuchVersion
	}
	if !sameCalibrations(shard{Version: versionOf(line), calibrations: saved}, published) {
		return errors.New("the cluster has other calibrations for this list")
	}
	return agrees(m.Cut, published, labels)
}

func readCalibrations(r io.Reader) (calibrations, error) {
	var saved wire.CalibrationsJSON
	if err := json.NewDecoder(r).Decode(&saved); err != nil {
		return nil, err
	}
	read := calibrations{}
	for _, j := range saved.Calibrations {
		calibration := &wire.Calibration{ID: j.ID, Offset: j.Offset}
		for _, scale := range j.Scale {
			if scale < wire.MinScale || scale > wire.MaxScale {
				return nil, fmt.Errorf("calibration %d has the impossible scale %d", j.ID, scale)
			}
			calibration.Scale = append(calibration.Scale, uint8(scale))
		}
		read[j.ID] = calibration
	}
	return read, nil
}

// sameList compares a saved line with a whole version. A reader's export has its lists withheld.
func sameList(exchange string, saved wire.VersionJSON, published wire.Version) bool {
	if len(saved.Receipts) > 0 && saved.Receipts[0].Pool == wire.WithheldPool {
		published.For = new(wire.Participant)
	}
	return reflect.DeepEqual(saved, listOf(exchange, &published))
}

// sameCalibrations compares those that two shards with the same list name.
func sameCalibrations(saved, published shard) bool {
	for _, id := range wire.CalibrationsOf(saved.List) {
		if ours := saved.calibrations[id]; ours == nil || !ours.SameMap(published.calibrations[id]) {
			return false
		}
	}
	return true
}

func agrees(cut wire.Cut, sh shard, saved []byte) error {
	labels, err := recompute(cut, sh)
	if err == nil && !bytes.Equal(saved, probabilities(shapeOf(cut.Exchange), labels.Present, labels.Exact)) {
		return errLabels
	}
	return err
}

// version fetches one with the classes that an export has. The exchange may have more by now.
func (s Source) version(ctx context.Context, classes []string, number uint32, version uint64) (found shard, err error) {
	err = s.fetch(ctx, Selection{Shard: &number, Version: version, Uploads: true}, func(in *stream) error {
		in.Exchange.Classes = classes
		return in.each(func(sh shard) error { found = sh; return nil })
	})
	if err == nil && found.Version == nil {
		err = errGarbled
	}
	return found, err
}

// versionOf is the inverse of listOf.
func versionOf(line wire.VersionJSON) *wire.Version {
	v := &wire.Version{Shard: line.Shard, Number: line.Number, Generation: line.Generation, Rule: line.Rule}
	for _, j := range line.Receipts {
		l := wire.Listed{
			Site: j.Site, Version: j.Version, Revision: j.Revision, Generation: j.Generation,
			Calibration: j.Calibration, Pool: j.Pool, Group: j.Group,
		}
		for _, positives := range j.Positives {
			l.Positives = append(l.Positives, byte(bits.Len32(positives)))
		}
		for _, quality := range j.Quality {
			l.Quality = append(l.Quality, byte(quality))
		}
		v.List = append(v.List, l)
	}
	return v
}

// take gives zeros for what a file lacks, which then fail to verify.
func take(r io.Reader, n int) []byte {
	b := make([]byte, n)
	_, _ = io.ReadFull(r, b)
	return b
}
