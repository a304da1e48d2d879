package load

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/workload"
)

// untimedStepTimeout bounds each step before and after the timed part.
const untimedStepTimeout = 30 * time.Second

// ampleQuotaBytes is a quota that no run meets. A workload sends in a minute what a real site would in days.
const ampleQuotaBytes = 1 << 50

// New creates the workload's exchange and enrols its sites and readers.
func New(ctx context.Context, w *workload.Workload, admin *client.Client, o Options) (*Load, error) {
	o.Parts = max(o.Parts, 1)
	l := &Load{
		Options: o, w: w, seed: uint64(w.Seed), admin: admin, started: make(chan struct{}),
		shape: wire.Shape{Classes: w.Exchange.Classes, Items: w.Exchange.ItemsPerShard},
	}
	ctx, cancel := context.WithTimeout(ctx, 4*untimedStepTimeout)
	defer cancel()
	began := time.Now() // before the exchange exists, so the record holds the whole of its life
	l.header = history.Header{
		Seed: l.seed, Exchange: l.settings(), Realistic: w.Exchange.Values == workload.Realistic, ValidationItems: w.Exchange.ValidationItems,
		Nodes: admin.Nodes(), Start: began, Parts: o.Parts, ClockError: wire.Duration(o.ClockError),
	}
	var err error
	l.exchange, err = admin.CreateExchange(ctx, wire.NewExchange{Settings: l.header.Exchange, ValidationLabels: l.header.ValidationLabels()})
	if err != nil {
		return nil, fmt.Errorf("creating the exchange: %w", err)
	}
	layout, err := admin.LearnLayout(ctx, l.Exchange)
	if err != nil {
		return nil, fmt.Errorf("asking which nodes hold which shards: %w", err)
	}
	for _, shard := range l.random("ranks", 0).Perm(w.Exchange.Shards) {
		l.ranks = append(l.ranks, uint32(shard))
	}
	if err := l.enrolSites(ctx); err != nil {
		return nil, fmt.Errorf("enrolling the sites: %w", err)
	}
	l.header.Exchange = l.exchange.Settings // with the defaults filled in
	l.planChanges()
	l.header.Incarnation = l.exchange.Incarnation
	l.header.Zones = len(layout.Zones)
	l.recorder = history.NewRecorder(l.header)
	if err := l.enrolReaders(ctx); err != nil {
		return nil, fmt.Errorf("enrolling the readers: %w", err)
	}
	return l, nil
}

func (l *Load) settings() wire.Settings {
	x := l.w.Exchange
	s := wire.Settings{
		Name: l.Exchange, Shards: uint32(x.Shards), ItemsPerShard: uint32(x.ItemsPerShard),
		GenerationPeriod: wire.Duration(x.Generation), StalenessBound: new(uint32(x.StalenessBound)), ReceiptRetention: wire.Duration(x.Horizon),
		SiteQuotaBytes: uint64(cmp.Or(x.SiteQuotaBytes, ampleQuotaBytes)),
	}
	for c := range x.Classes {
		s.Classes = append(s.Classes, className(c))
	}
	return s
}

// newClient spares the cluster the same question from every client.
func (l *Load) newClient(credentials wire.Credentials, o client.Options) (*client.Client, error) {
	o.Revoked = l.admin.Revoked()
	c, err := client.New(credentials, o)
	if err == nil {
		c.ShareLayout(l.admin)
	}
	return c, err
}

func (l *Load) mine(index int) bool { return index%l.Parts == l.Part }

// usualRegions is how many the sites are dealt into. In a class that fewer than two hospitals know, each region's clinics are a voice.
const usualRegions = 8

// enrolSites makes this machine's sites, and puts every machine's into the header.
func (l *Load) enrolSites(ctx context.Context) error {
	var enrol []wire.Enrolment
	regions := cmp.Or(l.w.Exchange.Regions, usualRegions)
	sockets := socketBudget()
	// Repeats are rare, so their connections are the first to be given up. A handshake costs as much as ten uploads.
	l.keepsRepeaters = l.socketsWanted() <= sockets
	// Standbys get what is left. Each counts twice, for the other connections that its site may keep after a failover.
	standbys := (sockets - l.socketsWanted()) / 2
	add := func(g *group, kind string) error {
		index := len(l.header.Sites)
		site := history.Site{Name: fmt.Sprintf("site-%d", index+1), Hospital: kind == wire.Hospital, Region: fmt.Sprintf("region-%d", index%regions+1)}
		l.header.Sites = append(l.header.Sites, site)
		if !l.mine(index) {
			return nil
		}
		credentials := l.admin.NewCredentials(wire.RoleSite, site.Name, l.exchange)
		enrol = append(enrol, wire.Enrolment{Name: site.Name, TokenHash: wire.HashToken(credentials.Token), Kind: kind, Region: site.Region})
		sockets -= g.sockets()
		standbys -= min(g.sockets(), g.stripes)
		s, err := l.newSite(g, index, credentials, sockets < 0, standbys >= 0)
		l.sites, g.sites = append(l.sites, s), append(g.sites, s)
		return err
	}
	for _, spec := range l.w.Sites {
		g, kind := l.newGroup(spec), wire.Clinic
		if strings.HasPrefix(spec.Name, wire.Hospital) {
			kind = wire.Hospital
		}
		l.groups = append(l.groups, g)
		for range spec.Count {
			if err := add(g, kind); err != nil {
				return err
			}
		}
	}
	if sockets < 0 {
		l.shortage = "for every site to stay connected, so some hang up when idle"
	} else if standbys < 0 {
		l.shortage = "for every site to keep a standby connection"
	}
	for extras := l.newGroup(workload.Sites{}); len(l.header.Sites) < l.w.Exchange.Prefill; {
		if err := add(extras, wire.Clinic); err != nil {
			return err
		}
	}
	for i := 0; len(l.Changes) > 0 && i < len(newcomerKinds); i++ {
		if err := add(l.newGroup(workload.Sites{}), newcomerKinds[i]); err != nil {
			return err
		}
		l.header.Sites[len(l.header.Sites)-1].HasLaterClasses = true
	}
	for batch := range slices.Chunk(enrol, 1000) {
		if _, err := l.admin.EnrolSites(ctx, l.Exchange, batch); err != nil {
			return err
		}
	}
	return nil
}

// Shortage says what the sites do without for lack of sockets, or is empty.
func (l *Load) Shortage() string {
	if l.shortage == "" {
		return ""
	}
	return "the limit on open files is too low " + l.shortage + "; raise it, or play the workload in more parts"
}

// socketsWanted is how many connections this machine's sites would keep open if there were no limit.
func (l *Load) socketsWanted() (sockets int) {
	for _, spec := range l.w.Sites {
		g := l.newGroup(spec)
		sockets += spec.Count * g.sockets()
		if g.repeats() {
			sockets += spec.Count
		}
	}
	return sockets / l.Parts
}

// socketBudget is how many connections sites may keep open, leaving room for readers and for moves between nodes.
func socketBudget() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt
	}
	return int(min(limit.Cur, 1<<30) * 3 / 4)
}

// playing returns the sites that take part in the timed run; the extras for the prefill come after them.
func (l *Load) playing() []*site {
	n := 0
	for _, g := range l.groups {
		n += len(g.sites)
	}
	return l.sites[:n]
}

func (l *Load) enrolReaders(ctx context.Context) error {
	var enrol []wire.Enrolment
	add := func(name string, perS float64) (*client.Client, error) {
		credentials := l.admin.NewCredentials(wire.RoleReader, name, l.exchange)
		enrol = append(enrol, wire.Enrolment{Name: name, TokenHash: wire.HashToken(credentials.Token)})
		// Enough that reads of a third of a second each do not queue here.
		return l.newClient(credentials, client.Options{ConnsPerNode: int(min(max(32, perS/3/float64(l.admin.Nodes())), 256))})
	}
	var uploadsPerS float64
	for _, g := range l.groups {
		uploadsPerS += min(g.Rate, 1000) * float64(len(g.sites))
	}
	// It follows more than its share of small groups and of the busiest shard, and with a node away it has only one other to ask.
	const room = 6
	c, err := add(fmt.Sprintf("auditor-%d", l.Part+1), room*uploadsPerS/maxStride)
	if err != nil {
		return err
	}
	l.auditor = newAuditor(l, c)
	readers := 0
	for _, spec := range l.w.Readers {
		readers += spec.Count
	}
	index := 0
	for _, spec := range l.w.Readers {
		curve := newCurve(spec.Pick, len(l.ranks))
		for range spec.Count {
			if index++; !l.mine(index) {
				continue
			}
			if c, err = add(fmt.Sprintf("reader-%d", index), spec.Rate); err != nil {
				return err
			}
			r := l.newReader(l.newCaller(c, readerListBytes), spec.Count, spec.Rate, spec.Pick, curve, l.random("reader", index))
			r.picker.startApart(index-1, readers)
			l.readers = append(l.readers, r)
		}
	}
	for batch := range slices.Chunk(enrol, 1000) {
		if _, err := l.admin.EnrolReaders(ctx, l.Exchange, batch); err != nil {
			return err
		}
	}
	return nil
}

// Meet waits until every load machine has reached the same stage. Each says so by enrolling a reader.
func (l *Load) Meet(ctx context.Context, stage string) error {
	if l.Parts == 1 {
		return nil
	}
	slog.Info("waiting for the other load machines", "stage", stage)
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	here := wire.Enrolment{Name: fmt.Sprintf("%s-%d", stage, l.Part+1), TokenHash: wire.HashToken(wire.NewToken())}
	_, err := l.admin.EnrolReaders(ctx, l.Exchange, []wire.Enrolment{here})
	for err == nil {
		var readers []wire.Reader
		readers, err = l.admin.Readers(ctx, l.Exchange)
		if len(slices.DeleteFunc(readers, func(r wire.Reader) bool { return !strings.HasPrefix(r.Name, stage+"-") })) == l.Parts {
			return nil
		}
		pace.Sleep(ctx, 20*time.Millisecond)
	}
	return fmt.Errorf("waiting for the other load machines: %w", err)
}

// siteCount is how many sites the workload has, on all the load machines together.
func (l *Load) siteCount() int {
	count := 0
	for _, spec := range l.w.Sites {
		count += spec.Count
	}
	return count
}

func className(class int) string { return fmt.Sprint("class", class+1) }
