package health

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// LeftOutFor is how long a save waits for the holders that it chose before it also tries those that defer.
	// It is longer than a saturated disk takes, since trying sooner would add load just when there is too much.
	LeftOutFor = 750 * time.Millisecond
	// defaultSaturatedAfter is longer than a disk with capacity to spare takes to store a batch on average, and shorter than the
	// queue that admission keeps at one without.
	defaultSaturatedAfter = 50 * time.Millisecond
	// meanRounds is about how many rounds the means cover. A saturated disk answers in bursts, so single rounds say little.
	meanRounds = 6
	// enoughForSaturation is how long the means must be over their limits, which tells a queue from one slow sync.
	enoughForSaturation = 150 * time.Millisecond
	// saturationLasts is how long the verdict outlasts its cause. Each lapse under a lasting load costs receipts some waiting,
	// but after a passing one the copies must still be written within five seconds.
	saturationLasts = 2 * time.Second
	// leastSaturatedBytesPerS tells a disk that has too much to do from one that is slow to answer however little it is
	// given. Unless so much is waiting that it would take the whole wait at this rate, writing less would not help.
	leastSaturatedBytesPerS = 25e6
)

// saturation decides whether this node defers its extra copies: those of which a majority can do without it.
// Its peers then leave it out of those saves. Package copies has the rest.
type saturation struct {
	// allowed is what package copies last said.
	allowed atomic.Bool
	// wantsCopiesUntil is nil until WantCopies.
	wantsCopiesUntil atomic.Pointer[time.Time]

	// The rest belongs to the rounds. The means are of this node's wait, of the least that a majority achieves, and of what waits here.
	meanWait, meanOfMajority time.Duration
	meanBytes                int64
	// overFor is for how long the means have been over their limits, and verdictLeft how much longer the node is saturated.
	overFor, verdictLeft time.Duration
}

// AllowDeferring says whether this node may defer copies if it is saturated.
func (t *Table) AllowDeferring(allowed bool) { t.saturation.allowed.Store(allowed) }

// Defers says whether this node is saturated, and has asked its peers not to send it extra copies.
func (t *Table) Defers() bool { return t.verdict.Load().own.Defers }

// AnyDefers says whether this node or a peer does.
func (t *Table) AnyDefers() bool { return t.verdict.Load().anyDefers }

// WantCopies asks every node to defer nothing for a while, and to fetch what it has deferred.
func (t *Table) WantCopies(lasting time.Duration) {
	t.saturation.wantsCopiesUntil.Store(new(time.Now().Add(lasting)))
}

// CopiesWanted says whether this node or a peer has asked for that.
func (t *Table) CopiesWanted() bool { return t.verdict.Load().copiesWanted }

// NearlySaturated says whether more work could make this node saturated.
func (t *Table) NearlySaturated() bool { return t.Busy() || t.Store.Wait() > t.saturatedAfter()/2 }

func (t *Table) saturatedAfter() time.Duration {
	return cmp.Or(t.cfg.SaturatedAfter, defaultSaturatedAfter)
}

// Prospect says how likely a member, which may be this node, is to store a batch in good time, and whether it defers copies.
func (t *Table) Prospect(name string) (_ Standing, defers bool) {
	if name == t.cfg.Self {
		own := t.verdict.Load().own
		if own.Slow || own.Store > LeftOutFor {
			return Lagging, own.Defers
		}
		return Prompt, own.Defers
	}
	p := t.Peer(name)
	standing := p.Standing()
	if standing == Lagging && !p.saysSlow() && p.Pushes.Wait() <= LeftOutFor {
		standing = Prompt // a saturated disk is often that late, and sending more copies would make it later
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.small.answers || p.theirs.OutOfSync {
		return max(standing, Quiet), false
	}
	return standing, p.theirs.Defers
}

// judgeSaturation completes a round's verdict.
//
// Deferring ends the queue that was its reason, so the verdict lapses after saturationLasts. The node is then sent every
// copy again, and a queue that returns renews the verdict. So it defers only for as long as the load is beyond its disk.
func (t *Table) judgeSaturation(v *verdict, sample Sample, now time.Time) {
	s := &t.saturation
	until := s.wantsCopiesUntil.Load()
	v.own.WantsCopies = until != nil && now.Before(*until)
	v.copiesWanted = v.own.WantsCopies
	for _, l := range sample.Links {
		v.anyDefers = v.anyDefers || l.Answers && l.theirs.Defers
		v.copiesWanted = v.copiesWanted || l.Answers && l.theirs.WantsCopies
	}

	ofMajority := sample.ofMajority(v.own.Store, func(l Link) time.Duration { return l.theirs.Store })
	s.meanWait += (min(v.own.Store, lateAfter) - s.meanWait) / meanRounds
	s.meanOfMajority += (min(ofMajority, lateAfter) - s.meanOfMajority) / meanRounds
	s.meanBytes += (sample.UnsyncedBytes - s.meanBytes) / meanRounds

	after := t.saturatedAfter()
	queues := v.own.Store > 0 && s.meanWait > after && s.meanBytes >= int64(after.Seconds()*leastSaturatedBytesPerS)
	// No receipt waits for one busy disk while a majority has quick ones, unless some of those are being left out.
	receiptsWait := v.anyDefers || s.meanOfMajority > after
	s.verdictLeft = max(s.verdictLeft-sample.Elapsed, 0)
	if queues && receiptsWait {
		s.overFor += min(sample.Elapsed, RoundEvery)
	} else {
		s.overFor = 0
	}
	if s.overFor >= enoughForSaturation {
		s.verdictLeft = saturationLasts
	}
	v.own.Defers = s.verdictLeft > 0 && s.allowed.Load() && !v.copiesWanted
	v.anyDefers = v.anyDefers || v.own.Defers
}
