package admission

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A site can save up siteBurstBytes of its share, or each of its small uploads would wait for one of every other site.
	// More would let thousands of returning sites keep a busy one waiting. Exchanges are few, and can save up a batch.
	siteBurstBytes, exchangeBurstBytes = 4 << 10, 2 << 20
	// recordBytes is about what an upload costs besides its content.
	recordBytes = 128
	// leastBytes is the room that even the smallest upload takes. Below about this size it is the counting that bounds a node's rate.
	leastBytes = 2 << 10
	// In a cluster that is not crowded, a site's window is at least what it has sent in about the last quietSpan, within these bounds.
	// A site fills its window while a fault holds up the answers, and may have to send all of it again through a far smaller share.
	leastQuietWindow, mostQuietWindow = 4, 32
	quietSpan                         = timing.Resume / 6
)

// room holds the uploads that have been read and not yet answered. It hands out the controller's limit fairly.
type room struct {
	mu         sync.Mutex
	controller controller
	// usedBytes may pass the limit by one upload, so that one of any size is admitted, and by the overdrafts of sites that are owed room.
	usedBytes int64
	// users counts the sites that hold room or wait for it.
	users int64
	// line is empty unless the limit has been reached, or some who have been called from it have yet to run.
	// called counts their shares.
	line         *sched.Queue[waiter]
	called       int64
	waitingBytes int64
	// debtShareBytes is about a site's even share. The line's debts are limited by it.
	debtShareBytes int64
	ages           ages
	// leastWindow is half of a site's even share at an average node.
	leastWindow atomic.Int32
	// latestLimitBytes is the limit as of the last answer, for those who do not hold mu.
	latestLimitBytes atomic.Int64
	// starved says that a quota holds the process to a fraction of a core.
	starved func() bool
}

// A user is one site's part of the room. All but its windows are guarded by room.mu.
type user struct {
	caller sched.Caller
	// bytes is what it holds or waits for.
	bytes int64
	// turnBytes is how much more it may take while others who were called with it have yet to run.
	turnBytes int64
	// waited is its longest recent wait in the line. It halves with each upload, and ends with a rest.
	waited time.Duration
	// lately counts its uploads up to latelyAt, each for less the older it is.
	lately   float64
	latelyAt time.Time

	// Both are as of its last upload, when the limit was windowsLimitBytes.
	window, quietWindow atomic.Int32
	windowsLimitBytes   atomic.Int64
}

// A claim is the room that one upload asks for. Its site gets so many shares for it.
type claim struct {
	site          sched.Caller
	bytes, shares int64
}

// cost is what the site is charged in the line.
func (c claim) cost() int64 { return (c.bytes + recordBytes) / c.shares }

type waiter struct {
	claim
	admitted chan struct{}
}

// A Place is the room that one upload holds.
type Place struct {
	// At is when it was given.
	At    time.Time
	bytes int64
	// aheadBytes is how much of the room was in use then.
	aheadBytes int64
	// turnCost is what its site was charged in the line, if it waited there.
	turnCost int64
}

// ages gives the mean age of the uploads in flight. The sum may overflow, since only a difference of such sums is used.
type ages struct {
	epoch        time.Time
	count, sumNs int64
}

func (a *ages) add(at time.Time, count int64) {
	a.count += count
	a.sumNs += count * int64(at.Sub(a.epoch))
}

func (a *ages) mean(now time.Time) time.Duration {
	return time.Duration((a.count*int64(now.Sub(a.epoch)) - a.sumNs) / max(a.count, 1))
}

func newRoom(limits Limits) *room {
	return &room{
		controller: newController(limits.MinBytes, limits.MaxBytes),
		starved:    func() bool { return false },
		ages:       ages{epoch: time.Now()},
		line:       sched.NewQueue[waiter](exchangeBurstBytes, siteBurstBytes),
	}
}

// limitBytes needs r.mu.
func (r *room) limitBytes() int64 { return int64(r.controller.limitBytes) }

// take waits until it is the site's turn and there is room.
func (r *room) take(site *user, bytes, shares int64) Place {
	bytes = max(bytes, leastBytes)
	c := claim{site.caller, bytes, shares}
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if site.bytes == 0 {
		r.users++
	}
	r.controller.noteStarved(r.starved())
	site.bytes += bytes
	site.waited /= 2
	if now.Sub(site.latelyAt) > timing.Resume {
		site.waited = 0
	}
	var turnCost int64
	if !r.takeFree(site, c) && !r.overdraw(site, c) {
		r.wait(site, c)
		turnCost = c.cost()
		waited := time.Since(now)
		site.waited = max(site.waited, waited)
		now = now.Add(waited)
	}
	site.lately = 1 + site.lately*math.Exp(-float64(now.Sub(site.latelyAt))/float64(quietSpan))
	site.latelyAt = now
	site.quietWindow.Store(int32(min(max(site.lately, leastQuietWindow), mostQuietWindow)))
	site.windowsLimitBytes.Store(r.limitBytes())
	site.window.Store(r.windowOf(site, bytes))
	r.ages.add(now, +1)
	return Place{At: now, bytes: bytes, aheadBytes: r.usedBytes, turnCost: turnCost}
}

// wait lets go of r.mu until the site has been called.
//
// A commit frees room for many uploads of each site, but a site asks for only one at a time. So those who are called
// divide what is free. Otherwise the first to get a processor would take it all.
func (r *room) wait(site *user, c claim) {
	w := waiter{claim: c, admitted: make(chan struct{})}
	r.limitDebts()
	r.line.Push(site.caller, w, false)
	r.waitingBytes += c.bytes
	r.mu.Unlock()
	<-w.admitted
	r.mu.Lock()
	if r.called == c.shares {
		r.call()
	}
	site.turnBytes = (r.limitBytes() - r.usedBytes) * c.shares / r.called
	r.called -= c.shares
}

// limitDebts keeps what a site took while the limit was high from costing it many turns once it is low. The caller holds r.mu.
func (r *room) limitDebts() {
	shareBytes := max(r.limitBytes()/r.users, 1)
	if 2*shareBytes < r.debtShareBytes || shareBytes > 2*r.debtShareBytes {
		r.debtShareBytes = shareBytes
		r.line.LimitDebts(r.limitBytes(), shareBytes)
	}
}

// windowOf is how many uploads of this size a site should have unanswered. It is more than the site holds, so that the line
// and not the window decides its share. But what it cannot have soon is better kept at the site. The caller holds r.mu.
func (r *room) windowOf(site *user, bytes int64) int32 {
	holds, evenShare := site.bytes/bytes, r.limitBytes()/r.users/bytes
	// What it has beyond that waits outside, for no longer than queueAim.
	slack := min(float64(queueAim)/float64(r.controller.target), 0.5)
	withSlack := func(uploads int64) int64 { return int64(float64(uploads) * (1 + slack)) }
	var window int64
	switch {
	case r.controller.clusterCrowding > 1 && site.waited < queueAim/4: // at most nodes it would get one upload in at a time
		window = holds*5/4 + 1
	case site.waited == 0:
		window = 2 * holds
	case site.waited < queueAim/4:
		window = withSlack(max(holds, evenShare)) + 1
	default: // where it has one upload admitted at a time, a second would wait for a whole turn more
		window = max(holds, withSlack(evenShare))
	}
	return int32(min(window, wire.MaxWindow))
}

// windowNow is what a site is told with an answer. If that is late, the limit has fallen since the upload was admitted,
// and the site's share with it.
func (r *room) windowNow(site *user) int {
	window := float64(site.window.Load())
	if now, then := r.latestLimitBytes.Load(), site.windowsLimitBytes.Load(); 0 < now && now < then {
		window = math.Ceil(window * float64(now) / float64(then))
	}
	return max(int(window), int(min(site.quietWindow.Load(), r.leastWindow.Load())))
}

// takeFree takes room that is free, and not meant for others. The caller holds r.mu.
func (r *room) takeFree(site *user, c claim) bool {
	if c.bytes > site.turnBytes {
		return r.called == 0 && r.fit(c.bytes)
	}
	if !r.fit(c.bytes) {
		return false
	}
	site.turnBytes -= c.bytes
	r.line.Charge(site.caller, c.cost())
	return true
}

// overdraw goes beyond the limit for a site that has less than its share. The caller holds r.mu.
//
// Room is freed only once in a commit, so even the head of the line waits for long. A site that holds less than half of
// an even share is therefore not made to wait at all. Nor is one with a whole share, unless it has waited lately, as every
// site of a flood has. It is not such sites that have used up the limit.
func (r *room) overdraw(site *user, c claim) bool {
	shareBytes := r.limitBytes() * c.shares / r.users
	if site.waited > 0 {
		shareBytes /= 2
	}
	switch {
	case site.bytes <= shareBytes && r.usedBytes < 2*r.limitBytes():
	case r.controller.starved && c.shares > 1 && r.usedBytes < c.shares*r.limitBytes(): // there a turn costs a second, and a larger batch little
	case (c.bytes <= siteBurstBytes || r.usedBytes < r.limitBytes()*5/4) && r.line.IsOwed(site.caller):
		r.line.Charge(site.caller, c.cost())
	default:
		return false
	}
	r.usedBytes += c.bytes
	return true
}

func (r *room) isWaiting(site sched.Caller) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, waits := r.line.First(site)
	return waits
}

// fit takes room, unless it is full. The caller holds r.mu.
func (r *room) fit(bytes int64) bool {
	if r.usedBytes >= r.limitBytes() {
		return false
	}
	r.usedBytes += bytes
	return true
}

// free gives a place back.
func (r *room) free(site *user, p Place) {
	held := time.Since(p.At)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.controller.answered(p.bytes, max(p.aheadBytes, r.usedBytes), held)
	r.latestLimitBytes.Store(r.limitBytes())
	r.ages.add(p.At, -1)
	r.usedBytes -= p.bytes
	site.bytes -= p.bytes
	if site.bytes == 0 {
		r.users--
		site.turnBytes = 0
	}
	r.call()
}

// discount corrects the charge for a place to what it would have been with so many shares.
func (r *room) discount(site *user, p Place, shares int64) {
	if excess := p.turnCost - (claim{bytes: p.bytes, shares: shares}).cost(); excess > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.line.Charge(site.caller, -excess)
	}
}

func (r *room) saved(s Save) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.controller.saved(s, now, r.ages.mean(now), r.waitingBytes)
	// It follows the whole cluster, since a site may have to take what it has in flight to any node.
	r.leastWindow.Store(int32(min(0.5/s.Crowding, mostQuietWindow)))
	r.call()
}

// call admits one upload of each site that waits, for as long as there is room. The caller holds r.mu.
func (r *room) call() {
	for r.line.Len() > 0 && r.usedBytes < r.limitBytes() {
		w := r.line.Pop()
		r.line.Charge(w.site, w.cost())
		r.fit(w.bytes)
		r.waitingBytes -= w.bytes
		r.called += w.shares
		close(w.admitted)
	}
}

func (r *room) crowding() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.users == 0 { // no save has come to say so
		return 0
	}
	return r.controller.crowding
}

func (r *room) isWorthStayingAt() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.controller.isWorthStayingAt(r.ages.mean(time.Now()))
}

// load is the present limit, and how many wait for room.
func (r *room) load() (limitBytes int64, waiting int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.limitBytes(), r.line.Len()
}
