package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/link"
	"github.com/lanternway/logitx/test/lab/uploader"
	"github.com/lanternway/logitx/test/lab/workload"
)

// site is one hospital or clinic.
type site struct {
	caller
	index uint32
	group *group
	link  *link.Link
	home  int
	// frugal is set if this process has too few sockets for the site to keep any when idle.
	frugal bool
	// uploader sends new uploads, and repeater those that are sent again, to a node of its own.
	uploader uploader.Stripes
	repeater *uploader.Uploader
	reader   *reader
	absences []Span
	losses   lossLog

	online     atomic.Bool
	generation atomic.Uint32 // the newest that it has heard of
	assigned   atomic.Pointer[[]uint32]

	// These belong to whoever makes the site's uploads.
	random *rand.Rand
	picker picker
	model  model
	// slots holds a token for each unanswered upload of a closed loop.
	slots chan struct{}

	scoring scoring
	tally   tally
}

// frugalLinger is how long an idle stream stays open when sockets are short.
const frugalLinger = 50 * time.Millisecond

func (l *Load) newSite(g *group, index int, credentials wire.Credentials, frugal, standby bool) (*site, error) {
	s := &site{index: uint32(index), group: g, frugal: frugal, random: l.random("uploads", index)}
	s.scoring.arrived = make(chan struct{}, 1)
	s.link = link.New(link.Spec(g.Link), l.random("link", index).Uint64())
	s.link.OnLoss = s.losses.add
	// A request may wait behind a window of uploads, and its answer may be a version with a long list.
	queued := g.path.Window(l.frameBytes())*l.frameBytes() + 2*l.shape.Values() + g.scoreBytes + 32<<10
	c, err := l.newClient(credentials, client.Options{Dial: s.link.Dial, HedgeAfter: time.Second + 4*g.path.RTT + g.path.Time(queued)})
	if err != nil {
		return nil, err
	}
	s.caller = l.newCaller(c, siteListBytes)
	s.limited = g.limited()
	s.home = index / l.Parts % c.Nodes()
	o := uploader.Options{Exchange: l.Exchange, FrameBytes: l.frameBytes(), Path: g.path, Home: s.home, NoStandby: !standby}
	if frugal {
		o.Linger = frugalLinger
	}
	s.uploader = uploader.NewStripes(c, o, g.stripes)
	o.Home += 1 + index/l.Parts/c.Nodes()
	o.NoStandby = true
	if !l.keepsRepeaters {
		o.Linger = frugalLinger
	}
	s.repeater = uploader.New(c, o)

	s.assigned.Store(new([]uint32))
	s.picker = picker{order: g.Pick.Order, curve: g.curve, ranks: l.ranks, random: s.random, assigned: &s.assigned}
	if g.Reads > 0 {
		s.reader = l.newReader(s.caller, g.Count, g.Reads, g.Pick, g.curve, l.random("reads", index))
		s.reader.site, s.reader.picker.assigned = s, &s.assigned
		s.reader.picker.startApart(index, l.siteCount())
	}
	s.absences = g.absences(l.w.Duration, l.random("spells", index))
	return s, nil
}

// absences draws the times when one site is offline. Random spells end with the run's duration,
// so that what is missed after the drain is the cluster's doing.
func (g *group) absences(duration time.Duration, random *rand.Rand) []Span {
	var spans []Span
	if o := g.Online; o.Down > 0 {
		spell := func(mean time.Duration) time.Duration {
			return time.Millisecond + time.Duration(random.ExpFloat64()*float64(mean))
		}
		var t time.Duration
		if random.Float64() < float64(o.Up)/float64(o.Up+o.Down) {
			t = spell(o.Up)
		}
		for t < duration {
			back := min(t+spell(o.Down), duration)
			spans, t = append(spans, Span{t, back}), back+spell(o.Up)
		}
	}
	for _, e := range g.events {
		spans = append(spans, Span{e.At, e.At + e.For})
	}
	return Merged(spans)
}

// live takes the site through its spells online and offline, until ctx ends. It calls ready once the clock may start.
func (s *site) live(ctx context.Context, ready func()) {
	defer ready()
	l, g := s.l, s.group
	if len(s.absences) > 0 && s.absences[0].From == 0 || g.Backlog > 0 || g.Rate == 0 || s.frugal {
		ready()
		ready = nil
	}
	for _, away := range s.absences {
		hangUp := func() {}
		if away.From > 0 {
			hangUp = s.goOnline(ctx, ready)
		}
		ready = nil
		l.sleepUntil(ctx, away.From)
		endOutage := s.link.Outage()
		hangUp()
		if !l.sleepUntil(ctx, away.To) {
			return
		}
		endOutage()
		for _, e := range g.events {
			if e.Do == workload.Rollback && away.From <= e.At && e.At <= away.To {
				for _, u := range s.tally.answeredIn(Span{e.At - e.Age, e.At}) {
					l.owed.Add(1)
					s.repeat(u)
				}
			}
		}
	}
	l.owed.Add(-1)
	defer s.goOnline(ctx, ready)()
	<-ctx.Done()
}

// goOnline starts all that the site does while it has a link.
func (s *site) goOnline(ctx context.Context, connected func()) (hangUp func()) {
	ctx, cancel := context.WithCancel(ctx)
	var work sync.WaitGroup
	l, g := s.l, s.group
	send := func(run func(context.Context, func()) error, connected func()) {
		if connected == nil && !l.awaitStart(ctx) {
			return
		}
		if err := run(ctx, connected); err != nil {
			l.fail(fmt.Errorf("%s: %w", s.client.Credentials().Name, err))
		}
	}
	if connected != nil && g.scoreBytes > 0 && l.siteCount() >= fewestToConnectForScores {
		s.connectForScores(ctx)
		work.Go(func() { s.stayConnectedForScores(ctx) })
	}
	work.Go(func() { send(s.uploader.Run, connected) })
	if g.scoreBytes > 0 {
		work.Go(func() { s.scoreModels(ctx) })
	}
	if g.Resend > 0 || g.memory > 0 {
		work.Go(func() { send(s.repeater.Run, nil) })
	}
	if g.Rate > 0 && (g.limited() || g.Pick.Order == workload.Assigned) {
		work.Go(func() { s.keepUp(ctx) })
	}
	if s.reader != nil {
		l.owed.Add(1)
		work.Go(func() {
			defer l.owed.Add(-1)
			s.reader.read(ctx)
		})
	}
	s.online.Store(true)
	return func() {
		s.knownGeneration()
		s.online.Store(false)
		cancel()
		work.Wait()
		s.client.Close()
	}
}

// knownGeneration is the generation that the site would train in now. Sites on perfect links
// would all get the same answer at once, so while online they share the auditor's questions.
func (s *site) knownGeneration() uint32 {
	if s.generation.Load() == 0 || s.online.Load() && !s.limited {
		s.generation.Store(s.l.auditor.generation.Load())
	}
	return s.generation.Load()
}

// keepUp asks for the generation about once in each, and for assignments.
func (s *site) keepUp(ctx context.Context) {
	l := s.l
	// The whole network asks at most 500 times a second.
	every := max(time.Duration(l.exchange.GenerationPeriod), time.Second, time.Duration(len(l.sites)*l.Parts)*2*time.Millisecond)
	wait := rand.N(every)
	if !l.awaitStart(ctx) {
		return
	} else if l.now() > every {
		wait = 0 // it is back from an absence
	}
	// An assignment is asked for again only once the site could have worked through the last.
	round := time.Duration(float64(len(*s.assigned.Load())) / s.group.Rate * float64(time.Second))
	for asked := l.now(); pace.Sleep(ctx, wait) && l.now() < l.w.Duration; wait = every {
		if s.group.Pick.Order == workload.Assigned && l.now()-asked >= round {
			asked = l.now()
			if err := s.askAssignments(ctx, s.client); err != nil && ctx.Err() == nil {
				l.fail(fmt.Errorf("asking for assignments: %w", err))
			}
		}
		if s.limited {
			if g, err := s.askGeneration(ctx, s.client.Route(s.home, client.NoNode)); err == nil {
				s.generation.Store(g.Generation)
			}
		}
		if s.frugal {
			s.client.Close()
		}
	}
}

// askAssignments states as the site's capacity what it can upload before the first of it would expire.
func (s *site) askAssignments(ctx context.Context, c *client.Client) error {
	l, g := s.l, s.group
	fresh := time.Duration(l.exchange.GenerationPeriod).Seconds() * float64(max(1, l.w.Exchange.StalenessBound))
	capacity := min(max(1, g.Rate*fresh, float64(g.Backlog)), float64(len(l.ranks)))
	a, err := c.Assignments(ctx, l.Exchange, wire.Capacity{Shards: int(capacity)})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(a.Shards, func(shard uint32) bool { return int(shard) >= len(l.ranks) }) {
		return fmt.Errorf("the assignment %v names a shard that does not exist", a.Shards)
	}
	s.assigned.Store(&a.Shards)
	return nil
}
