package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

const ms = time.Millisecond

// sabotage takes a safeguard out, to show that the simulation notices.
type sabotage string

const (
	noFence      sabotage = "every disk is taken for current"
	trustReboots sabotage = "a disk without a witness is taken for current"
	noTally      sabotage = "the witness ignores payloads"
	noWhole      sabotage = "a node is sound without its payloads"
	noSync       sabotage = "writes are acknowledged before they are synced"
	giveUp       sabotage = "a node that knows of no other member does without its payloads"
	staleRound   sabotage = "a round counts whichever membership was asked"
	askOnce      sabotage = "a member's first answer stands for its second"
	noErase      sabotage = "a node keeps the marker that it has deposited"
	noMatch      sabotage = "a returned marker is not compared with the disk"
	noAnchor     sabotage = "copied files pass for the node's own"
)

type world struct {
	// repairsInTurn has a node ask its peers for missing payloads one after another, a second apart, as a real one does at
	// worst. A test with a time limit needs that: otherwise it asks at random times and places, so that no wait is bounded.
	repairsInTurn bool

	rand     *rand.Rand
	sabotage sabotage
	trace    io.Writer
	now      time.Duration
	events   events
	serial   uint64

	nodes     []*node
	keepBytes int
	// passesAllEntries has zones' voters pass on even the smallest append. passed counts the times that they do.
	passesAllEntries bool
	passed           int
	// cleanReboots adds clean shutdowns to the random faults.
	cleanReboots bool
	// hasOperator adds an operator, who vouches for disks, moves files, and restores half of the backups as copies of files.
	hasOperator bool
	// trustsDisks lets every node resume on the evidence alone, and makes every restore a copy of files.
	trustsDisks bool
	// recallsNothing takes the recollections out of reports, as the release before does. They could hide a flaw in the rest of the fence.
	recallsNothing bool
	// vouches counts those that were accepted.
	vouches int
	// longSnapshots, unless it is nil, draws how long each snapshot takes. It is a stream of its own.
	longSnapshots *rand.Rand
	// logIncarnations is nil unless the run has overrides.
	logIncarnations *logIncarnations
	// A message takes delay, and up to jitter more.
	delay, jitter time.Duration
	lossPercent   int
	ways          map[[2]*node]*way

	oracle
}

// way is one direction between two nodes.
type way struct {
	cuts int
	// losesEntries drops the messages that carry entries, as a path does that loses large packets.
	losesEntries bool
	// bulkHeldUntil is when a connection for appends and proposals opens. Their queue then goes out in order.
	bulkHeldUntil time.Duration
	// losesReports drops those, and lets Raft's messages pass.
	losesReports bool
	// losesSnapshots makes every snapshot fail, unless snapshots are long.
	losesSnapshots bool
	// snapshotTime, if set, is how long a snapshot takes, which then counts as one that crawls.
	snapshotTime time.Duration
	// bytesPerS, if set, makes all messages queue behind the entries, of which entryBytes have been sent.
	bytesPerS, entryBytes int
	// trickle, if set, is the least time between two ordered messages, as on a narrow link whose buffers never drop any.
	trickle time.Duration
	// resets counts the times that everything under way was dropped, as when both ends of a connection die.
	resets int
	// clear is when the last ordered message arrives. Nothing arrives before clogged.
	clear, clogged time.Duration
}

func newWorld(seed uint64, size int, s sabotage) *world { return newZonedWorld(seed, size, 0, s) }

func newZonedWorld(seed uint64, size, zones int, s sabotage) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), sabotage: s, recallsNothing: s != "", trace: io.Discard,
		keepBytes: 1 << 20, delay: ms / 4, jitter: ms, ways: map[[2]*node]*way{},
	}
	var founders []roster.Member
	for i := range size {
		n := w.newNode(string(rune('a' + i)))
		if zones > 0 {
			n.Zone = fmt.Sprint("zone", i%zones)
		}
		founders = append(founders, n.Member)
	}
	membership := roster.Found(founders)
	w.oracle = oracle{membership: membership, leaders: map[uint64]uint64{}, state: newState()}
	w.rotten, w.resent, w.broughtBack = map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}
	for i, n := range w.nodes {
		n.create(replica.Genesis(membership, membership.Members[i].Replica, []byte("genesis")))
		w.after(w.upTo(100*ms), n.start)
	}
	return w
}

// violation ends a run.
type violation struct{ kind, detail string }

func (v violation) Error() string { return v.kind + ": " + v.detail }

func (w *world) fail(kind, format string, args ...any) {
	panic(violation{kind, fmt.Sprintf("at %v, ", w.now) + fmt.Sprintf(format, args...)})
}

// play returns the first violation in a script. A panic of Raft's is one too.
func (w *world) play(script func(*world)) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = cause
		default:
			err = violation{"panic", fmt.Sprintf("at %v, %v\n%s", w.now, cause, debug.Stack())}
		}
	}()
	script(w)
	return nil
}

func (w *world) logf(format string, args ...any) {
	if w.trace != io.Discard {
		fmt.Fprintf(w.trace, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

type nodeLog struct{ *node }

func (l nodeLog) Write(line []byte) (int, error) {
	l.w.logf("    %s: %s", l.Name, line[:len(line)-1])
	return len(line), nil
}

func (n *node) logger() *slog.Logger {
	if n.w.trace == io.Discard {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(nodeLog{n}, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return a
	}}))
}

func (w *world) unique() uint64 {
	w.serial++
	return w.serial
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}
func (w *world) chance(percent int) bool { return w.rand.IntN(100) < percent }

func pick[T any](w *world, among ...T) T { return among[w.rand.IntN(len(among))] }

func (w *world) after(d time.Duration, do func()) {
	heap.Push(&w.events, event{w.now + d, w.unique(), do})
}

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// runUntil looks at the condition every 10 ms, and says whether it came true in time.
func (w *world) runUntil(limit time.Duration, condition func() bool) bool {
	for end := w.now + limit; w.now < end; {
		next := min(w.now+10*ms, end)
		for len(w.events) > 0 && w.events[0].at <= next {
			e := heap.Pop(&w.events).(event)
			w.now = e.at
			e.do()
		}
		if w.now = next; condition() {
			return true
		}
	}
	return false
}

func (w *world) way(from, to *node) *way {
	key := [2]*node{from, to}
	if w.ways[key] == nil {
		w.ways[key] = new(way)
	}
	return w.ways[key]
}

// send has whichever process then runs on the node take a message. As on the real network,
// ordered messages never overtake each other; unlike there, they outlive both ends.
func (w *world) send(from, to *node, ordered bool, take func(*process)) {
	way := w.way(from, to)
	if way.cuts > 0 || w.chance(w.lossPercent) {
		return
	}
	at := max(w.now, way.clogged) + w.delay + w.upTo(w.jitter)
	if ordered {
		at = max(at, way.clear+way.trickle)
		way.clear = at
	}
	resets := way.resets
	w.after(at-w.now, func() {
		if p := to.process; p != nil && way.resets == resets {
			p.do(func() { take(p) })
		}
	})
}

func (w *world) at(address roster.Address) *node {
	for _, n := range w.nodes {
		if n.Address() == address {
			return n
		}
	}
	panic("no node at " + address.Peer)
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
