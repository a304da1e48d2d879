package replicate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// ErrUnreachable means that a payload is on none of the nodes that answered, and that some did not.
var ErrUnreachable = errors.New("a node that may have the payload cannot be reached")

// viewHedgeAfter is how long a reader waits for a peer that sends nothing before it also asks the next.
const viewHedgeAfter = 150 * time.Millisecond

// View calls use once with the content of each item, checked, from this node or else from its peers. The calls
// are serial, in any order, and over when View returns.
//
// It fails with payload.ErrMissing if no node has one of them, with ErrUnreachable, or when ctx ends.
func (c *Copies) View(ctx context.Context, items []payload.Item, use func(i int, data []byte)) error {
	var wanted []int
	for i := range items {
		if c.store.ViewPromptly(items[i].Digest, func(data []byte) { use(i, data) }) != nil {
			wanted = append(wanted, i)
		}
	}
	return c.viewRest(ctx, items, wanted, use, c.store.ViewEarly) // a backup would lose too much by giving up
}

// Find says which of the items some node has given by the time that ctx ends. Unlike View, it does not wait for this node's disk.
func (c *Copies) Find(ctx context.Context, items []payload.Item) (found []bool) {
	found = make([]bool, len(items))
	var wanted []int
	for i := 0; i < len(items) && ctx.Err() == nil; i++ {
		if c.store.ViewPromptly(items[i].Digest, func([]byte) { found[i] = true }) != nil {
			wanted = append(wanted, i)
		}
	}
	if len(wanted) > 0 {
		_, _ = c.gather(ctx, items, wanted, forReader, unpacking(func(i int, _ []byte) { found[i] = true })) // found says all that matters
	}
	return found
}

// ViewFromPeers is View for the items at some indices, which this node has just failed to give.
// It waits for this node's disk only until ctx ends.
func (c *Copies) ViewFromPeers(ctx context.Context, items []payload.Item, wanted []int, use func(i int, data []byte)) error {
	return c.viewRest(ctx, items, wanted, use, func(d wire.Digest, use func([]byte)) error {
		if ctx.Err() != nil {
			return c.store.ViewPromptly(d, use)
		}
		return c.viewUntil(ctx, d, use)
	})
}

// mostPatientReads bounds the threads that viewUntil can leave in a disk that hangs.
const mostPatientReads = 64

// viewUntil is the store's ViewEarly, but leaves the read behind when ctx ends.
func (c *Copies) viewUntil(ctx context.Context, d wire.Digest, use func([]byte)) error {
	if err := c.patientReads.Acquire(ctx, 1); err != nil {
		return err
	}
	var content []byte
	var err error
	done := make(chan *panics.Error, 1)
	go func() {
		defer c.patientReads.Release(1)
		done <- panics.Catch(func() { err = c.store.ViewEarly(d, func(data []byte) { content = slices.Clone(data) }) })
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case panicked := <-done:
		if panicked != nil {
			panic(panicked)
		}
	}
	if err == nil {
		use(content)
	}
	return err
}

// viewRest asks the peers, and then viewHere.
func (c *Copies) viewRest(ctx context.Context, items []payload.Item, wanted []int, use func(int, []byte), viewHere func(wire.Digest, func([]byte)) error) error {
	if len(wanted) == 0 {
		return nil
	}
	wanted, err := c.gather(ctx, items, wanted, forReader, unpacking(use))
	// They may have arrived meanwhile. And with no other copy to be had, a slow disk is worth waiting for.
	wanted = slices.DeleteFunc(wanted, func(i int) bool {
		return viewHere(items[i].Digest, func(data []byte) { use(i, data) }) == nil
	})
	if len(wanted) > 0 {
		if errors.Is(err, payload.ErrMissing) && slices.ContainsFunc(wanted, func(i int) bool { return !c.store.Lacks(items[i].Digest) }) {
			err = fmt.Errorf("%w: %w", ErrUnreachable, payload.ErrUnreadable) // this node's own copy may be intact
		}
		// Readers are shown this error, and a digest would let one confirm a guess at an upload.
		return fmt.Errorf("fetching %d payloads of shard %d: %w", len(wanted), items[wanted[0]].Group, err)
	}
	return nil
}

// Owner is a peer that is better placed than this node to read a group, and that is there; or nil. If this node
// does not hold the group, that is if possible the one in its zone. If it does but has fallen behind, fetching
// what it lacks for each reader would take the bandwidth that it needs to catch up.
func (c *Copies) Owner(group uint32) *ledger.Member {
	m := c.cluster.Membership()
	if m == nil || m.HeldBy(c.self).Has(group) && !c.lag.behind.Load() {
		return nil
	}
	self, _ := m.Named(c.self)
	var owners []*ledger.Member
	best := health.Lagging
	for i := range m.Members {
		member := &m.Members[i]
		if member.Name == c.self || !member.Kept().Has(group) {
			continue
		}
		l := c.linkTo(member)
		rank := l.health.Rank()
		if l.saysReturning() {
			rank = max(rank, health.Lagging)
		}
		switch {
		case rank == health.Prompt && m.Zoned() && member.Zone == self.Zone:
			return member
		case rank < best:
			best = rank
			owners = append(owners[:0], member)
		case rank == best:
			owners = append(owners, member)
		}
	}
	if len(owners) == 0 {
		return nil
	}
	// Always the same one for a group, so that only one has to keep its sums.
	return owners[int(group+group/roster.PartitionCount)%len(owners)]
}

// gathering is the state of one gather.
type gathering struct {
	use func(i int, stored []byte) (used bool)

	mu     sync.Mutex
	wanted []int
	got    map[int]bool
	// panicked is a panic of use, which is raised again on the goroutine of the caller whose function that is.
	panicked *panics.Error
}

// unpacking makes a user of contents one of stored forms.
func unpacking(use func(i int, content []byte)) func(int, []byte) bool {
	return func(i int, stored []byte) bool {
		return payload.Unpack(stored, func(content []byte) { use(i, content) }) == nil
	}
}

func (g *gathering) deliver(i int, stored []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.got[i] && g.panicked == nil {
		g.panicked = panics.Catch(func() { g.got[i] = g.use(i, stored) })
	}
}

func (g *gathering) rest() []int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(g.wanted), func(i int) bool { return g.got[i] })
}

type purpose int

const (
	forReader purpose = iota
	forRepair
)

// gather asks one peer after another for the wanted items, and returns those that it did not get, and why.
// A peer goes on beside the next if it has sent nothing for a while, has turned out to be of a worse rank, or is
// outpaced by another in the repair.
func (c *Copies) gather(ctx context.Context, items []payload.Item, wanted []int, purpose purpose, use func(int, []byte) bool) (rest []int, why error) {
	return c.gatherFrom(ctx, nil, items, wanted, purpose, use)
}

// gatherFrom is gather, and begins with a certain peer if that is still prompt. first may be nil.
func (c *Copies) gatherFrom(ctx context.Context, first *link, items []payload.Item, wanted []int, purpose purpose, use func(int, []byte) bool) (rest []int, why error) {
	links, all := c.sources(items[wanted[0]].Group)
	if at := slices.Index(links, first); at > 0 && first.health.Rank() == health.Prompt {
		links = slices.Insert(slices.Delete(links, at, at+1), 0, first)
	}
	hedgeAfter, looks := viewHedgeAfter, 1
	if purpose == forRepair {
		hedgeAfter = repairHedgeAfter
		if _, counted := c.cluster.Replica(); !counted {
			looks = looksWhileCatchingUp
		}
		if len(links) > 0 {
			putQuickerFirst(links, links[0])
		}
	}
	if why = payload.ErrMissing; !all {
		why = ErrUnreachable
	}
	g := gathering{use: use, wanted: wanted, got: make(map[int]bool, len(wanted))}
	fetchCtx, cancel := context.WithCancel(ctx)
	var fetches sync.WaitGroup
	results := make(chan error, len(links))
	ticker := time.NewTicker(hedgeAfter / time.Duration(looks))
	defer ticker.Stop()

	rest = wanted
	var latest *link
	var silentLooks int
	for running, another := 0, true; len(rest) > 0 && ctx.Err() == nil; {
		if another && len(links) > 0 {
			l, asked := links[0], rest
			if running > 0 {
				asked = slices.Clone(asked)
				slices.Reverse(asked) // two peers that both send then meet in the middle
			}
			fetches.Go(func() { results <- l.fetchFor(fetchCtx, purpose, items, asked, g.deliver) })
			latest, silentLooks = l, 0
			links = links[1:]
			running++
		}
		if running == 0 {
			break
		}
		before := len(rest)
		select {
		case err := <-results:
			if err != nil {
				why = fmt.Errorf("%w: %w", ErrUnreachable, err)
			}
			rest, running, another = g.rest(), running-1, true
		case <-ticker.C:
			rest = g.rest()
			if silentLooks++; len(rest) < before {
				silentLooks = 0
			}
			nextIsBetter := len(links) > 0 && links[0].health.Rank() < latest.health.Rank()
			nextIsQuicker := purpose == forRepair && putQuickerFirst(links, latest)
			another = silentLooks >= looks || nextIsBetter || nextIsQuicker
		}
	}
	cancel()
	fetches.Wait()
	if g.panicked != nil {
		panic(g.panicked)
	}
	if ctx.Err() != nil {
		why = ctx.Err()
	}
	return g.rest(), why
}

// putQuickerFirst moves the first of the links that outpaces slow to the front, and says whether there was one.
func putQuickerFirst(links []*link, slow *link) bool {
	at := slices.IndexFunc(links, func(l *link) bool { return l.outpaces(slow) })
	for i := at; i > 0; i-- {
		links[i-1], links[i] = links[i], links[i-1]
	}
	return at >= 0
}

// outpaces says whether this peer has lately given batches of the repair much sooner than the other, or has not been asked.
// A rank cannot show that: a slow peer stops saying so while receipts need it, which is just while this node catches up.
// If the cause is at this end, both peers are slow, and neither outpaces the other.
func (l *link) outpaces(other *link) bool {
	const factor, least = 4, 100 * time.Millisecond
	return l != other && l.health.Rank() <= other.health.Rank() && other.repairs.Wait() > max(factor*l.repairs.Wait(), least)
}

func (l *link) fetchFor(ctx context.Context, purpose purpose, items []payload.Item, wanted []int, use func(i int, stored []byte)) error {
	if purpose != forRepair {
		return l.fetchUntilSilent(ctx, items, wanted, use)
	}
	piece := l.repairs.Begin()
	err := l.fetchUntilSilent(ctx, items, wanted, use)
	if err != nil {
		piece.Lost()
	} else {
		piece.Done()
	}
	return err
}

// fetchUntilSilent gives a fetch up once the peer's stream of payloads has been given up. A peer that loses large packets
// would otherwise hold it for the whole time that a handshake is allowed, and with it a node that is catching up.
func (l *link) fetchUntilSilent(ctx context.Context, items []payload.Item, wanted []int, use func(i int, stored []byte)) error {
	heard, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for pace.Sleep(heard, heartbeat) && l.health.Rank() != health.Silent {
		}
	}()
	err := l.fetch(heard, items, wanted, use)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return fmt.Errorf("%s has fallen silent", l.to.name)
	}
	return err
}

// sources returns the peers that have been heard from lately, the likeliest to give a group's payloads first.
// Those that do not hold the group come last: they may have what was pinned before its partition moved.
func (c *Copies) sources(group uint32) (links []*link, all bool) {
	m, turn := c.cluster.Membership(), int(c.turn.Add(1)%(1<<30))
	if m == nil {
		return nil, false
	}
	members := m.Members
	var prompt, lagging, late, others []*link
	all = len(members) > 0
	for i := range members {
		if members[i].Name == c.self {
			continue
		}
		l := c.linkTo(&members[i])
		switch rank := l.health.Rank(); {
		case rank == health.Silent:
			all = false
		case !members[i].Held().Has(group):
			others = append(others, l)
		case rank == health.Quiet || !members[i].Kept().Has(group):
			late = append(late, l)
		case rank == health.Lagging:
			lagging = append(lagging, l)
		default:
			prompt = append(prompt, l)
		}
	}
	turn %= max(len(prompt), 1)
	return slices.Concat(prompt[turn:], prompt[:turn], lagging, late, others), all
}
