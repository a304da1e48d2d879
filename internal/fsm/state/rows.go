package state

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

const format = 8

// A key is a kind and then big-endian numbers.
const (
	kindAuditEntry  = 'a' // number
	kindAudit       = 'b' // exchange
	kindConfig      = 'c' // exchange
	kindEndedToken  = 'd' // mark
	kindWindow      = 'e' // exchange, until, first
	kindFreed       = 'f' // exchange, shard
	kindPiece       = 'g' // digest, offset
	kindHead        = 'h'
	kindCalibration = 'k' // exchange, id
	kindValidation  = 'l' // exchange
	kindTrend       = 'm' // exchange
	kindPredictions = 'n' // exchange, site, and for a sample of earlier ones its row
	kindProgress    = 'p' // exchange
	kindSite        = 'q' // exchange, site
	kindReader      = 'r' // exchange, reader
	kindSlot        = 's' // exchange, shard, site
	// Buckets, volumes and revisions are inverted, so that going back in time is a forward scan.
	kindArchived = 't' // exchange, ^bucket, ^volume, shard, site, ^revision
)

// knownKinds has every kind above. Load refuses a store that has rows of any other.
var knownKinds = []byte{
	kindCalibration, kindValidation, kindAudit, kindTrend, kindPredictions, kindPiece, kindEndedToken,
	kindFreed, kindAuditEntry, kindConfig, kindWindow, kindHead, kindProgress, kindSite, kindReader, kindSlot, kindArchived,
}

const slotKeyBytes = 1 + 3*4

var be = binary.BigEndian

var errMalformed = errors.New("a row is not in the format that this release reads")

// Position is where in the ledger the rows stand.
type Position struct {
	Index  uint64
	Opaque []byte
}

type head struct {
	Format   int
	Position Position
	Meta     exchange.Meta
	// Archived counts the rows that the archive has ever been given.
	Archived uint64
	// FiledAlikeFrom is nil at level 0. Otherwise it is what Archived was at the first save of a later level: see isFiledAlike.
	FiledAlikeFrom *uint64 `json:",omitempty"`
	// Gaps is nil if the archive is whole.
	Gaps *gaps `json:",omitempty"`
	// Checksum covers the head too.
	Checksum exchange.Checksum `json:",omitzero"`
}

func key(dst []byte, kind byte, numbers ...uint32) []byte {
	dst = append(dst[:0], kind)
	for _, n := range numbers {
		dst = be.AppendUint32(dst, n)
	}
	return dst
}

func calibrationKey(dst []byte, ex uint32, id wire.CalibrationID) []byte {
	return be.AppendUint64(key(dst, kindCalibration, ex), uint64(id))
}

func pieceKey(of wire.Digest, offset uint32) []byte {
	return be.AppendUint32(append([]byte{kindPiece}, of[:]...), offset)
}

// keyOf gives the key of a row that is saved as JSON.
func keyOf(dst []byte, row any) []byte {
	switch r := row.(type) {
	case head:
		return key(dst, kindHead)
	case wire.AuditEntry:
		return be.AppendUint64(key(dst, kindAuditEntry), r.Number)
	case exchange.EndedToken:
		return be.AppendUint64(key(dst, kindEndedToken), uint64(r.Mark))
	case exchange.Config:
		return key(dst, kindConfig, r.ID)
	case exchange.Keyed[exchange.Progress]:
		return key(dst, kindProgress, r.Exchange)
	case exchange.Keyed[exchange.Profile]:
		return key(dst, kindSite, r.Exchange, r.ID)
	case exchange.Keyed[exchange.Account]:
		return key(dst, kindReader, r.Exchange, r.ID)
	case exchange.Keyed[exchange.ValidationSet]:
		return key(dst, kindValidation, r.Exchange)
	case exchange.Keyed[exchange.AuditSet]:
		return key(dst, kindAudit, r.Exchange)
	case exchange.Keyed[exchange.Trend]:
		return key(dst, kindTrend, r.Exchange)
	case exchange.Keyed[exchange.FreedOfShard]:
		return key(dst, kindFreed, r.Exchange, r.ID)
	case exchange.CalibrationRow:
		return calibrationKey(dst, r.Exchange, r.Calibration.ID)
	}
	panic(fmt.Sprintf("a %T has no key", row))
}

// editSmallRows gives b all that changes outside the windows, the slots and the archive.
func editSmallRows(b *edits, c *exchange.Changes, h head) error {
	var k, v []byte
	var errs []error
	note := func(err error) {
		if err != nil {
			errs = append(errs, err)
		}
	}
	setJSON := func(row any) {
		v, err := json.Marshal(row)
		k = keyOf(k, row)
		note(errors.Join(err, b.Set(k, v, nil)))
	}
	setJSON(h)
	for _, r := range c.AuditEntries {
		setJSON(r)
	}
	for _, r := range c.EndedTokens {
		setJSON(r)
	}
	for _, r := range c.Configs {
		setJSON(r)
	}
	for _, r := range c.Progress {
		setJSON(r)
	}
	for _, r := range c.Sites {
		setJSON(r)
	}
	for _, r := range c.Readers {
		setJSON(r)
	}
	for _, r := range c.Validations {
		setJSON(r)
	}
	for _, r := range c.Audits {
		setJSON(r)
	}
	for _, r := range c.Calibrations {
		setJSON(r)
	}
	for _, r := range c.DroppedCalibrations {
		note(b.Delete(calibrationKey(k, r.Exchange, r.ID), nil))
	}
	for _, r := range c.Freed {
		setJSON(r)
	}
	for _, ex := range c.Deleted {
		note(b.DeleteRange(key(nil, kindFreed, ex), key(nil, kindFreed, ex+1), nil))
	}
	for _, r := range c.Trends {
		setJSON(r)
	}
	for _, r := range c.Predictions {
		if r.Value == nil {
			note(b.Delete(key(k, kindPredictions, r.Exchange, r.ID), nil))
			for row := range uint32(exchange.KeptEarlier) {
				note(b.Delete(key(k, kindPredictions, r.Exchange, r.ID, row), nil))
			}
		} else {
			v = r.Value.AppendAt(c.Meta.Level, v[:0])
			note(b.Set(key(k, kindPredictions, r.Exchange, r.ID), v, nil))
		}
	}
	for _, r := range c.Samples {
		v = r.Value.AppendAt(c.Meta.Level, v[:0])
		note(b.Set(key(k, kindPredictions, r.Exchange, r.ID, r.Value.Row), v, nil))
	}
	for _, p := range c.Pieces {
		if len(p.Bytes) == 0 {
			note(b.DeleteRange(pieceKey(p.Of, 0), pieceKey(p.Of, math.MaxUint32), nil))
		} else {
			note(b.Set(pieceKey(p.Of, p.Offset), p.Bytes, nil))
		}
	}
	return errors.Join(errs...)
}

// scan visits every row of one kind.
func scan(db pebble.Reader, kind byte, visit func(k, v []byte) error) error {
	return scanBetween(db, []byte{kind}, []byte{kind + 1}, visit)
}

func scanBetween(db pebble.Reader, from, to []byte, visit func(k, v []byte) error) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		err = visit(it.Key(), it.Value())
	}
	return errors.Join(err, it.Close())
}

func scanJSON[T any](db pebble.Reader, kind byte, rows *[]T) error {
	return scan(db, kind, func(k, v []byte) error {
		var row T
		if err := strictjson.Unmarshal(v, &row); err != nil {
			return err
		}
		if !bytes.Equal(k, keyOf(nil, row)) { // rows are loaded in the order of their keys
			return errRowsChanged
		}
		*rows = append(*rows, row)
		return nil
	})
}

func scanPredictions(db pebble.Reader, rows *[]exchange.Keyed[*prediction.Predictions]) error {
	return scan(db, kindPredictions, func(k, v []byte) error {
		if len(k) < len(key(nil, kindPredictions, 0, 0)) {
			return errMalformed
		}
		ex, site := be.Uint32(k[1:]), be.Uint32(k[5:])
		if isSample := len(k) > len(key(nil, kindPredictions, ex, site)); isSample {
			last := len(*rows) - 1
			if last < 0 || (*rows)[last].Exchange != ex || (*rows)[last].ID != site {
				return errMalformed
			}
			return (*rows)[last].Value.LoadEarlier(v, exchange.KeptEarlier)
		}
		p, err := prediction.Parse(v)
		*rows = append(*rows, exchange.Keyed[*prediction.Predictions]{Exchange: ex, ID: site, Value: p})
		return err
	})
}

func scanPieces(db pebble.Reader, rows *[]exchange.Piece) error {
	return scan(db, kindPiece, func(k, v []byte) error {
		if len(k) != len(pieceKey(wire.Digest{}, 0)) {
			return errMalformed
		}
		*rows = append(*rows, exchange.Piece{Of: wire.Digest(k[1:]), Offset: be.Uint32(k[len(k)-4:]), Bytes: slices.Clone(v)})
		return nil
	})
}

// readHead gives the zero position for an empty store.
func readHead(db pebble.Reader) (head, error) {
	var encoded []byte
	err := scan(db, kindHead, func(_, v []byte) error {
		encoded = slices.Clone(v)
		return nil
	})
	if err != nil {
		return head{}, err
	}
	if encoded == nil {
		return emptyHead(), nil
	}
	// The format comes first, since another format may have other fields.
	var h head
	if json.Unmarshal(encoded, &h) == nil && h.Format != format {
		return head{}, fmt.Errorf("the saved state has format %d, and this release reads format %d: run the release that wrote it", h.Format, format)
	}
	if err := h.Meta.LoggedLevel().Check(); err != nil {
		return head{}, fmt.Errorf("the saved state: %w", err)
	}
	if err := strictjson.Unmarshal(encoded, &h); err != nil {
		return head{}, fmt.Errorf("the head of the saved state: %w", err)
	}
	return h, nil
}

// checkKinds refuses rows that Load would pass over. It looks at one row of each kind but the archive's, where a
// bad block must not cost the whole state.
func checkKinds(db pebble.Reader) error {
	return errors.Join(checkKindsBetween(db, nil, []byte{kindArchived}), checkKindsBetween(db, []byte{kindArchived + 1}, nil))
}

func checkKindsBetween(db pebble.Reader, from, to []byte) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.SeekGE([]byte{it.Key()[0] + 1}) {
		if kind := it.Key()[0]; !slices.Contains(knownKinds, kind) {
			return errors.Join(fmt.Errorf("%w (it is of the kind %q)", strictjson.ErrNotUnderstood, kind), it.Close())
		}
	}
	return it.Close()
}

// Load reads the state, and where it stands. It fails with ErrDamaged only if a file, or the sum of the rows, does not match its checksum.
// A row that cannot be decoded may be as some other release wrote it.
func (s *Store) Load() (*exchange.State, Position, error) {
	st, at, err := s.db.load()
	return st, at, s.db.classify(err)
}

// load reads the slots only once, and compares the checksum afterwards. Rows that have changed may be wrong in any way, so
// whatever keeps them from making a state, it first asks whether they add up.
func (d *database) load() (st *exchange.State, at Position, err error) {
	h, c, err := readSmallRows(d)
	if err != nil {
		return nil, Position{}, err
	}
	defer func() {
		panicked := recover()
		if err == nil && panicked == nil {
			return
		}
		if _, _, cause := readChecked(d, parallel.Workers()); cause != nil {
			err = cause
		} else if panicked != nil {
			panic(panicked)
		}
	}()
	if err := scanWindows(d, &c.Windows); err != nil {
		return nil, Position{}, fmt.Errorf("a row of the saved state: %w", err)
	}
	loaded := exchange.Load(c)
	c.Windows = nil // they may be gigabytes
	if err := loadSlots(d, loaded, c.Configs); err != nil {
		return nil, Position{}, fmt.Errorf("a slot of the saved state: %w", err)
	}
	if err := h.expect(loaded.Checksum()); err != nil {
		return nil, Position{}, err
	}
	d.head.Store(&h)
	return loaded, h.Position, nil
}

// AuditEntries reads the audit log.
func (s *Store) AuditEntries() ([]wire.AuditEntry, error) {
	snap := s.db.NewSnapshot()
	defer snap.Close()
	h, headErr := readHead(snap)
	auditEntries, sum, err := readAuditEntries(snap)
	if err = errors.Join(headErr, err); err == nil && h.Checksum.AuditEntries != sum {
		err = errRowsChanged
	}
	if err != nil {
		s.condemnIfChanged(s.db, err)
		return nil, err
	}
	return auditEntries, nil
}
