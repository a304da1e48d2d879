// Package uploader sends a site's uploads as streams, and sees each through failovers. Only the lab and tests use it: sites use the Python client.
package uploader

import (
	"cmp"
	"context"
	"log/slog"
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
	wake chan struct{} // there may be something to send
	// doubted is signalled when another call has just found a node to be failing, and uploads are about to be sent.
	doubted chan struct{}
	idle    idleConns

	// These belong to Run.
	node      int         // where the last stream went
	notBefore []time.Time // by node
	// ask has what was put back looked up before it goes again. carryOn has it go at once, on a standby if there is one.
	ask, carryOn bool
	// advisedToLeave is the node whose advice ended the last stream, or NoNode.
	advisedToLeave int

	mu            sync.Mutex
	turns         uint64
	queue         []*Upload // never sent
	again         []*Upload // sent, and not finally answered; by turn
	window        window
	resume        time.Time // the end of the wait that an overloaded cluster asked for
	warned        time.Time // when the user was last told of the quota
	warnedOfAside time.Time
	// answeredBy is the node that gave the latest answer, at answeredAt.
	answeredBy int
	answeredAt time.Time
	// gathersUntil is in the future while the queue waits only for more uploads to go with. gathersUpTo of them end that wait.
	gathersUntil time.Time
	gathersUpTo  int
	moves        budget
	// movedBlindly is true from a move to a node that was not asked anything first, until the next answer.
	movedBlindly bool
}

// New makes an Uploader for a client with a site's credentials. It sends nothing until Run.
func New(c *client.Client, o Options) *Uploader {
	o.Home %= c.Nodes()
	o.FrameBytes = max(o.FrameBytes, answerBytes)
	o.Linger = cmp.Or(o.Linger, idleLasts)
	o.Log = cmp.Or(o.Log, slog.Default())
	return &Uploader{
		c: c, Options: o, window: window{path: o.Path, frameBytes: o.FrameBytes, told: defaultWindow},
		wake: make(chan struct{}, 1), doubted: make(chan struct{}, 1),
		node: o.Home, advisedToLeave: client.NoNode, notBefore: make([]time.Time, c.Nodes()),
	}
}

// Submit adds an upload to the queue. It never waits.
func (u *Uploader) Submit(up *Upload) {
	u.mu.Lock()
	u.turns++
	up.turn = u.turns
	u.queue = append(u.queue, up)
	gathering := u.isGathering(time.Now())
	u.mu.Unlock()
	if !gathering {
		u.nudge()
	}
}

// isGathering says whether all that waits may go on waiting. The sender then wakes by itself. The caller holds u.mu.
func (u *Uploader) isGathering(now time.Time) bool {
	return now.Before(u.gathersUntil) && len(u.queue) < u.gathersUpTo && len(u.again) == 0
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
		if next == nil && connected == nil && !u.awaitWork(ctx) {
			break
		}
		if next == nil && u.carryOn {
			next = u.takeStandby()
		}
		if next == nil {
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

// holdOff obeys a refusal that asks the site to wait. The caller holds u.mu.
func (u *Uploader) holdOff(refusal error) {
	if now := time.Now(); !now.Before(u.resume) { // the refusals of one window are one event
		u.resume = now.Add(jittered(client.WaitAfter(refusal)))
		u.window.probing = true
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
	return ups[:min(len(ups), u.Path.Window(u.FrameBytes))]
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
