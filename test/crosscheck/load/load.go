// Package load plays sites, readers and an operator against a running cluster, and records every answer.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// Options size a run.
type Options struct {
	Seed                          uint64
	Rate                          int // new uploads a second, before retries
	Sites, Shards, Classes, Items int
	Period, PayloadRetention      time.Duration
	Compressible, Twins           bool
	Backups                       string // a directory, if any are to be taken
}

// A Load has three exchanges of its own on the cluster.
type Load struct {
	Record  *record.Record
	options Options
	admin   *api.Client
	founder *api.Client // the first administrator, from whose token the others are derived
	sites   [3][]*api.Client
	readers [3]*api.Client
	clocks  [3]atomic.Int64 // the generations, as last heard
	kept    [3][]int        // in a sequel, each shard's last version of the first incarnation
	doubted [3][]int        // and how many after that an override has numbered apart
	listed  [3]*listed      // what the present incarnation's lists have shown
	work    sync.WaitGroup
}

const week = 7 * 86400

// ampleQuotaBytes is a quota that the load never meets. The probes try the quota itself.
const ampleQuotaBytes = 1 << 40

// New creates the exchanges and enrols their sites.
func New(ctx context.Context, admin *api.Client, o Options) (*Load, error) {
	name, nodes := fmt.Sprintf("cross-%x", rand.Uint32()), len(admin.Addresses)
	l := &Load{options: o, admin: admin, founder: admin, Record: &record.Record{Nodes: nodes, Exchanges: []record.Exchange{
		record.Busy: {Name: name, Classes: o.Classes, Items: o.Items, Shards: o.Shards, Sites: o.Sites,
			Hospitals: []int{20, 6, 20, 1}[o.Seed%4], ValidationItems: 120, Compressible: o.Compressible, Twins: o.Twins,
			Bound: 4, HalfLife: []int{3, 1, 0}[o.Seed%3], PeriodS: o.Period.Seconds(), PayloadRetentionS: o.PayloadRetention.Seconds(), ReceiptRetentionS: week},
		record.Pulse: {Name: name + "-pulse", Classes: 2, Items: 8, Shards: 12, Sites: nodes * pulseSites, Twins: o.Twins,
			Bound: 4, PeriodS: 86400, PayloadRetentionS: 5, ReceiptRetentionS: week},
		record.Brief: {Name: name + "-brief", Classes: 3, Items: 40, Shards: 6, Sites: 6 * briefSites,
			ValidationItems: 60, Bound: 2, HalfLife: 1, PeriodS: 1, PayloadRetentionS: 3, ReceiptRetentionS: 20},
	}}}
	for i := range l.Record.Exchanges {
		l.Record.Exchanges[i].QuotaBytes = ampleQuotaBytes
		x := l.Record.Exchanges[i]
		if err := admin.Insist(ctx, 0, func(node int) error { return l.create(node, x) }); err != nil {
			return nil, fmt.Errorf("creating %s: %w", x.Name, err)
		}
		// Sites that name their exchange and show no proofs leave a new incarnation at the generation of its backup.
		var described struct{ Identity string }
		if err := admin.Insist(ctx, 0, func(node int) error { return admin.JSON(node, "GET", api.Path(x.Name, ""), nil, &described) }); err != nil {
			return nil, fmt.Errorf("asking about %s: %w", x.Name, err)
		}
		l.clocks[i].Store(1)
		l.listed[i] = newListed(x.Shards)
		l.readers[i] = admin.As(admin.TokenOf(x.Name, "reader"))
		for site := range x.Sites {
			token := admin.TokenOf(x.Name, record.SiteName(site))
			if i == record.Brief {
				l.sites[i] = append(l.sites[i], l.readers[i].Sharing(token))
			} else {
				l.sites[i] = append(l.sites[i], admin.As(token))
			}
			if described.Identity != "" {
				l.sites[i][site].For = "id=" + described.Identity
			}
		}
	}
	return l, nil
}

func (l *Load) create(node int, x record.Exchange) error {
	var classes []string
	for c := range x.Classes {
		classes = append(classes, fmt.Sprint("class-", c))
	}
	var sites []api.Object
	for site := range x.Sites {
		kind := "clinic"
		if x.IsHospital(site) {
			kind = "hospital"
		}
		sites = append(sites, api.Object{"name": record.SiteName(site), "kind": kind, "region": fmt.Sprint("region-", record.Region(site))})
	}
	err := l.admin.JSON(node, "POST", "/v1/exchanges", api.Object{
		"name": x.Name, "classes": classes, "shards": x.Shards, "items_per_shard": x.Items,
		"staleness_bound": x.Bound, "half_life": x.HalfLife, "positives_cap": 1 << (record.ExchangeCap - 1),
		"generation_period": fmt.Sprint(x.PeriodS, "s"), "window": fmt.Sprint(x.PayloadRetentionS, "s"), "horizon": fmt.Sprint(x.ReceiptRetentionS, "s"),
		"site_quota_bytes": x.QuotaBytes, "validation_labels": x.ValidationLabels(),
	}, nil)
	if err == nil {
		err = errors.Join(l.admin.EnrolAs(node, x.Name, "site", sites), l.admin.Enrol(node, x.Name, "reader", "reader"))
	}
	for site := range sites {
		if code := record.OwnCap(site); err == nil && code != 0 {
			err = l.admin.JSON(node, "PATCH", api.Path(x.Name, "/sites/%s", record.SiteName(site)), api.Object{"positives_cap": 1 << (code - 1)}, nil)
		}
	}
	return err
}

// Run applies the load until ctx ends, and then waits for the requests in flight.
func (l *Load) Run(ctx context.Context) {
	l.Record.Begin = record.Now()
	for site := range l.options.Sites {
		l.work.Go(func() { l.playSite(ctx, site) })
	}
	for node := range l.Record.Nodes {
		l.work.Go(func() { l.playPulse(ctx, node) })
		l.work.Go(func() { l.playClock(ctx, record.Busy, node, 40*time.Millisecond) })
		l.work.Go(func() { l.playClock(ctx, record.Brief, node, 200*time.Millisecond) })
		l.work.Go(func() { l.playStatus(ctx, node) })
		l.work.Go(func() { l.playLateReader(ctx, node) })
		l.work.Go(func() { l.playCalibrations(ctx, node) })
		for reader := range 4 {
			l.work.Go(func() { l.playReader(ctx, node, reader) })
		}
	}
	for shard := range l.Record.Exchanges[record.Brief].Shards {
		l.work.Go(func() { l.playBrief(ctx, shard) })
	}
	l.work.Go(func() { l.playSlowExports(ctx) })
	l.work.Go(func() { l.playWithdrawals(ctx) })
	l.work.Go(func() { l.playTokens(ctx) })
	if l.options.Backups != "" {
		l.work.Go(func() { l.playBackups(ctx, record.Quick, 0) })
		l.work.Go(func() { l.playBackups(ctx, record.Slow, l.options.PayloadRetention+5*time.Second) })
	}
	<-ctx.Done()
	l.Record.End = record.Now()
	l.work.Wait()
}

func (l *Load) random(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(l.options.Seed, uint64(stream)))
}

// finish records an operation with the outcome err, and passes that on.
func (l *Load) finish(op *record.Op, err error) error {
	refusal, refused := errors.AsType[*api.Refusal](err)
	switch {
	case refused:
		op.Reason, op.Status, op.Final, op.Detail = refusal.Reason, refusal.Status, refusal.Final, refusal.Detail
	case errors.Is(err, api.ErrNotModified):
		op.Reason = record.NotModified
	case errors.Is(err, api.ErrGarbled):
		op.Reason, op.Detail = record.Garbled, err.Error()
	case err != nil:
		op.Reason, op.Detail, op.Unreached = record.Silent, err.Error(), errors.Is(err, syscall.ECONNREFUSED)
	}
	l.Record.Add(op)
	return err
}

// rest waits, and says whether to go on.
func rest(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
