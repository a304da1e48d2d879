package sched

import (
	"container/heap"
	"container/list"
)

// Caller is whom work is done for.
type Caller struct {
	Exchange uint32
	// Role and ID tell the callers of one exchange apart.
	Role string
	ID   uint32
}

// Queue shares a resource evenly between the exchanges that wait for it, and each exchange's part evenly between its
// callers, however many requests they have open. Whoever has used least goes next, so a light user hardly waits.
// This is start-time fair queueing on two levels. A Queue is not safe for concurrent use.
type Queue[T any] struct {
	exchanges  level
	byExchange map[uint32]*flow
	// byCaller keeps idle callers too, or one with a single request at a time would never pay. Enrolment bounds it.
	byCaller    map[Caller]*flow
	callerBurst int64
	// mostCallerDebt is 0 for no limit.
	mostCallerDebt int64
	length         int
}

// NewQueue is told how much of its share an exchange, and a caller, can save up while it has nothing waiting.
func NewQueue[T any](exchangeBurst, callerBurst int64) *Queue[T] {
	return &Queue[T]{
		exchanges: level{burst: exchangeBurst}, callerBurst: callerBurst,
		byExchange: map[uint32]*flow{}, byCaller: map[Caller]*flow{},
	}
}

// Place is where a value waits in a Queue.
type Place struct {
	caller  *flow
	element *list.Element
}

// Len is how many values wait.
func (q *Queue[T]) Len() int { return q.length }

// Push adds a value behind its caller's others. One that is urgent goes behind only those that are urgent too.
func (q *Queue[T]) Push(c Caller, value T, urgent bool) Place {
	f := q.flowOf(c)
	if f.values.Len() == 0 {
		if f.exchange.callers.Len() == 0 {
			q.exchanges.join(f.exchange)
		}
		f.exchange.callers.join(f)
	}
	q.length++
	switch {
	case !urgent:
		return Place{f, f.values.PushBack(value)}
	case f.lastUrgent == nil:
		f.lastUrgent = f.values.PushFront(value)
	default:
		f.lastUrgent = f.values.InsertAfter(value, f.lastUrgent)
	}
	return Place{f, f.lastUrgent}
}

// Pop takes the next value from a queue that is not empty. Charge its caller before the next call.
func (q *Queue[T]) Pop() T {
	f := q.exchanges.next().callers.next()
	first := f.values.Front()
	q.Remove(Place{f, first})
	return first.Value.(T)
}

// Remove takes out a value that is still waiting.
func (q *Queue[T]) Remove(p Place) {
	if p.element == p.caller.lastUrgent {
		p.caller.lastUrgent = p.element.Prev()
	}
	f := p.caller
	f.values.Remove(p.element)
	q.length--
	if f.values.Len() > 0 {
		return
	}
	heap.Remove(f.exchange.callers, f.index)
	if f.exchange.callers.Len() == 0 {
		heap.Remove(&q.exchanges, f.exchange.index)
	}
}

// Charge records what a caller has used. A negative cost corrects an estimate.
// What it was given while nobody waited must not be charged, or it would pay for that long afterwards.
func (q *Queue[T]) Charge(c Caller, cost int64) {
	f := q.flowOf(c)
	f.exchange.callers.charge(f, cost)
	q.exchanges.charge(f.exchange, cost)
}

// LimitDebts forgives what an exchange, or a caller, has used beyond its share, but for so much or its last charge.
// It takes time for each that waits.
//
// A resource can shrink a hundredfold. A debt that was a moment's share would then keep its caller waiting for a minute.
func (q *Queue[T]) LimitDebts(ofExchange, ofCaller int64) {
	q.mostCallerDebt = ofCaller
	q.exchanges.limitDebts(ofExchange)
	for _, e := range q.byExchange {
		e.callers.limitDebts(ofCaller)
	}
}

// First is the caller's next value, if it has one waiting.
func (q *Queue[T]) First(c Caller) (value T, ok bool) {
	f := q.byCaller[c]
	if f == nil || f.values.Len() == 0 {
		return value, false
	}
	return f.values.Front().Value.(T), true
}

// IsOwed says whether others wait, and this caller, who does not, has used less than they have.
//
// Such a caller should be let in beyond the usual limit. If it asks for one thing at a time, it is absent whenever the
// resource is handed out, and so would get far less than its share.
func (q *Queue[T]) IsOwed(c Caller) bool {
	if q.length == 0 {
		return false
	}
	f := q.flowOf(c)
	if f.exchange.callers.Len() == 0 {
		return q.exchanges.precedesAll(f.exchange)
	}
	return f.exchange.callers.precedesAll(f)
}

func (q *Queue[T]) flowOf(c Caller) *flow {
	f := q.byCaller[c]
	if f == nil {
		if q.byExchange[c.Exchange] == nil {
			q.byExchange[c.Exchange] = &flow{index: absent, callers: &level{burst: q.callerBurst, mostDebt: q.mostCallerDebt}}
		}
		f = &flow{index: absent, exchange: q.byExchange[c.Exchange]}
		q.byCaller[c] = f
	}
	return f
}

// A flow is the account of an exchange or of a caller.
type flow struct {
	used, lastCost int64
	// arrival orders flows that have used the same.
	arrival uint64
	// index is its place in its level's heap.
	index int

	callers *level // of an exchange

	exchange   *flow         // of a caller
	values     list.List     // of a caller
	lastUrgent *list.Element // of the values, or nil
}

// absent is the index of a flow that has nothing waiting.
const absent = -1

// A level is the flows that compete with each other. It is a heap of those that wait.
type level struct {
	waiting []*flow
	// par is what a flow has used that has always had its share. It never falls.
	par   int64
	burst int64
	// mostDebt is 0 for no limit.
	mostDebt int64
	arrivals uint64
}

// start is what a flow counts as having used when it comes back.
func (l *level) start(f *flow) int64 { return max(l.forgiven(f), l.par-l.burst) }

func (l *level) forgiven(f *flow) int64 {
	if l.mostDebt == 0 {
		return f.used
	}
	return min(f.used, l.par+max(l.mostDebt, f.lastCost))
}

func (l *level) limitDebts(most int64) {
	l.mostDebt = most
	for _, f := range l.waiting {
		f.used = l.forgiven(f)
	}
	heap.Init(l)
}

func (l *level) precedesAll(f *flow) bool { return l.start(f) < l.waiting[0].used }

func (l *level) join(f *flow) {
	l.arrivals++
	f.arrival = l.arrivals
	f.used = l.start(f)
	heap.Push(l, f)
}

func (l *level) charge(f *flow, cost int64) {
	if f.index == absent {
		f.used = l.start(f) + cost
	} else {
		f.used += cost
		heap.Fix(l, f.index)
	}
	if cost > 0 {
		f.lastCost = cost
	}
}

// next is the flow to serve.
func (l *level) next() *flow {
	f := l.waiting[0]
	l.par = max(l.par, f.used)
	return f
}

func (l *level) Len() int { return len(l.waiting) }

func (l *level) Less(i, j int) bool {
	a, b := l.waiting[i], l.waiting[j]
	return a.used < b.used || a.used == b.used && a.arrival < b.arrival
}

func (l *level) Swap(i, j int) {
	l.waiting[i], l.waiting[j] = l.waiting[j], l.waiting[i]
	l.waiting[i].index = i
	l.waiting[j].index = j
}

func (l *level) Push(x any) {
	f := x.(*flow)
	f.index = len(l.waiting)
	l.waiting = append(l.waiting, f)
}

func (l *level) Pop() any {
	last := len(l.waiting) - 1
	f := l.waiting[last]
	l.waiting = l.waiting[:last]
	f.index = absent
	return f
}
