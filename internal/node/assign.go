package node

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/consensus/schedule"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// rosterAgePerSite is how far a board may trail the other sites' plans: 13 ms at 634 sites. Copying them
// holds up the ledger's commands, and this keeps that under a hundredth of the time however often sites ask.
const rosterAgePerSite = 20 * time.Microsecond

// board is this node's view of one exchange's plans. Its lock is never taken inside Machine.View.
type board struct {
	sync.Mutex
	*schedule.Board
	copiedAt atomic.Pointer[time.Time]
}

// exchangeKey has the incarnation because an override can give up an exchange, whose ID is then used again.
// What is kept under it is for one number of shards and classes.
type exchangeKey struct{ incarnation, exchange, shards, classes uint32 }

func keyOf(e *exchange.Exchange) exchangeKey {
	return exchangeKey{e.Clock().Incarnation, e.ID, e.Shards, uint32(len(e.Classes))}
}

// isCurrent is false once the exchange has changed its shape, or has gone.
func (k exchangeKey) isCurrent(s *exchange.State) bool {
	return int(k.exchange) < len(s.Exchanges) && !s.Exchanges[k.exchange].Deleted && keyOf(s.Exchanges[k.exchange]) == k
}

// forgetOldShapes drops the boards and censuses that nobody can ask for any more, until ctx ends.
func (n *Node) forgetOldShapes(ctx context.Context) {
	pace.Every(ctx, time.Second, func() { n.Machine.View(n.dropOldShapes) })
}

func (n *Node) dropOldShapes(s *exchange.State) {
	for _, kept := range []*sync.Map{&n.boards, &n.censuses} {
		for key := range kept.Range {
			if !key.(exchangeKey).isCurrent(s) {
				kept.Delete(key)
			}
		}
	}
}

// position is all that one request reads of the state.
type position struct {
	board  *board
	shards uint32
	// statedShards is as in exchange.SetPlan.
	statedShards uint32
	clock        wire.Generation
	site         schedule.Site
	plans        uint64
	needs        []schedule.Need
	roster       []schedule.Site // nil if the board's is recent
}

// Assign lists the shards that a site should run, neediest first. It answers only with a plan that the
// ledger has, so every node names the same shards.
func (n *Node) Assign(c Caller, stated wire.Capacity) (wire.Assignments, error) {
	for attempt := 0; ; attempt++ {
		var p position
		if err := n.Read(c, func(e *exchange.Exchange) error { p = n.positionOf(e, c.ID); return nil }); err != nil {
			return wire.Assignments{}, err
		}
		ask, err := parseCapacity(stated, p.shards)
		if err != nil {
			return wire.Assignments{}, err
		}
		plan, order := p.advise(ask)
		if order != nil {
			return wire.Assignments{Generation: p.clock, Shards: order}, nil
		}
		if attempt == 4 {
			return wire.Assignments{}, wire.Refuse(wire.Unavailable, "other requests of site %s keep changing its plan", c.Name)
		}
		planned := &exchange.SetPlan{By: c.Principal, After: p.plans, Plan: plan.Encode(), Shards: p.statedShards}
		if _, err := n.decideFor(c, exchange.Command{SetPlan: planned}); err != nil {
			return wire.Assignments{}, err
		}
	}
}

// advise gives the order of the site's shards if its plan stands, and else the plan to record first.
func (p *position) advise(ask schedule.Request) (plan schedule.Plan, order []uint32) {
	p.board.Lock()
	defer p.board.Unlock()
	for _, site := range p.roster {
		p.board.Put(site)
	}
	if plan = p.board.Advise(p.site, ask, p.clock.Generation); plan.Equal(p.site.Plan) {
		return plan, p.board.Order(p.site.ID, p.needs)
	}
	// Count it at once, so that sites which ask together do not all fill the same gaps.
	next := p.site
	next.Plan, next.Present = plan, next.Present || next.Plan.First == 0
	p.board.Put(next)
	return plan, nil
}

func (n *Node) positionOf(e *exchange.Exchange, id uint32) position {
	key := keyOf(e)
	b, ok := n.boards.Load(key)
	if !ok {
		b, _ = n.boards.LoadOrStore(key, &board{Board: schedule.NewBoard(e.Shards)})
	}
	p := position{board: b.(*board), shards: e.Shards, statedShards: e.ShardsToState(), clock: e.Clock(), plans: e.Sites[id].Plans}
	describe := func(id uint32) schedule.Site {
		s := e.Sites[id]
		plan := schedule.DecodePlan(e.Shards, s.Plan)
		if !plan.Within(e.Shards) { // below level 2, one that was made before an append may have been recorded after it
			plan = schedule.Plan{}
		}
		present := s.Active() && plan.Present(s.ModelGeneration, p.clock.OldestAccepted)
		return schedule.Site{ID: id, Hospital: s.Kind == wire.Hospital, Region: s.Region, Present: present, Plan: plan}
	}
	p.site = describe(id)
	for shard := range p.site.Plan.Shards.All() {
		live, own := e.Coverage(shard, id, schedule.GoalSites)
		p.needs = append(p.needs, schedule.Need{Shard: shard, Live: live, Own: own})
	}
	last := p.board.copiedAt.Load()
	due := last == nil || time.Since(*last) >= rosterAgePerSite*time.Duration(len(e.Sites))
	if due && p.board.copiedAt.CompareAndSwap(last, new(time.Now())) {
		p.roster = make([]schedule.Site, len(e.Sites))
		for i := range p.roster {
			p.roster[i] = describe(uint32(i))
		}
	}
	return p
}

func parseCapacity(stated wire.Capacity, shards uint32) (schedule.Request, error) {
	if stated.Shards < 0 {
		return schedule.Request{}, wire.Refuse(wire.Malformed, "a capacity of %d shards", stated.Shards)
	}
	for _, shard := range stated.Held {
		if shard >= shards {
			return schedule.Request{}, wire.Refuse(wire.UnknownShard, "held shard %d; the exchange has %d", shard, shards).
				With("shard", uint64(shard)).With("shards", uint64(shards))
		}
	}
	ask := schedule.Request{Capacity: uint32(min(stated.Shards, math.MaxInt32))}
	if stated.Held != nil {
		ask.Held = schedule.NewSet(shards, stated.Held...)
	}
	return ask, nil
}
