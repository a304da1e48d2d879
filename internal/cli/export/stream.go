// Package export takes one consistent cut of an exchange from a cluster, keeps it as files that a student can be
// trained on again, and recomputes versions from their uploads for an auditor. It is a client: no node uses it.
package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Source is an exchange in a running cluster.
type Source struct {
	Client   *client.Client
	Exchange string
	// Timeout is how long the cluster may be silent or refuse.
	Timeout time.Duration
	// Progress, if set, is told after each shard how many the export has passed. It begins again if the export has to.
	Progress func(done, total uint32)
}

// Selection says what to take. The zero value is the newest version of every shard.
type Selection struct {
	Shard *uint32
	// Version, with Shard, names an earlier version.
	Version uint64
	// Uploads asks for the content of every listed receipt, which only an administrator or an auditor may have.
	Uploads bool
}

// A shard is a version with exact labels and its list, and if they were asked for, the list's uploads.
type shard struct {
	*wire.Version
	// uploads are as they were sent, and so may lack the classes that were appended later.
	uploads []wire.Content
	// calibrations has at least those that the list names.
	calibrations calibrations
}

type calibrations map[wire.CalibrationID]*wire.Calibration

// stream is one answer of the export route. It gives every version the classes of its Cut, so that an export's files are tables.
type stream struct {
	wire.Cut
	parts    *wire.PartReader
	progress func(done, total uint32) // may be nil
	// calibrations has those that have come so far.
	calibrations calibrations
}

// fetch calls read with a stream, again with a new cut if one breaks off.
func (s Source) fetch(ctx context.Context, what Selection, read func(*stream) error) error {
	path := fmt.Sprintf("%s/export?uploads=%t", client.ExchangePath(s.Exchange), what.Uploads)
	if what.Shard != nil {
		path += fmt.Sprint("&shard=", *what.Shard)
	}
	if what.Version != 0 {
		path += fmt.Sprint("&version=", what.Version)
	}
	return s.Client.Download(ctx, path, s.Timeout, func(body io.Reader) (err error) {
		in := stream{calibrations: calibrations{}, progress: s.Progress}
		if in.parts, err = wire.NewPartReader(body, wire.MediaExport, &in.Cut); err != nil {
			return fmt.Errorf("reading the export: %w", err)
		}
		return read(&in)
	})
}

// each calls use for the shards that have a version, in order.
func (s *stream) each(use func(shard) error) error {
	for next, receipts := uint32(0), 0; ; {
		sh, err := s.next()
		switch {
		case err == io.EOF && receipts == s.Receipts:
			return nil
		case err == io.EOF, err == nil && (sh.Shard < next || sh.Shard >= s.Exchange.Shards):
			return errGarbled
		case err != nil:
			return fmt.Errorf("reading the export: %w", err)
		}
		if err := use(sh); err != nil {
			return err
		}
		next, receipts = sh.Shard+1, receipts+len(sh.List)
		if s.progress != nil {
			s.progress(next, s.Exchange.Shards)
		}
	}
}

var errGarbled = errors.New("the node's export does not hold what its head says")

func (s *stream) next() (sh shard, err error) {
	sh.calibrations = s.calibrations
	data, err := s.versionPart()
	if err != nil {
		return sh, err
	}
	if sh.Version, err = wire.ParseVersion(data); err != nil {
		return sh, err
	}
	sh.Widen(len(s.Exchange.Classes))
	if sh.Shape != shapeOf(s.Exchange) || sh.Form != wire.ExactLabels || !sh.HasList {
		return sh, errGarbled
	}
	for _, id := range wire.CalibrationsOf(sh.List) {
		if s.calibrations[id] == nil {
			return sh, errGarbled
		}
	}
	for s.Uploads && len(sh.uploads) < len(sh.List) {
		if data, err = s.part(wire.PartUpload); err != nil {
			return sh, err
		}
		_, content, _ := wire.ParseUpload(data)
		if len(content.Widened(sh.Shape)) != sh.Shape.ContentBytes() {
			return sh, errGarbled
		}
		sh.uploads = append(sh.uploads, content)
	}
	return sh, nil
}

// versionPart gives the next version, and keeps the calibrations that come before it.
func (s *stream) versionPart() ([]byte, error) {
	for {
		kind, data, err := s.parts.Next()
		switch {
		case err != nil:
			return nil, err
		case kind == wire.PartVersion:
			return slices.Clone(data), nil
		case kind != wire.PartCalibrations:
			return nil, errGarbled
		}
		parsed, err := wire.ParseCalibrations(data)
		if err != nil {
			return nil, err
		}
		for _, calibration := range parsed {
			classes := min(len(s.Exchange.Classes), len(calibration.Scale))
			calibration.Scale, calibration.Offset = calibration.Scale[:classes], calibration.Offset[:classes]
			s.calibrations[calibration.ID] = calibration
		}
	}
}

func (s *stream) part(want byte) ([]byte, error) {
	kind, data, err := s.parts.Next()
	if err == nil && kind != want {
		err = errGarbled
	}
	return slices.Clone(data), err
}

func shapeOf(x wire.Exchange) wire.Shape {
	return wire.Shape{Classes: len(x.Classes), Items: int(x.ItemsPerShard)}
}
