package schedule

import (
	"bytes"
	"encoding/binary"
)

// Plan is what is remembered of one site. The zero Plan is that of a site that has never asked.
type Plan struct {
	// Capacity is how many shards the site last said it can keep current; 0 if it has not said.
	Capacity uint32
	// Held is the shards whose images it last said it has; nil if it has not said.
	Held Set
	// Shards is the advice.
	Shards Set
	// Past is every shard that it has been advised. It probably still has their images.
	Past Set
	// First and Changed are the generations in which it was first advised, and in which the advice last changed.
	First, Changed uint32
}

// Equal reports whether there is nothing new to remember in p.
func (p Plan) Equal(q Plan) bool { return bytes.Equal(p.Encode(), q.Encode()) }

// Present reports whether others can count on the site: it has a model within the staleness bound, or is so new
// that it may be making its first. An absence within the bound moves nothing, because the site's uploads still count.
func (p Plan) Present(modelGeneration, oldestAccepted uint32) bool {
	return max(modelGeneration, p.First) >= max(oldestAccepted, 1)
}

// Within reports whether the plan names only shards of an exchange that has so many.
func (p Plan) Within(shards uint32) bool {
	return p.Shards.within(shards) && p.Past.within(shards) && p.Held.within(shards)
}

// Lengthened gives the same plan for an exchange to which shards have been appended.
func (p Plan) Lengthened(shards uint32) Plan {
	p.Shards, p.Past = union(shards, p.Shards), union(shards, p.Past)
	if p.Held != nil {
		p.Held = union(shards, p.Held)
	}
	return p
}

const (
	planFormat      = 1
	planHeaderBytes = 13
)

// Encode gives the form in which the ledger keeps a plan: the format, three numbers, Shards, Past, and Held if stated.
func (p Plan) Encode() []byte {
	b := []byte{planFormat}
	for _, n := range []uint32{p.Capacity, p.First, p.Changed} {
		b = binary.LittleEndian.AppendUint32(b, n)
	}
	return append(append(append(b, p.Shards...), p.Past...), p.Held...)
}

// DecodePlan is the inverse of Encode, and shares b's memory. What it cannot read is the zero Plan, so that
// a change of format only makes sites ask afresh. The rules call it when shards are appended, so its results must never change.
func DecodePlan(shards uint32, b []byte) Plan {
	size := int(shards+7) / 8
	if len(b) != planHeaderBytes+2*size && len(b) != planHeaderBytes+3*size || b[0] != planFormat {
		return Plan{}
	}
	sets := b[planHeaderBytes:]
	p := Plan{
		Capacity: binary.LittleEndian.Uint32(b[1:]),
		First:    binary.LittleEndian.Uint32(b[5:]),
		Changed:  binary.LittleEndian.Uint32(b[9:]),
		Shards:   sets[:size],
		Past:     sets[size : 2*size],
	}
	if len(sets) > 2*size {
		p.Held = sets[2*size:]
	}
	return p
}
