package readpath

import "container/list"

// A recency orders the shards of one cache by their last use, and adds up the memory that they take in it.
type recency struct {
	order list.List // of *cachedShard; the most recently used is first
	bytes int64
}

// A place is one shard's part in a recency. It is zero while the shard is not there.
type place struct {
	element *list.Element
	bytes   int64
}

func (p place) isTaken() bool { return p.element != nil }

// add puts a shard first.
func (r *recency) add(s *cachedShard, bytes int64) place {
	r.bytes += bytes
	return place{r.order.PushFront(s), bytes}
}

// touch notes a use, if the place is taken.
func (r *recency) touch(p place) {
	if p.isTaken() {
		r.order.MoveToFront(p.element)
	}
}

// remove frees a place, if it is taken.
func (r *recency) remove(p *place) {
	if p.isTaken() {
		r.order.Remove(p.element)
		r.bytes -= p.bytes
		*p = place{}
	}
}

// oldest is for a recency that is not empty.
func (r *recency) oldest() *cachedShard { return r.order.Back().Value.(*cachedShard) }
