package load

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// model is the revision that a site is uploading.
type model struct {
	revision   uint64
	generation uint32
	// trainedIn is the generation that the site knew when it took this revision.
	trainedIn uint32
	shards    map[uint32]struct{}
}

// spoolBacklog makes the uploads that are already waiting when the clock starts.
func (s *site) spoolBacklog() {
	s.knownGeneration()
	for range s.group.Backlog {
		s.make(0, true)
	}
}

// produce makes new uploads until the run's duration is over. It does so on time whatever has become
// of the earlier ones, and one that is made late is still timed from when it was due.
func (s *site) produce(ctx context.Context) {
	l, g := s.l, s.group
	if g.closedLoop() {
		s.produceClosed(ctx)
		return
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for n := 0; ctx.Err() == nil; n++ {
		due, ok := dueAt(n, g.Rate, l.w.Duration, s.random)
		if !ok {
			return
		}
		if wait := due - l.now(); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-ctx.Done():
				return
			}
		}
		s.make(due, false)
	}
}

// produceClosed makes an upload whenever an earlier one has been answered.
func (s *site) produceClosed(ctx context.Context) {
	l, g := s.l, s.group
	// Together the sites keep a cluster busy, and each fills its link, without the wait being only their own queue.
	window := min(max(2, 2048/g.Count), 256)
	if g.limited() {
		window = g.path.Window(l.frameBytes())
	}
	s.slots = make(chan struct{}, window)
	ctx, cancel := context.WithDeadline(ctx, l.start.Add(l.w.Duration))
	defer cancel()
	for ctx.Err() == nil {
		select {
		case s.slots <- struct{}{}:
			s.make(l.now(), false)
		case <-ctx.Done():
		}
	}
}

// make spools one upload.
func (s *site) make(due time.Duration, backlog bool) {
	l, g := s.l, s.group
	u := &upload{Upload: s.nextIdentity(), site: s, due: due, backlog: backlog}
	if s.random.Float64() < g.Invalid {
		s.invalidate(u)
	} else {
		u.resend = s.random.Float64() < g.Resend
		if u.Shard == l.hot {
			u.weight = g.hot.weight()
		} else {
			u.weight = g.cold.weight()
		}
		s.tally.made(u)
	}
	l.owed.Add(1)
	s.sendOnceScored(u)
}

// nextIdentity picks a shard, and takes a new revision if the shard is a repeat or the generation is new.
func (s *site) nextIdentity() history.Upload {
	m, shard, known := &s.model, s.picker.next(), s.knownGeneration()
	if _, repeat := m.shards[shard]; repeat || known != m.trainedIn {
		// When a generation ends is not up to the seed, so this draw must not move the site's others.
		draw := rand.New(rand.NewPCG(s.l.seed<<20+uint64(s.index), m.revision))
		lag := s.group.Lag[0] + draw.IntN(s.group.Lag[1]-s.group.Lag[0]+1)
		*m = model{revision: m.revision + 1, generation: uint32(max(1, int(known)-lag)), trainedIn: known, shards: map[uint32]struct{}{}}
	}
	m.shards[shard] = struct{}{}
	return history.Upload{Site: s.index, Shard: shard, Revision: m.revision, Generation: m.generation}
}

// invalidate makes u invalid: half of the time as other content for an identity that has its receipt.
func (s *site) invalidate(u *upload) {
	l := s.l
	reuse, how := s.random.IntN(2) == 0, damage(1+s.random.IntN(int(damages)-1))
	if valid := s.tally.lastCounted(); reuse && valid.Revision != 0 {
		other := valid
		other.Flaw = history.OtherContent
		// With only a few values, they may be the same by chance.
		if !bytes.Equal(l.header.Content(nil, valid), l.header.Content(nil, other)) {
			u.Upload = other
			return
		}
	}
	if u.Flaw, u.damage = history.Malformed, how; how == noSuchShard {
		u.Shard += l.header.Exchange.Shards // which counts those that are yet to be appended
	}
}

// repeat sends an upload again. The caller has counted it as owed.
func (s *site) repeat(u history.Upload) {
	(&upload{Upload: u, site: s, repeat: true}).submit(s.repeater)
}
