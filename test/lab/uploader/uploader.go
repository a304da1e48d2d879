// Package uploader sends a site's uploads as streams, and sees each through failovers. Only the lab and tests use it: sites use the Python client.
package uploader

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Options describe a site's place in the network.
type Options struct {
	Exchange   string
	FrameBytes int
	Path       Path
	// Home is the node to use while it is well and keeps up. Give sites different ones to spread them evenly.
	Home int
	// Linger is how long an idle stream stays open. The default is a little less than a node allows.
	Linger time.Duration
	// NoStandby keeps no connection beside that of the stream, for a program that is short of sockets. A failover then takes a handshake.
	NoStandby bool
	// Log is told when uploads wait for the site's quota, or are set aside. The default is slog's.
	Log *slog.Logger
}

// An Uploader gets a final answer for each of a site's uploads. It keeps one stream open to one node, reads
// answers while it sends, and moves to another node when that one fails, refuses, falls silent or is slow.
// Uploads go out in the order of submission, and those that must go again go first.
type Uploader struct {
	c *client.Client
	Options
	spares    []int // the nodes that hold the same shards as Home, in other zones
	maxWindow int
	wake      chan struct{} // there may be something to send
	// doubted is signalled when another call has just found a node to be failing, and uploads are about to be sent.
	doubted chan struct{}
	idle    idleConns

	// These belong to Run.
	node      int         // where the last stream went
	notBefore []time.Time // by node
	ask       bool        // what was put back is to be looked up before it goes again
	// advisedToLeave is the node whose advice ended the last stream, or NoNode.
	advisedToLeave int

	mu            sync.Mutex
	turns         uint64
	queue         []*Upload // never sent
	again         []*Upload // sent, and not finally answered; by turn
	window        int       // how many may be in flight now
	resume        time.Time // the end of the wait that an overloaded cluster asked for
	warned        time.Time // when the user was last told of the quota
	warnedOfAside time.Time
	// answeredBy is the node that gave the latest answer, at answeredAt.
	answeredBy int
	answeredAt time.Time
	// gathersUntil is in the future while the queue waits only for more uploads to go with.
	gathersUntil time.Time
	// scoredBy is the node that last answered a score in time, at scoredAt.
	scoredBy int
	scoredAt time.Time
	// impatience is how often in a row a busy node was left.
	impatience int
	// getsPulses is true if the node that last began an answer sends pulses.
	getsPulses bool
	// movedBlindly is true from a move to a node that was not asked anything first, until the next answer.
	movedBlindly bool
	// submitEvery is a moving mean of the time between two uploads, of which the last came at submittedAt.
	submitEvery time.Duration
	submittedAt time.Time
	// quickest is the least time that a final answer has taken; 0 before the first.
	quickest time.Duration
	// usualTook is a moving mean of the answers' times, over about two windows.
	usualTook time.Duration
	// windowFraction is by how much the window has moved without a whole step, from -1 to 1.
	windowFraction float64
}

// firstWindow is where a window restarts after a node has turned work away, so that little is sent in vain.
const firstWindow = 2

// openingWindow is that of a site which has met no trouble yet.
const openingWindow = 16

// New makes an Uploader for a client with a site's credentials. It sends nothing until Run.
func New(c *client.Client, o Options) *Uploader {
	o.Home %= c.Nodes()
	o.FrameBytes = max(o.FrameBytes, answerBytes)
	o.Linger = cmp.Or(o.Linger, idleLasts)
	o.Log = cmp.Or(o.Log, slog.Default())
	u := &Uploader{
		c: c, Options: o, maxWindow: o.Path.Window(o.FrameBytes),
		wake: make(chan struct{}, 1), doubted: make(chan struct{}, 1),
		node: o.Home, advisedToLeave: client.NoNode, notBefore: make([]time.Time, c.Nodes()),
	}
	u.window = min(u.maxWindow, openingWindow)
	return u
}

// Submit adds an upload to the queue. It never waits.
func (u *Uploader) Submit(up *Upload) {
	u.mu.Lock()
	const meanOf = 16
	now := time.Now()
	u.submitEvery += (min(now.Sub(u.submittedAt), slowAnswer) - u.submitEvery) / meanOf
	u.submittedAt = now
	u.turns++
	up.turn = u.turns
	u.queue = append(u.queue, up)
	u.mu.Unlock()
	u.nudge()
}

func (u *Uploader) nudge() {
	select {
	case u.wake <- struct{}{}:
	default:
	}
}

// doubt has the Uploader leave its node if that is shunned, and connect now if it has no stream.
func (u *Uploader) doubt() {
	select {
	case u.doubted <- struct{}{}:
	default:
	}
	u.nudge()
}

// Run sends until ctx ends, or until it meets an error that waiting will not cure, such as a bad token.
// It may be called again afterwards, and goes on where it stopped.
//
// If connected is not nil, Run opens a stream without waiting for an upload, and calls connected once it has.
func (u *Uploader) Run(ctx context.Context, connected func()) error {
	defer u.idle.closeAll()
	var next *conn
	for ctx.Err() == nil {
		if next == nil {
			if connected == nil && !u.awaitWork(ctx) {
				break
			}
			var doubtful []*Upload
			if u.ask {
				doubtful = u.doubtful(nil)
			}
			route := u.route(u.node, len(doubtful))
			if u.c.IsShunned(u.node) { // the site has just waited for that node, perhaps with its model's score
				route.Nodes = append(route.Nodes[1:], u.node)
			}
			var err error
			if next, err = u.search(ctx, route, doubtful); err != nil {
				if ctx.Err() != nil {
					break
				}
				return err
			}
		}
		if connected != nil {
			connected()
			connected = nil
		}
		u.node = next.node
		u.settle(next.lookups)
		var err error
		if next, err = u.stream(ctx, next); err != nil {
			return err
		}
	}
	if next != nil {
		next.discard()
	}
	return nil
}

// awaitWork waits until there is something that may be sent, or soon will be; false if ctx ended first.
func (u *Uploader) awaitWork(ctx context.Context) bool {
	for {
		u.mu.Lock()
		waiting, pause := len(u.queue)+len(u.again), time.Until(u.resume)
		u.mu.Unlock()
		if pause <= 0 && (waiting > 0 || len(u.doubted) > 0) {
			return true
		}
		if !u.sleep(ctx.Done(), pause) {
			return false
		}
	}
}

// sleep waits until there may be something new to send, or until the end of a pause if there is one; false if stop came first.
func (u *Uploader) sleep(stop <-chan struct{}, pause time.Duration) bool {
	var over <-chan time.Time
	if pause > 0 {
		over = time.After(pause)
	}
	select {
	case <-stop:
		return false
	case <-u.wake:
	case <-over:
	}
	return true
}

// take removes the upload whose turn is next; nil if there is none. The caller holds u.mu.
func (u *Uploader) take() *Upload {
	from := &u.queue
	if len(u.again) > 0 {
		from = &u.again
	}
	if len(*from) == 0 {
		return nil
	}
	up := (*from)[0]
	(*from)[0], *from = nil, (*from)[1:]
	return up
}

func byTurn(a, b *Upload) int { return cmp.Compare(a.turn, b.turn) }

// putBack returns an upload that must go again. The caller holds u.mu.
func (u *Uploader) putBack(up *Upload) {
	at, _ := slices.BinarySearchFunc(u.again, up, byTurn)
	u.again = slices.Insert(u.again, at, up)
}

// pace moves the window by how long an answer took. When a cluster is slow, more in flight gains nothing: it
// waits in socket buffers, and those of hundreds of sites run the kernel short, which stalls every connection
// for many seconds. And if the node fails, all of it must go again. So the rest of a backlog waits here.
// The caller holds u.mu.
func (u *Uploader) pace(took time.Duration, flying int) {
	if u.quickest == 0 || took < u.quickest {
		u.quickest = took
	}
	// A window of answers scales the window to what would take slowAfter, and at most doubles it. Narrowing it any
	// further after one slow spell would leave the site with a backlog for seconds, while the cluster has room.
	step := stepTowards(u.slowAfter(), took)
	u.usualTook += (min(took, 2*u.slowAfter()) - u.usualTook) / time.Duration(2*u.window)
	least := u.leastWindow()
	switch {
	case u.window < least:
		u.moveWindow(1)
	case step < 0:
		u.moveWindow(step)
		u.window = max(u.window, least)
	case 2*(flying+len(u.queue)) <= u.window:
		// A window that is not in use has proved nothing, and would only let more be sent twice when a node fails.
		// What waits counts as use, since answers come in bursts, which empty the flight before it can be filled again.
		if u.Path.BytesPerS == 0 && !u.Path.isLong() && u.window > u.usualWindow() {
			u.window--
		}
	case u.Path.BytesPerS > 0:
		u.moveWindow(1)
	default:
		// Near its aim, or after one quick spell among slow ones, it grows by only one. A site's share of a full node
		// varies, and whatever is in flight when that node fails must go again through a smaller share.
		aim := u.slowAfter() - (u.slowAfter()-u.quickest)/4
		u.moveWindow(max(stepTowards(aim, max(took, u.usualTook)), 1/float64(u.window)))
	}
}

// stepTowards is how far one answer moves a window whose answers should take aim.
func stepTowards(aim, took time.Duration) float64 { return min(aim.Seconds()/took.Seconds()-1, 1) }

// slowAfter is how long an answer may take without showing a queue. A cluster whose nodes are far apart is slow however
// little is in flight. The caller holds u.mu.
func (u *Uploader) slowAfter() time.Duration {
	return max(slowAnswer+2*u.Path.RTT, u.quickest*3/2)
}

// usualWindow is what the site sends in a little more than the time of a prompt answer. The caller holds u.mu.
func (u *Uploader) usualWindow() int {
	const least, span = 4, slowAnswer * 3 / 5
	return max(int(span/max(u.submitEvery, time.Microsecond)), least)
}

func (u *Uploader) moveWindow(by float64) {
	whole, fraction := math.Modf(u.windowFraction + by)
	u.window = min(u.window+int(whole), u.maxWindow)
	u.windowFraction = fraction
}

// leastWindow is how far slow answers may narrow the window. On a fast link they can only mean a queue at the cluster.
// On a slow one they may also mean a lost packet, and a narrow window would then leave the link idle.
// Nor is it narrow while uploads wait to go again: they have used up part of their 3 s already.
func (u *Uploader) leastWindow() int {
	const (
		slowLinkBytes  = 128 << 10
		slowLinkFrames = 32
	)
	if u.Path.BytesPerS == 0 && len(u.again) == 0 {
		return firstWindow
	}
	return min(slowLinkBytes/u.FrameBytes+firstWindow, slowLinkFrames)
}

// holdOff obeys a refusal that asks the site to wait. The caller holds u.mu.
func (u *Uploader) holdOff(refusal error) {
	if now := time.Now(); now.After(u.resume) { // the refusals of one window are one event
		u.resume, u.window = now.Add(jittered(client.WaitAfter(refusal))), firstWindow
	}
}

// quotaWarningEvery keeps a site that stays at its quota from filling its log.
const quotaWarningEvery = 10 * time.Minute

// warnOfQuota tells the user why uploads are waiting, since they may wait for long. The caller holds u.mu.
func (u *Uploader) warnOfQuota(refusal *wire.Refusal) {
	if refusal.Reason != wire.OverQuota || time.Since(u.warned) < quotaWarningEvery {
		return
	}
	u.warned = time.Now()
	u.Log.Warn("the site is at its quota, so its uploads are kept and sent later", "detail", refusal.Detail, "next", refusal.Next)
}

// warnIfSetAside tells the user why uploads have been handed back with no final answer. The caller holds u.mu.
func (u *Uploader) warnIfSetAside(refusal *wire.Refusal) {
	if refusal == nil || !refusal.SetsAside() || time.Since(u.warnedOfAside) < quotaWarningEvery {
		return
	}
	u.warnedOfAside = time.Now()
	u.Log.Warn("uploads are set aside until something is changed", "reason", refusal.Reason, "detail", refusal.Detail, "next", refusal.Next)
}

// doubtful picks the uploads to ask about before any is sent again, from those put back and those in flight.
// Where sending is as cheap as asking, the one that is asked about only shows that the node answers.
func (u *Uploader) doubtful(s *stream) []*Upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	ups := slices.Clone(u.again)
	if s != nil {
		for _, f := range s.flight {
			ups = append(ups, f.up)
		}
	}
	ups = slices.DeleteFunc(ups, func(up *Upload) bool { return up.Verbatim })
	if u.Path.BytesPerS == 0 || u.FrameBytes < 4*answerBytes {
		return ups[:min(len(ups), 1)]
	}
	return ups[:min(len(ups), u.maxWindow)]
}

// settle reports lookups, and ends the uploads that they answer for good and that still wait to go again.
func (u *Uploader) settle(lookups []lookup) {
	for _, l := range lookups {
		if isLast(l.Answer) {
			u.mu.Lock()
			u.warnIfSetAside(l.Answer.Refusal)
			var at int
			if at, l.Last = slices.BinarySearchFunc(u.again, l.up, byTurn); l.Last {
				u.again = slices.Delete(u.again, at, at+1)
			}
			u.mu.Unlock()
		}
		l.up.Body.Tried(l.Attempt)
	}
}

// jittered lengthens a wait at random, so that sites that failed together do not return together.
func jittered(wait time.Duration) time.Duration { return wait + rand.N(wait/4+time.Millisecond) }
