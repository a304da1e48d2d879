package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// A Disaster is more than a cluster survives by itself. It ends with an override, and the steps that docs/troubleshooting.md gives.
//
// An override begins a new incarnation and may give receipts up, which the rules for the clients' record do not allow. So a
// disaster strikes the healed cluster after that record has been judged, and is held to what the override's plan says.
// Onlookers judge what clients are told across it.
type Disaster string

const (
	// LostMajority takes the ledgers, the disks or the machines of a majority.
	LostMajority Disaster = "lost majority"
	// Divergence makes one node or zone wrong while as many others are dead as the cluster can bear, so that no majority agrees.
	Divergence Disaster = "divergence"
)

const (
	// disasterStream and recoveryStream are the streams of a seed's random numbers from which its disaster is drawn and played.
	disasterStream = 20
	recoveryStream = 22
	// uploadsBeforeDisaster fall on every node of a zone.
	uploadsBeforeDisaster = 48
)

// addDisaster gives half of the random schedules one. It leaves out those that flip a bit, since a plan cannot count
// damage that nothing has read.
func (s *Schedule) addDisaster() {
	d := dice{rand.New(rand.NewPCG(s.Seed, disasterStream))}
	if s.script == nil && !slices.ContainsFunc(s.Faults, func(f cluster.Fault) bool { return f.Do == cluster.FlipBit }) {
		s.Disaster = oneOf(d, "", "", LostMajority, Divergence)
	}
}

// A recovery is a disaster under way.
type recovery struct {
	*stage
	d     dice
	admin *client.Client
	// trusted are the nodes among which the operator chooses. Their ledgers are right, if perhaps not the newest.
	trusted []int
	// returnLater starts the nodes that are down during the override, and will come back.
	returnLater []func()
	// gone are the machines that never come back.
	gone []int
}

// judgeDisaster plays the schedule's disaster, and adds what it finds to the outcome.
func (p *play) judgeDisaster(c *cluster.Cluster) {
	s, o := &p.stage, &p.outcome
	o.Disaster = p.Disaster
	lost, mistold := s.playDisaster(p.Seed, p.Disaster)
	if lost != nil {
		o.violate("override", "plan-is-true", "%v", lost)
	}
	if mistold != nil {
		o.violate("override", "numbers-rise", "%v", mistold)
	}
	for _, what := range s.broken {
		o.violate("override", "recovers", "%s", what)
	}
	for _, evidence := range s.disproved {
		o.violate("status", "survives", "%s", evidence)
	}
	for _, line := range c.Panics() {
		o.violate("P4", "node panicked", "%s", line)
	}
	for _, crash := range c.Crashes() {
		o.violate("P4", "node stopped", "node %d stopped by itself: %s", crash.Node, crash.Detail)
	}
	if p.Disaster != Divergence {
		for _, line := range c.Mismatches() {
			o.violate("P2", "replicas-agree", "%s", line)
		}
	}
	if s.err != nil {
		o.violate("record", "incomplete", "%v", s.err)
	}
	o.Challenges = s.challenges
}

// playDisaster plays one on a cluster in which every node is whole. It adds to s.broken whatever does not come about,
// and returns the evidence if more was lost than the plan said, or if a client was told a wrong version.
func (s *stage) playDisaster(seed uint64, disaster Disaster) (lost, mistold error) {
	admin, err := s.cluster.Operator()
	if err != nil {
		s.fail(err)
		return nil, nil
	}
	defer admin.Close()
	r := &recovery{stage: s, d: dice{rand.New(rand.NewPCG(seed, recoveryStream))}, admin: admin}
	uploads := new(keepsakes)
	s.fail(uploads.enrol(s.ctx, admin))
	r.step("uploads get receipts before the disaster", func(ctx context.Context) error { return uploads.addKept(ctx, uploadsBeforeDisaster) })
	r.step("the cluster is healthy before the disaster", r.awaitStatus(func(status wire.Status) bool {
		return status.Healthy && !slices.ContainsFunc(status.Nodes, func(n wire.NodeStatus) bool { return !whole(n) })
	}))
	if r.failed() {
		return nil, nil
	}

	watchers := new(onlookers)
	s.fail(watchers.enrol(s.ctx, admin))
	if r.failed() {
		return nil, nil
	}
	stopWatching := watchers.watch(s.ctx)
	r.step("onlookers get a receipt before the disaster", watchers.awaitReceipt)
	stopUploading := uploads.keepUploading(s.ctx)
	pace.Sleep(s.ctx, r.d.between(100*time.Millisecond, time.Second))
	if disaster == Divergence {
		r.diverge()
	} else {
		r.loseMajority()
	}
	plan := r.override()
	overridden := time.Now()
	stopUploading()
	awaitOpening := r.openWhenItServes()
	r.bringBack()
	r.step("the cluster is opened", awaitOpening)
	r.step("onlookers get a receipt after the override", watchers.awaitReceipt)
	stopWatching()
	mistold = judgeSightings(watchers.sightings, overridden)
	r.step("uploads get receipts after the override", func(ctx context.Context) error { return uploads.addKept(ctx, uploadsBeforeDisaster) })
	r.step("the recovered cluster goes on", func(ctx context.Context) error { return s.canary.goesOn(ctx, s.cluster.Admin()) })
	if r.failed() {
		return nil, mistold
	}
	return r.checkLosses(plan, uploads), mistold
}

func (r *recovery) failed() bool { return r.broken != nil || r.disproved != nil || r.err != nil }

// step is expect, but does nothing once the recovery has failed.
func (r *recovery) step(what string, wait func(context.Context) error) {
	if !r.failed() {
		r.expect(what, wait)
	}
}

// loseMajority leaves a minority of the nodes, or zones, as it is. One of those has a copy of every upload from before.
func (r *recovery) loseMajority() {
	order := r.d.Perm(r.units())
	spared := 1 + r.d.IntN(r.units()/2)
	r.trusted = r.in(order[:spared]...)
	// Cutting off those that are spared leaves the others with later entries, and with payloads that only they have.
	heal := func() {}
	if r.d.IntN(3) == 0 {
		heal = r.begin(cluster.Fault{Do: cluster.Isolate}, r.trusted...)
		pace.Sleep(r.ctx, 2*time.Second)
	}
	restart := r.begin(cluster.Fault{Do: oneOf(r.d, cluster.Kill, cluster.PowerCut)}, r.in(order[spared:]...)...)
	for _, unit := range order[spared:] {
		r.dealFate(r.in(unit))
	}
	heal()
	restart()
}

// dealFate decides what is left of some nodes that are down, and when they return. None that keeps its ledger returns
// before the override, since the cluster might then resume by itself.
func (r *recovery) dealFate(nodes []int) {
	wipe := cluster.Fault{Do: cluster.Wipe, Reboot: true}
	switch oneOf(r.d, "empty", "only payloads", "empty and late", "intact and late", "gone") {
	case "empty":
		r.begin(wipe, nodes...)()
	case "only payloads":
		r.setLedgerAside(nodes...)
	case "intact and late":
		r.returnLater = append(r.returnLater, r.begin(cluster.Fault{Do: cluster.Kill}, nodes...))
	case "gone":
		if r.zones == 0 { // a zone cannot be left without a machine
			r.begin(wipe, nodes...)
			r.gone = append(r.gone, nodes...)
			break
		}
		fallthrough
	default:
		r.returnLater = append(r.returnLater, r.begin(wipe, nodes...))
	}
}

// diverge returns once the nodes have found that they differ. In a zone that is right, the nodes without a vote may
// lose their disks too. The nodes that are wrong then have the last copies of those shards that the plan can count.
func (r *recovery) diverge() {
	order := r.d.Perm(r.units())
	dead := r.units() / 2
	wrong := r.in(order[dead])
	r.trusted = r.in(order[dead+1:]...)
	r.returnLater = append(r.returnLater, r.begin(cluster.Fault{Do: oneOf(r.d, cluster.Kill, cluster.Wipe)}, r.in(order[:dead]...)...))
	restartEmptied := func() {}
	if r.zones > 0 && r.d.IntN(2) == 0 {
		restartEmptied = r.begin(cluster.Fault{Do: cluster.Wipe}, r.trusted[1:]...) // the first of a zone has its vote
		r.trusted = r.trusted[:1]
	}
	restartWrong := r.begin(cluster.Fault{Do: cluster.Kill}, wrong...)
	for _, node := range wrong {
		r.fail(r.cluster.Diverge(node))
	}
	restartWrong()
	for _, node := range r.trusted {
		r.step("a node finds that another differs", func(ctx context.Context) error {
			return r.cluster.WaitNode(ctx, node, func(n wire.NodeStatus) bool { return n.State == wire.NodeDiverged })
		})
	}
	restartEmptied()
}

// setLedgerAside is step 4 of "When replicas differ" in docs/troubleshooting.md.
func (r *recovery) setLedgerAside(nodes ...int) {
	restart := r.begin(cluster.Fault{Do: cluster.Wipe, In: server.StateDir}, nodes...)
	r.begin(cluster.Fault{Do: cluster.Wipe, In: server.LedgerDir}, nodes...)()
	restart()
}

// override tries the trusted nodes in turn, since one refuses if another has a newer ledger. Like an operator, it
// first waits for the nodes that have been started, so that none is written off for being slow to start.
func (r *recovery) override() (plan wire.OverridePlan) {
	for _, node := range r.members {
		if r.cluster.Running(node) {
			r.step("a node that is running can be reached", r.awaitStatus(func(status wire.Status) bool {
				return slices.ContainsFunc(status.Nodes, func(n wire.NodeStatus) bool {
					return n.Name == fmt.Sprint("node", node) && n.State != wire.NodeUnreachable
				})
			}))
		}
	}
	first := r.d.IntN(len(r.trusted))
	r.step("a node accepts the override", func(ctx context.Context) (err error) {
		for turn := first; pace.Sleep(ctx, 100*time.Millisecond); turn++ {
			node := r.trusted[turn%len(r.trusted)]
			plan, err = r.admin.OverrideAt(ctx, node-1, r.cluster.ConfirmedOverride(node))
			if err == nil {
				r.trusted = []int{node}
				r.note("override", time.Now(), node)
				return nil
			}
		}
		return errors.Join(err, ctx.Err())
	})
	return plan
}

// openWhenItServes lets the sites in as early as it can, so that they meet a cluster that is still recovering.
// The survivor may first need the payloads of a node that bringBack starts.
func (r *recovery) openWhenItServes() (await func(context.Context) error) {
	opened := make(chan error, 1)
	go func() { opened <- r.admin.Open(r.ctx) }()
	return func(ctx context.Context) error {
		select {
		case err := <-opened:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// bringBack follows the guide from the override to a healthy cluster. The operator is sometimes slow, and
// meanwhile the survivor may be rebooted, if status says that it can be.
func (r *recovery) bringBack() {
	if r.failed() {
		return
	}
	pace.Sleep(r.ctx, oneOf(r.d, 0, 0, 4*time.Second))
	if r.zones == 0 && r.d.IntN(2) == 0 {
		r.challenge(r.d, []claim{reboots}, r.survivorFirst(), claimWait)
	}
	for _, restart := range r.returnLater {
		restart()
	}
	r.members = slices.DeleteFunc(r.members, func(node int) bool { return slices.Contains(r.gone, node) })
	r.step("every node rejoins", r.rejoinAll)
	for _, node := range r.gone {
		r.step("a node that is gone is removed", func(ctx context.Context) error { return r.admin.RemoveNode(ctx, fmt.Sprint("node", node)) })
	}
	r.step("the cluster is healthy again", r.awaitStatus(func(status wire.Status) bool { return status.Healthy }))
}

func (r *recovery) survivorFirst() []int {
	order := []int{r.unitOf(r.trusted[0])}
	for unit := range r.units() {
		if unit != order[0] && !slices.Contains(r.gone, unit+1) {
			order = append(order, unit)
		}
	}
	return order
}

// rejoinAll acts on each node that the survivor's status says needs an operator, until all the members are in sync.
func (r *recovery) rejoinAll(ctx context.Context) error {
	var status wire.Status
	for pace.Sleep(ctx, 100*time.Millisecond) {
		status, _ = r.admin.StatusAt(ctx, r.trusted[0]-1) // no answer lists no node
		inSync := 0
		for _, node := range r.members {
			i := slices.IndexFunc(status.Nodes, func(n wire.NodeStatus) bool { return n.Name == fmt.Sprint("node", node) })
			switch {
			case i < 0:
			case healthy(status.Nodes[i]):
				inSync++
			case isLeftBehind(status.Nodes[i]):
				r.setLedgerAside(node)
			}
		}
		if inSync == len(r.members) {
			return nil
		}
	}
	return fmt.Errorf("status says %q", status.Summary)
}

// isLeftBehind says whether a node has stopped for good or holds entries that were given up. Status names the command
// that lists what only such a node has, and names it for no other.
func isLeftBehind(n wire.NodeStatus) bool {
	return n.NeedsOperator && strings.Contains(n.Why, "logitx node salvage")
}

func (r *recovery) checkLosses(plan wire.OverridePlan, uploads *keepsakes) error {
	ctx, cancel := context.WithTimeout(r.ctx, drainTime/2)
	defer cancel()
	lost := uploads.check(ctx, r.members)
	status, err := r.admin.Status(ctx)
	for _, n := range status.Nodes {
		if n.LostPayloads > plan.LostUploads {
			lost = fmt.Errorf("%s counts %d uploads as lost", n.Name, n.LostPayloads)
		}
	}
	if lost != nil {
		return fmt.Errorf("%w, and the plan was %q", lost, plan.Detail)
	}
	r.fail(err)
	return nil
}
