package exchange

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/logitx/internal/base/canonical"
	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// A row may lie in memory for hours before a file's checksum covers it, and would be checksummed as it is when it is next
// loaded. So the state sums the hashes of its rows as it changes them, and that sum is saved with them. A row that has
// changed, gone or come back since does not add up.
// Unlike the checksums in memory, the sum is the same in every release and on every processor.

// Checksum is the sum of the hashes of the saved rows. The archive has sums of its own, in Hashes.
type Checksum struct {
	Rows uint64
	// AuditEntries is that of the audit log, which is read by itself.
	AuditEntries uint64 `json:"Acts" hash:"Acts"`
}

// A sum is kept with its negation, so that a flip in it does not make right rows look wrong at the next start.
type sum struct{ value, negated uint64 }

func (s *sum) add(n uint64) { s.value, s.negated = s.value+n, s.negated-n }

func (s *State) tested(n sum) uint64 {
	if n.value != -n.negated {
		s.expect(0, checksum.Sum(n.value^n.value>>32)|1)
	}
	return n.value
}

// replaceRow takes a row's last hash out of the sum, and puts in its new one.
func (s *State) replaceRow(last *sum, hash uint64) {
	change := hash - s.tested(*last)
	last.add(change)
	s.rowsSum.add(change)
}

// Checksum is that of the rows once all changes have been saved. It changes nothing, so it takes as long as rewriting the due slots would.
func (s *State) Checksum() Checksum {
	rows := s.tested(s.rowsSum) + hashOf("meta", &s.Meta)
	for _, e := range s.Exchanges {
		rows += e.dueRowsSum()
	}
	for of, staged := range s.staged {
		rows += staged.hash(of)
	}
	s.testMeta()
	s.testRequests()
	return Checksum{Rows: rows, AuditEntries: s.tested(s.auditSum)}
}

func hashOf(kind string, row any) uint64 {
	b := encodings.Get().(*[]byte)
	defer encodings.Put(b)
	*b = canonical.Append(append((*b)[:0], kind...), row)
	return xxhash.Sum64(*b)
}

// encodings has buffers for hashOf and for commands. A site's predictions would otherwise grow a new one to 80 kB at every score.
var encodings = sync.Pool{New: func() any { return new([]byte) }}

func (c *Config) hash() uint64 { return hashOf("charter", c) }

func (r *CalibrationRow) hash() uint64 { return hashOf("calibration", r) }

func (r Keyed[T]) hash() uint64 { return hashOf("keyed", &r) }

func (b stagedBytes) hash(of wire.Digest) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint32(of[:], uint32(b.storedChecksum)))
}

func (p *Payload) hash(exchange uint32, untilMs uint64) uint64 {
	var room [64]byte
	b := binary.LittleEndian.AppendUint64(append(room[:0], p.Digest[:]...), untilMs)
	for _, n := range [...]uint32{exchange, p.Shard, p.Site} {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	if p.AppendedClasses > 0 {
		b = binary.LittleEndian.AppendUint32(b, p.AppendedClasses)
	}
	return xxhash.Sum64(b)
}

func (e *Exchange) slotHash(shard uint32, i int) uint64 {
	row := e.row(shard, i)
	return row.Hash()
}

// AuditEntryHash is an audit entry's term in Checksum.AuditEntries.
func AuditEntryHash(a *wire.AuditEntry) uint64 { return hashOf("act", a) }

// A Summer works out Checksum.Rows from saved rows, but for the slots, each of which adds its Hash.
// Unlike Load, it can be given rows that are wrong in any way.
type Summer struct {
	Sum uint64
	// erasedBeforeMs has ErasedWindowsBeforeMs, by exchange and site, where that is not 0.
	erasedBeforeMs map[[2]uint32]uint64
}

// NewSummer takes what Load does, but for the windows, which may be too many to hold twice.
func NewSummer(saved *Changes) *Summer {
	s := &Summer{erasedBeforeMs: map[[2]uint32]uint64{}}
	s.Sum = hashOf("meta", &saved.Meta) + sumOf(saved.Progress) + sumOf(saved.Sites) + sumOf(saved.Readers) +
		sumOf(saved.Validations) + sumOf(saved.Audits) + sumOf(saved.Predictions) + sumOf(saved.Trends) + sumOf(saved.Freed)
	for i := range saved.Configs {
		s.Sum += saved.Configs[i].hash()
	}
	for _, row := range saved.EndedTokens {
		s.Sum += row.hash()
	}
	for i := range saved.Calibrations {
		s.Sum += saved.Calibrations[i].hash()
	}
	staged := map[wire.Digest]checksum.Sum{}
	for _, p := range saved.Pieces {
		staged[p.Of] = checksum.Of(staged[p.Of], p.Bytes)
	}
	for of, sum := range staged {
		s.Sum += stagedBytes{storedChecksum: sum}.hash(of)
	}
	for _, site := range saved.Sites {
		if ms := site.Value.ErasedWindowsBeforeMs; ms != 0 {
			s.erasedBeforeMs[[2]uint32{site.Exchange, site.ID}] = ms
		}
	}
	return s
}

func sumOf[T any](rows []Keyed[T]) (sum uint64) {
	for _, row := range rows {
		sum += row.hash()
	}
	return sum
}

// AddWindow adds a row of a window, without the payloads that Load leaves out.
func (s *Summer) AddWindow(w Window) {
	for i := range w.Payloads {
		if p := &w.Payloads[i]; w.UntilMs >= s.erasedBeforeMs[[2]uint32{w.Exchange, p.Site}] {
			s.Sum += p.hash(w.Exchange, w.UntilMs)
		}
	}
}
