// Package torture plays seeded schedules of faults on real clusters under load. Each is checked like any
// workload, and once it is healed the cluster must become whole and make progress, unaided.
package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/host"
	"github.com/lanternway/logitx/test/lab/load"
)

// Options adjust how schedules are played.
type Options struct {
	// KeepDir gets a directory for each failure: the schedule, the clients' record and the nodes' logs.
	KeepDir string
	// MaxGap is the longest that a site may wait for a receipt while a majority should be healthy; 0 for no limit.
	MaxGap time.Duration
	// WithheldLists is as in load.Options. A run that is timed leaves it off, to keep the load with which its seed was found.
	WithheldLists bool
	// Configure may change the cluster's options.
	Configure func(*cluster.Options)
}

// Outcome is how one schedule went. It passed if there are no violations.
type Outcome struct {
	Seed                uint64       `json:"seed"`
	Name                string       `json:"name"`
	Nodes               int          `json:"nodes"`
	Faults              int          `json:"faults"`
	Counted             int          `json:"counted"`
	VersionsChecked     int          `json:"versions_checked"`
	CalibrationsChecked int          `json:"calibrations_checked"`
	LongestGapS         bench.Figure `json:"longest_gap_s"`
	// LongestGapSite waited for LongestGapS, from LongestGapAtS into the load.
	LongestGapSite string       `json:"longest_gap_site,omitempty"`
	LongestGapAtS  bench.Figure `json:"longest_gap_at_s"`
	// LongestHangS is the longest wait at a node that was cut off, among those that broke the limit.
	LongestHangS bench.Figure `json:"longest_hang_s"`
	// Challenges counts the claims of status that were put to the test, and those of them made beside other faults.
	Challenges           int `json:"challenges"`
	ChallengesAmidFaults int `json:"challenges_amid_faults"`
	// SlowestChallengeS is the longest that the cluster then took to give all receipts and labels.
	SlowestChallengeS bench.Figure `json:"slowest_challenge_s"`
	// Snapshots counts the times that a node caught up by a snapshot.
	Snapshots int `json:"snapshots"`
	// Disaster is the one that was played at the end, if any.
	Disaster Disaster `json:"disaster,omitempty"`
	// HeldUpS is the longest that this process was kept from running, and SlowestSyncS the longest that the host's disk
	// took over a small sync. They excuse nothing, but explain a long wait.
	HeldUpS      bench.Figure      `json:"held_up_s"`
	SlowestSyncS bench.Figure      `json:"slowest_sync_s"`
	ElapsedS     bench.Figure      `json:"elapsed_s"`
	Violations   []check.Violation `json:"violations"`
	// Kept is the directory of a failure.
	Kept string `json:"kept,omitempty"`
}

func (o *Outcome) violate(promise, rule, format string, args ...any) {
	o.Violations = append(o.Violations, check.Violation{Promise: promise, Rule: rule, Evidence: fmt.Sprintf(format, args...)})
}

// takeVerdict adds the figures of a run, and what its record shows.
func (o *Outcome) takeVerdict(r *bench.Result) {
	o.Counted = r.Counted
	o.VersionsChecked = r.VersionsChecked
	o.CalibrationsChecked = r.CalibrationsChecked
	o.LongestGapS, o.LongestGapSite, o.LongestGapAtS = r.LongestGapS, r.LongestGapSite, r.LongestGapAtS
	o.LongestHangS = bench.Figure(r.LongestHang.Seconds())
	o.Violations = append(o.Violations, r.Violations...)
}

// requirePayloads waits until a node of the healed cluster is healthy, with no payload missing or lost.
func (o *Outcome) requirePayloads(ctx context.Context, c *cluster.Cluster, node int) {
	ctx, cancel := context.WithTimeout(ctx, drainTime/2)
	defer cancel()
	if err := c.WaitNode(ctx, node, whole); err != nil {
		o.violate("P1", "payloads-kept", "node %d does not get all its payloads: %v", node, err)
	}
}

// limitGap applies Options.MaxGap.
func (o *Outcome) limitGap(limit time.Duration) {
	if limit > 0 && float64(o.LongestGapS) > limit.Seconds() {
		o.violate("P4", "gap", "from %.2fs into the load, %s waited %.2fs for a receipt while a majority should have been sound", o.LongestGapAtS, o.LongestGapSite, o.LongestGapS)
	}
}

// Play plays one schedule. An error means that ctx ended, or that TMPDIR or KeepDir cannot be written.
// A program that calls it must begin with cluster.RunIfNode.
func Play(ctx context.Context, schedule Schedule, options Options) (Outcome, error) {
	began := time.Now()
	p := &play{Schedule: schedule, Options: options, outcome: Outcome{
		Seed: schedule.Seed, Name: schedule.Name, Nodes: schedule.Workload.Cluster.Nodes, Violations: []check.Violation{},
	}}
	watch, err := host.Start()
	if err != nil {
		return p.outcome, err
	}
	defer watch.Stop()
	var keepErr error
	_, err = bench.Run(ctx, schedule.Workload, bench.Options{
		Load: load.Options{
			Exchange: loadExchange, WithdrawAt: schedule.WithdrawAt, MuteAt: schedule.MuteAt, Changes: schedule.Changes,
			WithheldLists: options.WithheldLists,
		},
		Configure: p.configure, Faults: p.faults,
		Finally: func(c *cluster.Cluster, result *bench.Result) {
			if result != nil {
				p.judge(ctx, c, result)
			}
			// No fault of a schedule may make replicas differ, and no fault may make them seem to.
			for _, line := range c.Mismatches() {
				p.outcome.violate("P2", "replicas-agree", "%s", line)
			}
			if p.Disaster != "" && result != nil && len(p.outcome.Violations) == 0 {
				p.judgeDisaster(c)
			}
			p.outcome.limitGap(p.MaxGap) // last, so that a late receipt keeps no other check from being made
			if ctx.Err() == nil && (result == nil || len(p.outcome.Violations) > 0) {
				keepErr = p.keep(c, result)
			}
		},
	})
	if err != nil {
		p.outcome.violate("record", "incomplete", "%v", err)
	}
	delays := watch.Between(began, time.Now())
	p.outcome.HeldUpS = bench.Figure(delays.Pause.Seconds())
	p.outcome.SlowestSyncS = bench.Figure(delays.Sync.Seconds())
	p.outcome.ElapsedS = bench.Figure(time.Since(began).Seconds())
	return p.outcome, errors.Join(ctx.Err(), keepErr)
}

type play struct {
	Schedule
	Options
	stage   stage
	healed  time.Time
	outcome Outcome
}

func (p *play) configure(o *cluster.Options) {
	o.AllFaults, o.Plan = true, []cluster.Fault{{Do: cluster.Rollback, Age: maxAge}}
	o.KeepLogBytes, o.SegmentBytes = p.KeepLogBytes, p.SegmentBytes
	o.ScrubEvery = p.ScrubEvery
	o.Lists = p.Lists
	o.MarkerOnDevice = p.MarkerOnDevice
	if p.Configure != nil {
		p.Configure(o)
	}
}

func (p *play) faults(ctx context.Context, c *cluster.Cluster, start time.Time) ([]cluster.Span, error) {
	s := &p.stage
	s.ctx, s.cluster, s.start, s.nodes = ctx, c, start, p.Workload.Cluster.Nodes
	s.zones = p.Workload.Cluster.Zones
	s.random, s.damaged = rand.New(rand.NewPCG(p.Seed, 1)), map[int]int{}
	for node := range s.nodes {
		s.members = append(s.members, node+1)
	}
	s.inForce = map[*cluster.Active]bool{}
	s.clock.start = start
	s.misreport = p.misreport
	s.labelsGrace = cmp.Or(p.labelsGrace, labelsGrace)
	s.canary.loadShards = p.Workload.Exchange.Shards
	if err := s.canary.enrol(ctx, c.Admin()); err != nil {
		return nil, err
	}
	quicken := s.begin(cluster.Fault{Do: cluster.Slow, Target: cluster.All, By: p.SyncDelay})
	if len(p.Changes) > 0 {
		stopDeleting := keepDeleting(ctx, c.Admin())
		defer func() {
			if err := stopDeleting(); err != nil {
				p.outcome.violate("P2", "deletion", "%v", err)
			}
		}()
	}
	if len(p.Changes) > 0 && p.Seed >= FirstGrowing {
		stopGrowing := keepDoing(ctx, c.Admin(), growingPause, newGrowth(p.Seed).step)
		defer func() {
			if err := stopGrowing(); err != nil {
				p.outcome.violate("P2", "growth", "%v", err)
			}
		}()
	}
	if p.script != nil {
		p.script(s)
	} else {
		s.play(p.Faults, p.ChallengeAt)
	}
	quicken()
	p.healed = time.Now()
	slices.SortFunc(s.spans, func(a, b cluster.Span) int { return a.Began.Compare(b.Began) })
	for i := range s.spans {
		if f := &s.spans[i].Fault; f.Do == cluster.Slow && f.By >= stall {
			f.Do = "stall" // unlike one that is only slow, such a node is no part of a healthy majority
		}
	}
	return s.spans, s.err
}

// judge adds what only a torture run requires to the verdict on the record.
func (p *play) judge(ctx context.Context, c *cluster.Cluster, result *bench.Result) {
	o := &p.outcome
	o.takeVerdict(result)
	o.Faults = len(p.stage.spans) - 1 // the first span is the SyncDelay
	o.Challenges = p.stage.challenges
	o.ChallengesAmidFaults = p.stage.challengesAmidFaults
	o.SlowestChallengeS = bench.Figure(p.stage.slowestChallenge.Seconds())
	for _, evidence := range p.stage.disproved {
		o.violate("status", "survives", "%s", evidence)
	}
	o.Snapshots = c.SnapshotsRestored()
	if strings.Contains(p.Name, bySnapshot) && o.Snapshots == 0 || strings.Contains(p.Name, byLog) && o.Snapshots > 0 {
		o.violate("record", "incomplete", "with %d snapshots, the scenario did not test what it is for", o.Snapshots)
	}
	// Whatever else has gone wrong, no payload may be missing or lost in the end.
	for _, node := range p.stage.members {
		o.requirePayloads(ctx, c, node)
	}
	// A challenge can make a schedule outlast its load, so the healed cluster is asked for receipts in any case.
	p.stage.ctx = ctx
	p.stage.expect("the healed cluster goes on", func(ctx context.Context) error { return p.stage.canary.goesOn(ctx, c.Admin()) })
	for _, what := range p.stage.broken {
		o.violate("P4", "resumes", "%s", what)
	}
	if result.Missed > 0 {
		o.violate("P4", "resumes", "%d uploads got neither a receipt nor a justified refusal", result.Missed)
	}
	// A scenario waits for what it needs, so on a slow machine it can outlast the load.
	if p.healed.Before(p.stage.start.Add(p.Workload.Duration-healedTime/2)) && !issuedAfter(result.Record, p.healed.Sub(result.Record.Start)) {
		o.violate("P4", "resumes", "no receipt was issued after the last fault was lifted")
	}
}

// issuedAfter says whether an upload that was first sent after t got a receipt.
func issuedAfter(r *history.Record, t time.Duration) bool {
	return slices.ContainsFunc(r.Shards, func(s history.Shard) bool {
		earlier := map[history.Upload]bool{}
		for _, a := range s.Attempts {
			earlier[a.Upload] = earlier[a.Upload] || a.Sent <= t
		}
		return slices.ContainsFunc(s.Attempts, func(a history.Attempt) bool { return a.Outcome == history.OK && !earlier[a.Upload] })
	})
}

func (p *play) keep(c *cluster.Cluster, result *bench.Result) error {
	if err := os.MkdirAll(p.KeepDir, 0o755); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(p.KeepDir, fmt.Sprintf("seed-%d-", p.Seed))
	if err != nil {
		return err
	}
	p.outcome.Kept = dir
	err = c.SaveLogs(dir)
	var report strings.Builder
	fmt.Fprintf(&report, "seed %d, %s; log kept %d B, segments %d B (0: the default)\n%+v\n%+v\n",
		p.Seed, p.Name, p.KeepLogBytes, p.SegmentBytes, p.Workload.Cluster, p.Workload.Exchange)
	if p.ScrubEvery != 0 {
		fmt.Fprintln(&report, "the scrub runs every", p.ScrubEvery)
	}
	fmt.Fprintf(&report, "long lists: %+v (0: the default); disaster: %q\n", p.Lists, p.Disaster)
	if p.MarkerOnDevice {
		fmt.Fprintln(&report, "the rollback markers are on devices")
	}
	if result != nil {
		err = errors.Join(err, history.Save(filepath.Join(dir, "record.zst"), result.Record))
		p.describeFaults(&report, result.Record.Start)
	}
	for _, v := range p.outcome.Violations {
		fmt.Fprintln(&report, v)
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "report.txt"), []byte(report.String()), 0o644))
}

// describeFaults gives the faults on the record's clock and on that of the nodes' logs.
func (p *play) describeFaults(w *strings.Builder, origin time.Time) {
	const clock = "15:04:05.000"
	at := func(t time.Time) string { return fmt.Sprintf("%6.3fs (%s)", t.Sub(origin).Seconds(), t.Format(clock)) }
	fmt.Fprintf(w, "%s the load starts\n", at(p.stage.start))
	for _, s := range p.stage.spans {
		f := s.Fault
		fmt.Fprintf(w, "%s to %s %s %v", at(s.Began), at(s.Ended), f.Do, s.Nodes)
		for _, detail := range []struct {
			has  bool
			text string
		}{{f.Peer != "", "from " + f.Peer}, {f.In != "", "in " + f.In}, {f.Percent != 0, fmt.Sprintf("of %d%%", f.Percent)}, {f.By != 0, "by " + f.By.String()}, {f.Age != 0, "age " + f.Age.String()}, {f.Reboot, "with a reboot"}} {
			if detail.has {
				fmt.Fprint(w, " ", detail.text)
			}
		}
		fmt.Fprintln(w)
	}
	for _, f := range p.stage.skipped {
		fmt.Fprintf(w, "left out, to spare a majority's data: %s of %s at %v\n", f.Do, f.Target, f.At)
	}
}
