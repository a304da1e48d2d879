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
	// briefVerdict is how long a verdict outlasts a queue that may have been a passing one. It leaves time to write
	// every copy within five seconds.
	briefVerdict = 2 * time.Second
	// longVerdict is the most that it lasts once the load has proved too high. Only trying can show that a disk has got faster.
	longVerdict = 30 * time.Second
	// The load has fallen once it is under fallenLoad times that which made the queue.
	fallenLoad = 0.85
	// loadRounds is about how many rounds the mean of the load covers.
	loadRounds = 20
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
	// overFor is for how long the means have been over their limits.
	overFor time.Duration
	// verdictLeft is how much longer the node is saturated.
	verdictLeft time.Duration
	// offeredBytes is that of the last sample, and loadBytesPerS the mean rate at which it grows.
	offeredBytes  int64
	loadBytesPerS float64
	// tooMuchBytesPerS is the highest load at which a verdict has begun since the node last had every copy.
	tooMuchBytesPerS float64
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
	if queues && receiptsWait {
		s.overFor += min(sample.Elapsed, RoundEvery)
	} else {
		s.overFor = 0
	}
	s.noteLoad(sample)
	s.advance(sample)
	v.own.Defers = s.verdictLeft > 0 && s.allowed.Load() && !v.copiesWanted
	v.anyDefers = v.anyDefers || v.own.Defers
}

func (s *saturation) noteLoad(sample Sample) {
	bytesPerS := float64(sample.OfferedBytes-s.offeredBytes) / max(sample.Elapsed, RoundEvery).Seconds()
	s.offeredBytes = sample.OfferedBytes
	s.loadBytesPerS += (bytesPerS - s.loadBytesPerS) / loadRounds
}

// advance decides for how much longer the node is saturated.
//
// Deferring ends the queue that was its reason, and one queue does not show whether the load was too high or the disk
// had a bad moment. So a first verdict is brief. The node is then sent every copy again, and fetches what it has deferred.
// If the queue is back before it has caught up, and the load has not fallen, then that load is too high, and the verdict
// stands until it falls. Trying again every few seconds would keep the disk at its limit for half of the time.
func (s *saturation) advance(sample Sample) {
	queues := s.overFor >= enoughForSaturation
	loadHasFallen := s.loadBytesPerS < fallenLoad*s.tooMuchBytesPerS
	left := max(s.verdictLeft-sample.Elapsed, 0)
	switch {
	case queues && s.verdictLeft == 0:
		s.tooMuchBytesPerS = max(s.tooMuchBytesPerS, s.loadBytesPerS)
		s.verdictLeft = briefVerdict
		if sample.Deferred > 0 && !loadHasFallen {
			s.verdictLeft = longVerdict
		}
	case queues:
		s.verdictLeft = max(left, briefVerdict)
	case loadHasFallen:
		s.verdictLeft = min(left, briefVerdict)
	default:
		s.verdictLeft = left
	}
	if s.verdictLeft == 0 && sample.Deferred == 0 {
		s.tooMuchBytesPerS = 0
	}
}
