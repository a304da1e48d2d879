package guard

import (
	"container/heap"
	"container/list"
	"net/netip"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// groupKey has either a token, or the other fields.
type groupKey struct {
	token   wire.Digest
	address netip.Addr
	stage   stage
	suspect bool
}

// group holds connections that are alike and not protected. It is never empty.
type group struct {
	key   groupKey
	conns list.List // of *Conn, in the order in which they joined
	bytes int64
	// weight says how far the group is to blame for a full port.
	weight int64
	// due is when the trial of its first connection ends.
	due   time.Time
	index int // in its groupHeap
}

// nextToClose chooses the connection that gives way when the port is full.
func (p *Port) nextToClose() *Conn {
	blamed := p.mostToBlame()
	if blamed.isSurplus() && blamed.headerBytes > 0 && !blamed.bare && p.idleSurplus.Len() > 0 {
		return p.idleSurplus.Front().Value.(*Conn) // to close that breaks off no answer
	}
	return blamed
}

func (p *Port) mostToBlame() *Conn {
	if len(p.ordinary) == 0 {
		return p.suspects[0].first()
	}
	heaviest := p.ordinary[0]
	switch {
	case heaviest.conns.Len() > p.unprotected*3/4:
		// A flood in one group can only displace itself, even if an honest caller has been slow enough to be suspect.
		return heaviest.first()
	case len(p.suspects) > 0:
		return p.suspects[0].first()
	case heaviest.conns.Len() > 1:
		// The first stays to finish its trial. Otherwise, among many busy addresses, none would ever be found out.
		return heaviest.conns.Front().Next().Value.(*Conn)
	}
	return heaviest.first()
}

func (g *group) first() *Conn { return g.conns.Front().Value.(*Conn) }

func (p *Port) heapOf(g *group) *groupHeap {
	if g.key.suspect {
		return &p.suspects
	}
	return &p.ordinary
}

// regroup puts a connection in the group where it now belongs, and charges it what it now costs.
func (p *Port) regroup(c *Conn) {
	if c.protected.Load() {
		p.leaveGroup(c)
		return
	}
	key := c.groupKey()
	if c.group == nil || c.group.key != key {
		p.leaveGroup(c)
		p.joinGroup(c, key)
	}
	p.charge(c, c.cost())
	p.weigh(c.group)
	p.noteIdle(c, c.isSurplus() && c.served && c.headerBytes == 0)
}

// noteIdle puts a connection into idleSurplus, or takes it out.
func (p *Port) noteIdle(c *Conn, idle bool) {
	if idle && c.idlePlace == nil {
		c.idlePlace = p.idleSurplus.PushBack(c)
	} else if !idle && c.idlePlace != nil {
		p.idleSurplus.Remove(c.idlePlace)
		c.idlePlace = nil
	}
}

func (p *Port) joinGroup(c *Conn, key groupKey) {
	g := p.groups[key]
	if g == nil {
		g = &group{key: key}
		p.groups[key] = g
		heap.Push(p.heapOf(g), g)
	}
	c.group = g
	c.place = g.conns.PushBack(c)
	p.unprotected++
}

func (p *Port) leaveGroup(c *Conn) {
	g := c.group
	if g == nil {
		return
	}
	p.charge(c, 0)
	p.noteIdle(c, false)
	g.conns.Remove(c.place)
	c.group = nil
	p.unprotected--
	if g.conns.Len() > 0 {
		p.weigh(g)
		return
	}
	heap.Remove(p.heapOf(g), g.index)
	delete(p.groups, g.key)
}

// charge sets what a connection counts for in its group.
func (p *Port) charge(c *Conn, bytes int64) {
	c.group.bytes += bytes - c.charged
	p.bytes += bytes - c.charged
	c.charged = bytes
}

// weigh moves a group that has changed to its place in its heap.
func (p *Port) weigh(g *group) {
	// All that an honest newcomer does weighs the same, or it would be closed for getting further than a flood has.
	blame := max(g.bytes, int64(g.conns.Len())*heavyBytes)
	// A carrier's address has a share for each site behind it.
	shares := int64(1 + p.reputations.tokens[g.key.address])
	g.weight = blame / shares
	g.due = g.first().trial.ends
	heap.Fix(p.heapOf(g), g.index)
}

// groupHeap has the heaviest group first. Its groups are either all suspect, or none is.
type groupHeap []*group

func (h groupHeap) Len() int { return len(h) }

func (h groupHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	switch {
	case a.weight != b.weight:
		return a.weight > b.weight
	case a.key.suspect:
		return a.due.Before(b.due) // the oldest goes, so that a site which is wrongly suspect has a chance
	}
	return a.due.After(b.due) // the newest goes, so that the others finish their trials
}

func (h groupHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *groupHeap) Push(x any) {
	g := x.(*group)
	g.index = len(*h)
	*h = append(*h, g)
}

func (h *groupHeap) Pop() any {
	last := len(*h) - 1
	g := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return g
}
