package admission

import (
	"sync"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/wire"
)

// UnchargedBytes is what a request may hold without asking. It is about what the request's goroutine and buffers take
// anyway, and the limits on connections and streams bound that. So a small request is never refused for lack of memory.
const UnchargedBytes = 16 << 10

// Holder identifies a token. A replaced token counts as the one before it.
type Holder = sched.Caller

// Memory is a node's budget for the answers and request bodies that it buffers.
//
// A token may hold at most half of what is free, counted after it has been given what it asks for. So one token alone
// gets a third of the budget, each of two gets a quarter, and each of n gets 1/(n+2). However many tokens take all that they
// can, there is room for another that needs less than they hold.
type Memory struct {
	total int64

	mu   sync.Mutex
	used int64
	// lent is the part of used that waits for links.
	lent int64
	held map[Holder]int64 // only those that hold something
}

// NewMemory makes a budget of so many bytes.
func NewMemory(bytes int64) *Memory {
	return &Memory{total: bytes, held: map[Holder]int64{}}
}

// Used is how much of the budget is reserved.
func (m *Memory) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// Reservation is the part of the budget that one request holds. It is not safe for concurrent use.
type Reservation struct {
	memory *Memory
	holder Holder
	bytes  int64
	lent   bool
}

// Reserve returns an empty reservation.
func (m *Memory) Reserve(holder Holder) Reservation {
	return Reservation{memory: m, holder: holder}
}

// Resize makes the reservation cover so many bytes. Call it before allocating them.
// It refuses only to grow, and the reservation then stays as it was.
func (r *Reservation) Resize(bytes int) *wire.Refusal {
	m := r.memory
	// The largest valid requests need more than a token's share. Counted as a quarter of the budget, they are served,
	// but to each token only one at a time.
	wanted := min(int64(bytes), m.total/4)
	if bytes <= UnchargedBytes {
		wanted = 0
	}
	growth := wanted - r.bytes
	if growth == 0 {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	held := m.held[r.holder]
	free := m.total - m.used
	if growth > 0 && held+growth > (free-growth)/2 {
		return wire.Refuse(wire.Overloaded, "the request needs %d more bytes of this node's memory; its token holds %d, and %d are free", growth, held, free).
			With("needed", uint64(growth)).With("held", uint64(held)).With("free", uint64(free))
	}
	if r.lent {
		m.lent -= r.bytes
		r.lent = false
	}
	r.bytes = wanted
	m.used += growth
	if held+growth == 0 {
		delete(m.held, r.holder)
	} else {
		m.held[r.holder] = held + growth
	}
	return nil
}

// MayWait says whether the reservation may be held for as long as a link takes, until it is next resized.
// Such waits get a quarter of the budget, which leaves enough for the largest request.
func (r *Reservation) MayWait() bool { return r.lend(r.memory.total / 4) }

// MustWait is MayWait for a body that has no other place to wait. Half of the budget is still kept for reads.
func (r *Reservation) MustWait() *wire.Refusal {
	if r.lend(r.memory.total / 2) {
		return nil
	}
	return wire.Refuse(wire.Overloaded, "the request needs %d bytes of this node's memory, and the node has no more room for what is on its way", r.bytes).
		With("needed", uint64(r.bytes))
}

func (r *Reservation) lend(mostBytes int64) bool {
	if r.bytes == 0 || r.lent {
		return true
	}
	m := r.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	r.lent = m.lent+r.bytes <= mostBytes
	if r.lent {
		m.lent += r.bytes
	}
	return r.lent
}

// Release gives everything back. The reservation can be used again.
func (r *Reservation) Release() { _ = r.Resize(0) }
