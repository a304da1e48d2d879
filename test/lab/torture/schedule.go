package torture

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/load"
	"github.com/lanternway/logitx/test/lab/workload"
)

const (
	// faultTime is when the last fault of a random schedule is lifted. The load goes on for healedTime more.
	faultTime  = 14 * time.Second
	healedTime = 3 * time.Second
	// drainTime is generous: a healed cluster must make progress, but the machine may be busy.
	drainTime = time.Minute
	// maxAge is the furthest that a disk goes back.
	maxAge = 8 * time.Second
	// stall is the least delay of a sync that puts a node out of action.
	stall = time.Second

	// Random is the name of every schedule that is not a scenario.
	Random = "random"
	// scenarioEvery is how many seeds there are to each that plays a scenario.
	scenarioEvery = 4
	// deviceEvery is how many seeds there are to each random schedule whose rollback markers are on devices.
	deviceEvery = 8
)

// Schedule is all that a seed decides. The order in which processes run is still the machine's.
type Schedule struct {
	Seed uint64
	// Name is Random, or a scenario's.
	Name     string
	Workload *workload.Workload
	// KeepLogBytes and SegmentBytes are mostly small, so that seconds of load reach snapshots and the reclaiming of space.
	KeepLogBytes int
	SegmentBytes int64
	// ScrubEvery is 0 for the default, with which the scrub runs only as a node starts.
	ScrubEvery time.Duration
	// SyncDelay gives a power cut something to lose, even on a very fast disk.
	SyncDelay time.Duration
	// WithdrawAt, unless 0, is when an operator withdraws a site.
	WithdrawAt time.Duration
	// MuteAt is as in load.Options. No seed draws it, so that each seed keeps its workload.
	MuteAt time.Duration
	// Changes is as in load.Options. A schedule that has any also deletes exchanges.
	Changes []load.Change
	// MarkerOnDevice gives every node a second device for its rollback marker.
	MarkerOnDevice bool
	// Lists is mostly so low that a schedule's few sites make long lists.
	Lists cluster.ListThresholds
	// Disaster, unless it is empty, strikes once everything else has been played and judged.
	Disaster Disaster
	// Faults is the plan of a random schedule; a scenario has a script.
	Faults []cluster.Fault
	// ChallengeAt, unless 0, is when a random schedule stops to test what status says.
	ChallengeAt time.Duration
	script      func(*stage)
	misreport   func(*wire.Status)
	// labelsGrace, unless 0, replaces the constant of that name.
	labelsGrace time.Duration
}

// NewSchedule returns the schedule of a seed. Consecutive seeds go through all the scenarios, with random schedules between.
func NewSchedule(seed uint64) Schedule {
	if seed >= FirstChanging {
		return changingSchedule(seed)
	}
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	s := Schedule{Seed: seed, Name: Random, KeepLogBytes: oneOf(d, shortLogBytes, 128<<10, 0), SegmentBytes: oneOf[int64](d, 1<<20, 4<<20, 0)}
	s.SyncDelay = oneOf(d, 0, 2*time.Millisecond, 10*time.Millisecond)
	nodes, narrow := oneOf(d, 3, 3, 5), false
	every := uint64(scenarioEvery)
	if seed >= FirstZoned {
		nodes, every, s.Name = oneOf(d, 6, 6, 7, 9), scenarioEvery/2, "zones/"+Random
	}
	if seed%every == 0 {
		all := scenariosOf(seed)
		scenario := all[seed/every%uint64(len(all))]
		s.Name, s.script, nodes, narrow = scenario.name, scenario.script, scenario.nodes, scenario.narrow
		s.MarkerOnDevice = strings.Contains(scenario.name, onDevice)
	} else {
		narrow = d.IntN(4) == 0
		s.Faults = d.faults(nodes, narrow)
		s.MarkerOnDevice = seed%deviceEvery == deviceEvery-1
	}
	if s.Workload = d.workload(nodes); seed >= FirstZoned {
		s.Workload.Cluster.Zones = zoneCount
	}
	if narrow {
		s.Workload.Cluster.Link.Kbit = 60_000
		s.Workload.Exchange = workload.Exchange{Shards: 400, Classes: 14, ItemsPerShard: 500, Prefill: 8, Generation: 10 * time.Second, StalenessBound: 16}
	}
	if strings.Contains(s.Name, fullDisks) {
		outliveUploads(s.Workload)
	}
	s.WithdrawAt = oneOf(d, 0, 0, d.between(time.Second, faultTime))
	if s.script == nil && d.IntN(3) > 0 {
		s.ChallengeAt = d.momentToChallenge(s.Faults)
		s.Workload.Duration += challengeTime
	}
	if strings.Contains(s.Name, quiet) {
		s.Workload.Duration = quietAfter
		s.Workload.Events = nil
	}
	if s.script == nil {
		s.addReadErrors(nodes)
		s.addSlowNodes(nodes)
		s.addBlackHoles(nodes)
	}
	s.addScoredModels()
	s.lowerListThresholds()
	s.addDisaster()
	if strings.Contains(s.Name, byLog) {
		s.KeepLogBytes = 0
	} else if strings.Contains(s.Name, bySnapshot) {
		s.KeepLogBytes = shortLogBytes
	}
	s.Workload.Name, s.Workload.Seed = fmt.Sprint("torture-", seed), int64(seed)
	return s
}

func scenariosOf(seed uint64) []scenario {
	if seed%FirstChanging >= FirstZoned {
		return append(zoneScenarios(), zoneClaimScenarios()...)
	}
	return scenarios()
}

// Schedules returns those of the first n seeds from first on whose names match; nil if no name can.
func Schedules(first uint64, n int, name *regexp.Regexp) (found []Schedule) {
	random := NewSchedule(first%FirstChanging | 1).Name
	isRandom := name.MatchString(random) || first >= FirstChanging && name.MatchString(random+withChanges)
	if !isRandom && !slices.ContainsFunc(scenariosOf(first), func(s scenario) bool { return name.MatchString(s.name) }) {
		return nil
	}
	for seed := first; len(found) < n && (seed%FirstChanging != FirstZoned || seed == first); seed++ {
		if s := NewSchedule(seed); name.MatchString(s.Name) {
			found = append(found, s)
		}
	}
	return found
}

type dice struct{ *rand.Rand }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// workload is light, so that many can run at once, and has few shards, so that uploads meet.
func (d dice) workload(nodes int) *workload.Workload {
	// Short lives reach expiry, the receipt retention and the reclaiming of space. Long ones leave time for a lost payload to be missed.
	x := oneOf(d,
		workload.Exchange{Generation: 500 * time.Millisecond, StalenessBound: 4, Horizon: 4 * time.Second},
		workload.Exchange{Generation: time.Second, StalenessBound: 6, Horizon: 10 * time.Second},
		workload.Exchange{Generation: 2 * time.Second, StalenessBound: 16},
	)
	x.Shards, x.Prefill = oneOf(d, 8, 60, 400), 2
	x.Classes, x.ItemsPerShard = 14, oneOf(d, 10, 100, 500)
	zipf, uniform := workload.Pick{Order: workload.Zipf, Exponent: 1.1}, workload.Pick{Order: workload.Uniform}
	return &workload.Workload{
		Duration: faultTime + healedTime, Drain: drainTime, Exchange: x,
		Cluster: workload.Cluster{Nodes: nodes, Link: oneOf(d, workload.Link{}, workload.Link{}, workload.Link{RTT: 20 * time.Millisecond, Jitter: 10 * time.Millisecond})},
		Sites: []workload.Sites{
			{Name: "steady", Count: 10, Rate: 20, Pick: uniform, Resend: 0.1},
			{Name: "lagging", Count: 10, Rate: 20, Pick: zipf, Lag: [2]int{0, x.StalenessBound + 1}, Resend: 0.2, Invalid: 0.02},
			{Name: "flaky", Count: 5, Rate: 20, Pick: zipf, Lag: [2]int{0, 2}, Online: workload.Online{Up: 2 * time.Second, Down: time.Second / 2}},
		},
		Readers: []workload.Readers{{Count: 2, Rate: 25, Pick: zipf}, {Count: 2, Rate: 25, Pick: uniform}},
		Events: []workload.Event{
			{At: d.between(4*time.Second, faultTime), Do: workload.Rollback, Target: "flaky", Age: 5 * time.Second, For: time.Second / 2},
		},
	}
}

var kinds = []cluster.Kind{
	cluster.Kill, cluster.Kill, cluster.PowerCut, cluster.PowerCut, cluster.PowerCut, cluster.Wipe, cluster.Wipe, cluster.Rollback, cluster.Rollback,
	cluster.CleanReboot, cluster.CleanReboot, cluster.Pause, cluster.Pause, cluster.Isolate, cluster.Isolate, cluster.Cut, cluster.Cut,
	cluster.Slow, cluster.Hang, cluster.Skew, cluster.FailSync, cluster.FullDisk, cluster.FlipBit,
}

var dataDirs = []string{server.PayloadDir, server.LedgerDir, server.StateDir}

// faults draws a plan: from a few faults that a cluster should hardly notice, to a hail.
func (d dice) faults(nodes int, narrow bool) (plan []cluster.Fault) {
	// Leaving kinds out lets the rest meet each other more often.
	var chosen []cluster.Kind
	if narrow { // which is there to catch a node that has yet to copy its payloads
		chosen = []cluster.Kind{cluster.Wipe, cluster.Wipe, cluster.Rollback}
	}
	for range 2 + d.IntN(8) {
		chosen = append(chosen, oneOf(d, kinds...))
	}
	for range oneOf(d, 2, 4, 6, 9, 14) {
		f := d.fault(oneOf(d, chosen...), nodes)
		f.At = d.between(time.Second/2, faultTime-time.Second)
		if len(plan) > 0 && d.IntN(3) == 0 {
			// Just as another begins or ends: in an election, a start or a catching up.
			other := oneOf(d, plan...)
			f.At = min(other.At+oneOf(d, 0, other.For)+d.between(0, oneOf(d, 50*time.Millisecond, 1500*time.Millisecond)), faultTime-time.Second)
		}
		f.For = min(f.For, faultTime-f.At)
		plan = append(plan, f)
	}
	slices.SortStableFunc(plan, func(a, b cluster.Fault) int { return cmp.Compare(a.At, b.At) })
	return plan
}

// momentToChallenge is in the middle of a fault, which status may overlook, or just after its end, when status may be
// too hopeful. It comes before the first latent fault, which would rule a challenge out. The plan is in order of time.
func (d dice) momentToChallenge(plan []cluster.Fault) time.Duration {
	const moment = 20 * time.Millisecond
	latest := faultTime - moment
	if first := slices.IndexFunc(plan, latent); first >= 0 {
		latest = plan[first].At - moment
		plan = plan[:first+1]
	}
	f := oneOf(d, plan...)
	return min(f.At+oneOf(d, f.For/2, f.For/2, f.For+moment), latest)
}

func (d dice) fault(kind cluster.Kind, nodes int) cluster.Fault {
	node := func() string { return strconv.Itoa(1 + d.IntN(nodes)) }
	f := cluster.Fault{
		Do: kind, Target: oneOf(d, cluster.Leader, cluster.Leader, node(), node(), node(), cluster.Minority, cluster.All),
		For: d.between(20*time.Millisecond, oneOf(d, time.Second/2, 2*time.Second, 4*time.Second, 8*time.Second)),
	}
	if f.Target == cluster.All {
		f.For = min(f.For, 3*time.Second)
	}
	switch kind {
	case cluster.Kill:
		f.Reboot = d.IntN(4) == 0
	case cluster.PowerCut:
		f.Total = d.IntN(3) == 0
	case cluster.Wipe, cluster.Rollback, cluster.FlipBit:
		if f.Target == cluster.All {
			f.Target = cluster.Minority
		}
		f.Reboot = kind != cluster.FlipBit && d.IntN(2) == 0
		if kind == cluster.FlipBit {
			f.In = oneOf(d, dataDirs...)
		}
		if kind == cluster.Rollback {
			f.Age = d.between(50*time.Millisecond, oneOf(d, time.Second, maxAge))
		}
	case cluster.Cut:
		f.Peer = oneOf(d, cluster.All, node(), node())
	case cluster.Slow:
		f.By = oneOf(d, 5*time.Millisecond, 50*time.Millisecond, 3*stall)
	case cluster.Skew:
		f.By = oneOf(d, time.Second, time.Minute, time.Hour) * oneOf[time.Duration](d, -1, 1)
	}
	return f
}
