package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Version is a set of receipts. It shares with the state only its calibrations, which never change.
type Version struct {
	Shard      uint32
	Number     uint64
	Generation uint32
	// List is ordered by when the sites were enrolled; Digests is in the same order.
	List    []wire.Listed
	Digests []wire.Digest
	// Calibrations is in that order too, with nil for the identity. It is empty until FindCalibrations fills it.
	Calibrations []*wire.Calibration
	// PastWindow means that the content of some receipt may have been collected.
	PastWindow bool

	weights []byte
}

func (v *Version) add(site string, r *Receipt, weights []byte) {
	v.weights = append(v.weights, weights...)
	w, classes := v.weights[len(v.weights)-len(weights):], len(weights)/2
	v.List = append(v.List, wire.Listed{
		Site: site, Version: r.Version, Revision: r.Revision, Generation: r.Generation,
		Calibration: r.Calibration, Pool: r.Pool, Group: r.Group,
		Positives: w[:classes:classes], Quality: w[classes:],
	})
	v.Digests = append(v.Digests, r.Digest)
}

// NewestNumber is 0 for a shard that has had no upload.
func (e *Exchange) NewestNumber(shard uint32) uint64 { return e.shards[shard].version }

// MostReceipts bounds the length of the list of a shard's newest version or, with past, of any of its versions.
func (e *Exchange) MostReceipts(shard uint32, past bool) int {
	sh := &e.shards[shard]
	if past {
		return len(sh.seats)
	}
	live, _ := sh.census(1)
	return live
}

// Newest sets v to a shard's newest version, reusing v's memory.
func (e *Exchange) Newest(shard uint32, v *Version) *wire.Refusal {
	if refusal := e.CheckShard(shard); refusal != nil {
		return refusal
	}
	sh, n := &e.shards[shard], 2*len(e.Classes)
	if sh.version == 0 {
		return wire.Refuse(wire.NoVersion, "shard %d has had no upload", shard)
	}
	live, _ := sh.census(1)
	*v = Version{
		Shard: shard, Number: sh.version, Generation: sh.generation, Calibrations: v.Calibrations[:0],
		List: slices.Grow(v.List[:0], live), Digests: slices.Grow(v.Digests[:0], live), weights: slices.Grow(v.weights[:0], live*n),
	}
	for i, s := range sh.seats {
		if s.liveGeneration != 0 {
			v.add(e.Sites[s.site].Name, sh.receipt(i), sh.weights(i, n))
		}
	}
	return nil
}
