// Package sched shares a node's processors between receipts, reads and background work.
//
// Work takes a permit of its class, and is charged the processor time that it uses. Each class earns a fixed share of
// all that the process uses. Within that share its work starts at once, however busy the node is. Beyond it, the work
// runs only on cores that nothing else wants. Within a class, a Queue is fair between exchanges and between callers.
//
// An ordinary upload, and the ledger, take no permit, so scheduling costs them nothing. Their share is what the
// classes leave, which is over two fifths.
package sched

import (
	"container/list"
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"time"
)

// Class is a kind of work.
type Class int

const (
	// Receipts is the costly work that a site needs before its receipts: the fits of its models.
	Receipts Class = iota
	// Reads is the making of lists and labels.
	Reads
	// Repair is the fetching of copies for which no receipt waits. It is background work.
	Repair
	// Checks is the inspection of uploads and the verification of the archive. It is background work.
	Checks
	classes
)

// sharePercent is how much of the process's time each class always gets.
var sharePercent = [classes]time.Duration{Receipts: 12, Reads: 35, Repair: 5, Checks: 5}

const (
	// window is how long a share can be saved up, and how long a class pays for having gone beyond it, on a busy node.
	window = 200 * time.Millisecond
	// tick is how often the shares are reckoned while work waits.
	tick = window / 20
	// longestWait is how long new work waits before it is refused.
	longestWait = 2 * time.Second
	// permitsPerCore bounds a class within its share. With one for each core it would not get that share,
	// since on a busy node a permit is mostly held by a goroutine that waits for a lock or for a core.
	permitsPerCore = 8
)

// ErrOverloaded refuses work that could not be done soon.
var ErrOverloaded = errors.New("more work is waiting than can be done soon")

// Scheduler is safe for concurrent use.
type Scheduler struct {
	// Starved says that a quota holds the process to a fraction of a core. Its cores look idle, and yet whatever runs on
	// them is taken from the receipts. It may be replaced before the first permit.
	Starved func() bool

	processors   processors
	cores        int
	receiptsLate func() bool

	mu      sync.Mutex
	classes [classes]class
	// longestRead is how long a permit of Reads counts as running.
	longestRead time.Duration
	// used is the process's time at reckonedAt, up to which the classes have been given their shares.
	used       time.Duration
	reckonedAt time.Time
	// usedLately is about what the process has used in the last window.
	usedLately time.Duration
	// checkedLately is the part of that which went to Checks.
	checkedLately time.Duration
	// ticking is true while a goroutine is in tickWhileWorkWaits.
	ticking bool
}

type class struct {
	background bool
	queue      *Queue[*Permit]
	running    int
	// lapsing has the running permits, oldest first. It is nil except for Reads: a fit waits for no disk,
	// and more background work must not start because a disk is slow.
	lapsing *list.List
	// credit is what is left of its share. It is negative once the class has gone beyond that.
	credit time.Duration
	// A permit is paid for in advance, so that a little credit does not start much work. The estimate is meanCost,
	// or what its caller's last permit cost if that is more.
	meanCost time.Duration
	lastCost map[Caller]time.Duration
}

// New makes the scheduler of a node. While receiptsLate, each background class does one thing at a time,
// since what receipts are short of may be the disk or the link.
func New(receiptsLate func() bool) *Scheduler {
	return newScheduler(realProcessors{}, runtime.GOMAXPROCS(0), receiptsLate)
}

func newScheduler(p processors, cores int, receiptsLate func() bool) *Scheduler {
	s := &Scheduler{processors: p, cores: cores, receiptsLate: receiptsLate, longestRead: window}
	s.Starved = func() bool { return false }
	for i := range classes {
		s.classes[i] = class{
			background: i >= Repair, queue: NewQueue[*Permit](int64(tick), int64(tick)),
			meanCost: tick, lastCost: map[Caller]time.Duration{},
		}
	}
	s.classes[Reads].lapsing = list.New()
	return s
}

// SetLongestRead changes how long a permit of Reads counts as running, so that a test can keep all of them taken.
func (s *Scheduler) SetLongestRead(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.longestRead = d
}

// A Permit lets one goroutine work. That same goroutine must release it. It is locked to its thread meanwhile.
type Permit struct {
	scheduler *Scheduler
	class     *class
	caller    Caller

	// These are set only for one that has had to wait.
	askedAt time.Time
	ready   chan struct{}

	granted, lapsed bool
	// These are set only for one that can lapse.
	grantedAt time.Time
	element   *list.Element
	// contested is true if work of its class was waiting, and borrowed if the class was beyond its share.
	contested, borrowed bool
	prepaid, meter      time.Duration
}

// Admit refuses at once a caller whose earlier work is not getting its permits. Ask before spending anything on a request.
func (s *Scheduler) Admit(of Class, caller Caller) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first, ok := s.classes[of].queue.First(caller); ok && time.Since(first.askedAt) > longestWait/2 {
		return ErrOverloaded
	}
	return nil
}

// IsWaiting says whether a caller has work in the queue, so that a test need not wait for Admit to refuse it.
func (s *Scheduler) IsWaiting(of Class, caller Caller) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, waits := s.classes[of].queue.First(caller)
	return waits
}

// Acquire waits for a permit for new work. It fails with ErrOverloaded, or with the error of ctx.
func (s *Scheduler) Acquire(ctx context.Context, of Class, caller Caller) (*Permit, error) {
	return s.await(ctx, of, caller, false)
}

// Continue is Acquire for work that has begun, and so is not refused for overload. It goes before its caller's new work.
func (s *Scheduler) Continue(ctx context.Context, of Class, caller Caller) (*Permit, error) {
	return s.await(ctx, of, caller, true)
}

func (s *Scheduler) await(ctx context.Context, of Class, caller Caller, begun bool) (*Permit, error) {
	p, place := s.ask(of, caller, begun)
	if p.ready != nil {
		var tooLong <-chan time.Time
		if !begun {
			tooLong = time.After(longestWait)
		}
		var err error
		select {
		case <-p.ready:
		case <-tooLong:
			err = ErrOverloaded
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil && s.withdraw(p, place) {
			return nil, err
		}
	}
	p.begin()
	return p, nil
}

// A Job is work of the node's own. A call waits for a permit for its next piece, which the same goroutine must release.
type Job func() (release func())

// Unlimited is the Job of work that must not wait.
func Unlimited() (release func()) { return func() {} }

// Job makes one. Jobs with different names share their class evenly.
func (s *Scheduler) Job(of Class, name string) Job {
	return func() func() {
		p, _ := s.Continue(context.Background(), of, Caller{Role: name}) // only its context could make it fail
		return p.Release
	}
}

func (s *Scheduler) ask(of Class, caller Caller, urgent bool) (*Permit, Place) {
	c := &s.classes[of]
	p := &Permit{scheduler: s, class: c, caller: caller}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reckon()
	p.contested = c.queue.Len() > 0
	if limit := s.limit(c); c.running < limit && !p.contested || c.running < limit+s.cores && c.queue.IsOwed(caller) {
		c.grant(p)
		return p, Place{}
	}
	p.contested = true
	p.askedAt = time.Now()
	p.ready = make(chan struct{})
	place := c.queue.Push(caller, p, urgent)
	if !s.ticking {
		s.ticking = true
		go s.tickWhileWorkWaits()
	}
	return p, place
}

// withdraw is false if the permit has been granted meanwhile.
func (s *Scheduler) withdraw(p *Permit, place Place) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.granted {
		p.class.queue.Remove(place)
	}
	return !p.granted
}

// begin holds back work that is beyond its share. It ends within a window, since whatever keeps the cores busy earns the class credit.
func (p *Permit) begin() {
	s := p.scheduler
	for p.borrowed && (!s.processors.yield() || p.restsOnBusyNode()) {
		s.mu.Lock()
		s.reckon()
		p.borrowed = p.class.credit <= 0
		s.mu.Unlock()
	}
	p.meter = s.processors.startMeter()
}

// busyPercent is the use of the cores from which Checks keep to their share.
const busyPercent = 60

// restsOnBusyNode makes Checks wait for a tick while other work keeps the node busy. Uploads come in bursts,
// so a core that is idle now is needed in a moment.
func (p *Permit) restsOnBusyNode() bool {
	s := p.scheduler
	if p.class != &s.classes[Checks] {
		return false
	}
	s.mu.Lock()
	rests := s.usedLately-s.checkedLately > window*time.Duration(s.cores)*busyPercent/100
	s.mu.Unlock()
	if rests {
		time.Sleep(tick)
	}
	return rests
}

// Release ends the work, and charges for it.
func (p *Permit) Release() {
	s, c := p.scheduler, p.class
	cost := s.processors.stopMeter() - p.meter
	s.mu.Lock()
	defer s.mu.Unlock()
	const meanOver = 8
	c.meanCost += (cost - c.meanCost) / meanOver
	c.lastCost[p.caller] = cost
	if c == &s.classes[Checks] {
		s.checkedLately += cost
	}
	if !p.lapsed {
		c.stopCounting(p)
	}
	c.charge(p, cost-p.prepaid)
	s.dispatch(c)
}

// The methods below expect s.mu to be held, apart from the last.

func (c *class) grant(p *Permit) {
	c.running++
	p.granted = true
	if c.lapsing != nil {
		p.grantedAt, p.element = time.Now(), c.lapsing.PushBack(p)
	}
	p.borrowed = c.credit <= 0
	p.prepaid = max(c.meanCost, c.lastCost[p.caller])
	c.charge(p, p.prepaid)
	if p.ready != nil {
		close(p.ready)
	}
}

func (c *class) stopCounting(p *Permit) {
	c.running--
	if c.lapsing != nil {
		c.lapsing.Remove(p.element)
	}
}

// lapse makes room beside reads that are stuck, as on a disk. They carry on, and are charged when they end.
func (s *Scheduler) lapse() {
	c := &s.classes[Reads]
	for c.lapsing.Len() > 0 {
		p := c.lapsing.Front().Value.(*Permit)
		if time.Since(p.grantedAt) < s.longestRead {
			return
		}
		p.lapsed = true
		c.stopCounting(p)
	}
}

func (c *class) charge(p *Permit, cost time.Duration) {
	c.credit -= cost
	if p.contested {
		c.queue.Charge(p.caller, int64(cost))
	}
}

// limit is how many permits a class may have at present.
func (s *Scheduler) limit(c *class) int {
	if c.credit > 0 {
		return s.ceiling(c)
	}
	if s.keepsToShare(c) {
		return 0
	}
	// Go takes 10 ms to interrupt a goroutine, so a larger node keeps some cores free for receipts.
	return min(s.cores-s.cores/4, s.ceiling(c))
}

// keepsToShare is true while a class may not have the cores that look idle. Repairs always may, since receipts have too few copies meanwhile.
func (s *Scheduler) keepsToShare(c *class) bool {
	return c != &s.classes[Receipts] && c != &s.classes[Repair] && s.Starved() && s.receiptsLate()
}

// ceiling is how many permits a class may have even if they cost no processor time.
func (s *Scheduler) ceiling(c *class) int {
	if c.background && s.receiptsLate() {
		return 1
	}
	return permitsPerCore * s.cores
}

func (s *Scheduler) dispatch(c *class) {
	for c.queue.Len() > 0 && c.running < s.limit(c) {
		c.grant(c.queue.Pop())
	}
}

// reckon gives the classes their shares of what the process has used, unless it has only just done so.
func (s *Scheduler) reckon() {
	if time.Since(s.reckonedAt) < tick/2 {
		return
	}
	s.lapse()
	used := s.processors.used()
	fading := math.Exp(-time.Since(s.reckonedAt).Seconds() / window.Seconds())
	s.usedLately = time.Duration(float64(s.usedLately+used-s.used) * fading)
	s.checkedLately = time.Duration(float64(s.checkedLately) * fading)
	for i, percent := range sharePercent {
		c := &s.classes[i]
		most := window * time.Duration(s.cores) * percent / 100
		c.credit = min(max(c.credit+(used-s.used)*percent/100, -most), most)
		if s.keepsToShare(c) { // a window of all its cores would be seconds of what it gets
			c.credit = min(max(c.credit, -window/2*percent/100), max(s.usedLately, tick)*percent/100)
		}
		s.dispatch(c)
	}
	s.used = used
	s.reckonedAt = time.Now()
}

// tickWhileWorkWaits keeps work from waiting while the cores are idle. Those who hold the permits are then waiting
// themselves, as for a disk, and one stuck shard must not stop the reads of all the others.
func (s *Scheduler) tickWhileWorkWaits() {
	for waiting := true; waiting; {
		before := s.processors.used()
		time.Sleep(tick)
		idle := s.processors.used()-before < tick/2
		s.mu.Lock()
		s.reckon()
		waiting = false
		for i := range s.classes {
			c := &s.classes[i]
			if idle && c.queue.Len() > 0 && !s.keepsToShare(c) {
				c.credit = max(c.credit, tick)
				s.dispatch(c)
			}
			waiting = waiting || c.queue.Len() > 0
		}
		s.ticking = waiting
		s.mu.Unlock()
	}
}
