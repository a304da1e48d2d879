// Package check judges a clients' record against the four promises.
//
// It works from the record and the documents alone, and shares no rule code with the server. It raises
// a violation only where no correct cluster could have given the recorded answers: a call takes effect at
// some moment after it was sent, and an upload with no answer may count at any later time, or never.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// Result is the verdict on a record.
type Result struct {
	// Violations holds the first few of each rule; Broken counts them all, by rule.
	Violations []Violation    `json:"violations"`
	Broken     map[string]int `json:"broken,omitempty"`
	// VersionsChecked counts the distinct versions whose labels were recomputed from what was sent.
	VersionsChecked int `json:"versions_checked"`
	// VersionsUnchecked counts those whose labels were read, but whose inputs the record cannot show.
	VersionsUnchecked int `json:"versions_unchecked"`
	// CalibrationsChecked counts the receipts whose calibration was fitted again from what was sent.
	CalibrationsChecked int `json:"calibrations_checked"`
	// Receipts counts the distinct uploads that got one.
	Receipts int `json:"receipts"`
	// Missed lists the valid uploads that were sent, and got neither a receipt nor a justified final refusal.
	Missed []history.Upload `json:"-"`
	// LongestHang is the longest of the waits that break the rule cut-off-does-not-hang.
	LongestHang time.Duration `json:"-"`
}

// Check judges a record, on every core. It reorders the record's events.
func Check(r *history.Record) Result {
	result, _ := Until(context.Background(), r) // it fails only with its context
	return result
}

// Until is Check, but gives up with no verdict once ctx ends.
func Until(ctx context.Context, r *history.Record) (Result, error) {
	var total findings
	run, err := newRun(r)
	if err != nil {
		total.violate(ruleRecord, "%v", err)
		return total.Result, nil
	}
	run.interrupted = ctx.Err
	total.Violations = []Violation{}
	for _, g := range r.Garbled {
		total.violate(ruleGarbled, "node %d at %.3fs: %s", g.Node, g.At.Seconds(), g.What)
	}
	run.gatherChanges(&total)
	run.checkGenerations(&total)
	run.gatherScores(&total)

	// The hottest shard takes longest, so it starts first.
	order := make([]int, len(r.Shards))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(len(r.Shards[b].Attempts), len(r.Shards[a].Attempts)) })
	found := make([]findings, len(r.Shards))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, i := range order {
		workers.Go(func() error {
			if ctx.Err() == nil {
				found[i] = run.checkShard(uint32(i))
			}
			return context.Cause(ctx)
		})
	}
	if err := workers.Wait(); err != nil {
		return Result{}, err
	}
	run.checkQuotas(found, &total)
	for i := range found {
		total.add(&found[i])
	}
	return total.Result, nil
}

// run is what holds for all shards of a record. It does not change once the shards are being checked.
type run struct {
	*history.Record
	shape                                      wire.Shape
	changes                                    []change
	positivesCap                               byte // as a code
	period, receiptRetention, payloadRetention duration
	clock                                      *generations
	outages                                    *outages
	roster                                     *roster
	scores                                     *scores
	// withdrawals holds each site's withdrawals.
	withdrawals map[uint32][]history.Call
	// mutes holds each site's mutes.
	mutes map[uint32][]history.Mute
	// hadLevel says, for levels 0 and 1, whether the rule of a version that was read shows it.
	hadLevel [2]bool
	// majorityLosses holds the times in which more than a minority of the disks was lost.
	majorityLosses []span
	// metQuota is true if any upload was refused as over_quota.
	metQuota bool
	// interrupted gives an error once no verdict is wanted any more.
	interrupted func() error
}

func newRun(r *history.Record) (*run, error) {
	x := r.Exchange
	if x.StalenessBound == nil || x.HalfLife == nil || x.GenerationPeriod <= 0 || x.ReceiptRetention <= 0 {
		return nil, errors.New("the record's exchange lacks its staleness bound, half-life, period or horizon")
	}
	c := &run{
		Record: r, shape: r.Shape(), positivesCap: wire.MaxPositivesCode, outages: newOutages(r), roster: newRoster(r),
		withdrawals: map[uint32][]history.Call{}, metQuota: hasQuotaRefusals(r), majorityLosses: majorityLosses(r),
	}
	c.period = c.durationOf(x.GenerationPeriod, func(ch *history.Change) wire.Duration { return ch.GenerationPeriod })
	c.receiptRetention = c.durationOf(x.ReceiptRetention, func(ch *history.Change) wire.Duration { return ch.ReceiptRetention })
	c.payloadRetention = c.durationOf(min(x.PayloadRetention, x.ReceiptRetention), func(ch *history.Change) wire.Duration { return ch.PayloadRetention })
	c.clock = newGenerations(r, c.period.shortest)
	for x.PositivesCap != 0 && wire.Positives(c.positivesCap) > x.PositivesCap {
		c.positivesCap--
	}
	c.mutes = map[uint32][]history.Mute{}
	for _, m := range r.Mutes {
		c.mutes[m.Site] = append(c.mutes[m.Site], m)
	}
	for i := range r.Shards {
		for _, read := range r.Shards[i].Reads {
			if read.Number != 0 {
				c.hadLevel[min(read.Rule, 1)] = true
			}
		}
	}
	for _, w := range r.Withdrawals {
		c.withdrawals[w.Site] = append(c.withdrawals[w.Site], w.Call)
	}
	return c, nil
}

// mayBeWithdrawn says whether anyone had asked to withdraw the site by t.
func (c *run) mayBeWithdrawn(site uint32, t time.Duration) bool {
	return slices.ContainsFunc(c.withdrawals[site], func(w history.Call) bool { return w.Sent <= t+c.Slack })
}

// wasWithdrawn says whether the site's withdrawal had been confirmed by t.
func (c *run) wasWithdrawn(site uint32, t time.Duration) bool {
	return slices.ContainsFunc(c.withdrawals[site], func(w history.Call) bool { return w.Outcome == history.OK && w.Done+c.Slack < t })
}

// shard is the checking of one shard. Only the rules on generations and on quotas span two.
type shard struct {
	*run
	findings
	*history.Shard
	number uint32

	uploads  []upload  // by site, then revision
	receipts []*upload // those known to have counted, by version
	entries  []*upload // for each of Entries; nil where no upload accounts for it
	versions []version // those read, by number
	// newest is the highest version number that had been seen at each moment.
	newest *timeline
	// current is the latest moment at which each version is known not to have been succeeded.
	current staircase[uint64, time.Duration]
	// unresolved counts the uploads that may have counted without anybody seeing it.
	unresolved int
	// lostIn has, for each receipt that was rightly declared lost, the first version without it.
	lostIn map[*upload]uint64

	// halfLife is that of the version whose labels are being checked.
	halfLife uint64

	// Scratch space.
	content []byte
	indexes []uint32
}

func (c *run) checkShard(number uint32) findings {
	s := &shard{run: c, Shard: &c.Shards[number], number: number}
	s.findings.prefix = fmt.Sprintf("shard %d: ", number)
	s.gatherUploads()
	s.gatherReceipts()
	s.checkLines()
	s.checkCalibrationsKept()
	s.gatherVersions()
	s.gatherLosses()
	s.checkLists()
	s.checkNumbering()
	s.checkRealTime()
	s.checkAcceptance()
	s.checkReceiptStatuses()
	s.checkAnswers()
	s.gatherCosts()
	s.checkOutages()
	return s.findings
}
