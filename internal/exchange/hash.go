package exchange

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/logitx/internal/base/canonical"
	"github.com/lanternway/logitx/internal/wire"
)

// Everything in this file is part of the definition of the state hash, which nodes of different releases compare.
// test/compat/README.md has that definition, and TestTheStateHashIsTheSameInEveryRelease pins it.

const (
	// portionBytes is how much of the state one check encodes before it stops. At four checks a second, a pass over
	// 2.5 million slots takes about 17 minutes, and no check holds up the commands behind it for long.
	portionBytes = 128 << 10
	// windowsChecked is how many of an exchange's latest windows a pass looks at.
	windowsChecked = 256
)

// Hashes is what lets nodes find out that their states differ. It is part of the state, so it survives restarts and
// travels in snapshots and backups.
//
// Hashing all of a large state at one entry would stop the ledger for a second. Instead, every Tick hashes the next
// portion of the state into State. All nodes apply the same Steps, so they hash the same portions at the same entries.
type Hashes struct {
	// Checks counts the Steps that have been applied, and so names the entry at which State was last changed.
	Checks uint64
	// State covers its own previous value. Once it differs between two nodes, it differs for good.
	State uint64
	// Next is where the next portion begins.
	Next Cursor
	// Archive stands in for the archive, which is on disk and too large for a Tick to read.
	// Each node compares it with its disk in the background.
	Archive []BucketHash
}

// BucketHash is the sum of the hashes of the receipts that one exchange archived in one bucket.
type BucketHash struct {
	Exchange uint32
	Bucket   uint32 `json:"Era" hash:"Era"`
	Sum      uint64
}

// Cursor is a place in the state.
type Cursor struct {
	Exchange uint32
	Part     part
	// ID is that of a site, reader or shard, or the position of a calibration among those that are kept.
	// Within a shard, Site is the first whose slot is still to come.
	ID, Site uint32
}

// part is one of the parts of an exchange, in the order in which they are hashed.
type part uint8

const (
	partSettings part = iota
	partSites
	partReaders
	partShards
	partCalibrations
)

// check hashes Meta, which has the previous hash, and then the next portion of the state.
// A portion ends early at the end of the last exchange.
func (s *State) check() {
	h := &s.Hashes
	h.Checks++
	b := canonical.Append(s.encoded[:0], &s.Meta)
	limit := len(b) + portionBytes
	for int(h.Next.Exchange) < len(s.Exchanges) && len(b) < limit {
		b = s.Exchanges[h.Next.Exchange].appendNext(b, &h.Next, limit)
	}
	if int(h.Next.Exchange) == len(s.Exchanges) {
		h.Next = Cursor{}
	}
	h.State = xxhash.Sum64(b) ^ s.corrupt.Load() // so that a node with a checksum mismatch differs from its peers at once
	s.encoded = b
}

// appendNext appends what the cursor points at, and moves the cursor on.
func (e *Exchange) appendNext(b []byte, at *Cursor, limit int) []byte {
	switch {
	case at.Part == partSettings:
		b = canonical.Append(b, &e.Config)
		b = canonical.Append(b, &e.Progress)
		if e.HasValidationSet() {
			b = canonical.Append(b, e.Validation)
		}
		if len(e.audit.Items) > 0 {
			b = canonical.Append(b, e.audit)
		}
		if len(e.Trend.Points) > 0 || len(e.Trend.Learners) > 0 {
			b = canonical.Append(b, &e.Trend)
		}
		b = e.appendWindows(b)
		at.Part = partSites
	case at.Part == partSites && int(at.ID) < len(e.Sites):
		site := e.Sites[at.ID]
		b = canonical.Append(b, &site.Profile)
		if site.predictions != nil {
			b = canonical.Append(b, site.predictions)
		}
		at.ID++
	case at.Part == partReaders && int(at.ID) < len(e.Readers):
		b = canonical.Append(b, &e.Readers[at.ID])
		at.ID++
	case at.Part == partShards && at.ID < e.Shards:
		b = e.appendShard(b, at, limit)
	case at.Part == partCalibrations && int(at.ID) < len(e.calibrations):
		b = canonical.Append(b, &e.calibrations[at.ID].row)
		at.ID++
	case at.Part == partCalibrations:
		*at = Cursor{Exchange: at.Exchange + 1}
	default:
		*at = Cursor{Exchange: at.Exchange, Part: at.Part + 1}
	}
	return b
}

// appendWindows appends the end, the size and the last payload of each of the latest windows. Under load the windows
// grow faster than a pass could follow, and each of their payloads is also named by a slot or an archived receipt.
func (e *Exchange) appendWindows(b []byte) []byte {
	appended := 0
	for i := len(e.windows) - 1; i >= 0 && appended < windowsChecked; i-- {
		w := &e.windows[i]
		if n := e.sizeOf(w); n > 0 { // an empty window is not saved
			b = binary.AppendUvarint(b, w.UntilMs)
			b = binary.AppendUvarint(b, uint64(n))
			last := e.untestedPayloadsOf(w.runs[len(w.runs)-1])
			b = canonical.Append(b, &last[len(last)-1])
			appended++
		}
	}
	return b
}

// appendShard appends a shard's newest version and its slots, or as many slots as come before the limit.
func (e *Exchange) appendShard(b []byte, at *Cursor, limit int) []byte {
	sh := &e.shards[at.ID]
	b = binary.AppendUvarint(b, sh.version)
	b = binary.AppendUvarint(b, uint64(sh.generation))
	if sh.freed != (FreedOfShard{}) {
		b = canonical.Append(b, &sh.freed)
	}
	for i := range e.seatsFrom(sh, at.Site).all {
		if len(b) >= limit {
			at.Site = sh.seats[i].site
			return b
		}
		row := e.row(at.ID, i)
		b = row.appendCanonical(b)
		b = binary.AppendUvarint(b, uint64(sh.seats[i].liveGeneration)) // this decides whether the version lists it
	}
	at.ID++
	at.Site = 0
	return b
}

// appendCanonical is written out by hand, because reflection would be too slow for every upload. A field that is added
// to Row or Receipt must be appended here, and only when it is not zero, so that existing rows keep their hashes.
// TestTheHashOfARowCoversEveryField fails until it is.
func (r *Row) appendCanonical(b []byte) []byte {
	for _, n := range [...]uint64{
		uint64(r.Exchange), uint64(r.Shard), uint64(r.Site), r.Revision, r.Version, r.End, r.FirstRevision, r.FirstVersion,
		uint64(r.Ordinal), uint64(r.Generation), uint64(r.AcceptedIn), uint64(r.EndedIn),
		uint64(r.AcceptedAtS), uint64(r.EndedAtS), uint64(r.Status),
	} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	b = append(b, r.Digest[:]...)
	b = canonical.AppendBytes(b, r.Weights)
	ofLevel1 := r.Rule != wire.RuleOfLevel0 || len(r.Mutings) > 0
	if ofLevel1 || r.Calibration != wire.Identity || r.Pool != 0 || r.Group != 0 {
		b = binary.LittleEndian.AppendUint64(b, uint64(r.Calibration))
		b = append(b, r.Pool, r.Group)
	}
	if ofLevel1 {
		b = append(b, byte(r.Rule))
	}
	for _, m := range r.Mutings {
		b = append(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(b, m.Version), m.Class), m.Positives)
	}
	return b
}

// Hash is the row's term in the sum of its bucket of the archive.
func (r *Row) Hash() uint64 {
	var room [256]byte // on the stack, and enough for 50 classes
	return xxhash.Sum64(r.appendCanonical(room[:0]))
}

// archived adds the hash of a row to the sum of its bucket.
func (h *Hashes) archived(exchange, bucket uint32, hash uint64) {
	for i := len(h.Archive) - 1; i >= 0; i-- {
		if b := &h.Archive[i]; b.Exchange == exchange && b.Bucket == bucket {
			b.Sum += hash
			return
		}
	}
	h.Archive = append(h.Archive, BucketHash{Exchange: exchange, Bucket: bucket, Sum: hash})
}

// forgot drops the sums of an exchange's buckets before a given one.
func (h *Hashes) forgot(exchange, firstBucket uint32) {
	h.Archive = slices.DeleteFunc(h.Archive, func(b BucketHash) bool { return b.Exchange == exchange && b.Bucket < firstBucket })
}

// clone is for a copy of Meta that must not change with the state.
func (h Hashes) clone() Hashes {
	h.Archive = slices.Clone(h.Archive)
	return h
}
