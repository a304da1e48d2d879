package ledger_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// load has a node that is never stopped take proposals, until the result is called.
func (n *node) load() (stop func()) {
	ctx, cancel := context.WithCancel(n.c.t.Context())
	var writer sync.WaitGroup
	l := n.Ledger
	writer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			_ = n.c.propose(ctx, l)
		}
	})
	return func() { cancel(); writer.Wait() }
}

// insist repeats a change until it is made.
func (n *node) insist(verb roster.Verb, other *node) {
	c := n.c
	c.t.Helper()
	c.until("the change is made", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
		defer cancel()
		return n.Change(ctx, ledger.Change{Verb: verb, Node: other.Member}) == nil
	})
}

func (n *node) awaitVoters(count int) {
	n.c.t.Helper()
	n.c.until("the voters are as many as expected", func() bool {
		m := n.Membership()
		return len(m.Voters()) == count && len(m.Members) == count
	})
}

func refusal(t *testing.T, err error, words string) {
	t.Helper()
	if _, ok := errors.AsType[*ledger.Refusal](err); !ok || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func TestGrowAndShrinkUnderLoad(t *testing.T) {
	c := newCluster(t, 1, 4<<10)
	first := c.nodes[0]
	stop := first.load()
	for _, name := range []string{"b", "c", "d", "e"} {
		n := c.newNode(name)
		n.lacking.Store(true)
		n.start()
		n.says("not a member")
		first.insist(ledger.Add, n)
		if n.says("fetching the uploads"); n.Status().Voter {
			t.Fatal("a node votes without its payloads")
		}
		n.lacking.Store(false)
		first.awaitVoters(len(c.nodes))
	}
	stop()
	c.settle()

	leader, followers := c.leader()
	last := followers[3]
	stop = last.load()
	for _, n := range append([]*node{leader}, followers[:3]...) {
		last.insist(ledger.Remove, n)
		n.says("not a member")
		n.kill()
	}
	stop()
	last.powerCut()
	last.start()
	c.settle()
}

func TestReplaceAtANewAddress(t *testing.T) {
	c := newCluster(t, 3, 4<<10)
	old, followers := c.leader()
	old.isolated.Store(true)
	asked, heir := followers[0], c.newNode(old.Name)
	asked.write(100)
	asked.insist(ledger.Replace, heir)
	asked.check()
	if id, _ := asked.Ledger.Replica(); asked.Membership().Seats() != 3 || asked.Membership().IsMajority([]uint64{id}) {
		t.Fatalf("the seat is gone: %+v", asked.Membership())
	}
	heir.succession = asked.KnownMembership().Retired[heir.Name]
	heir.start()
	asked.awaitVoters(3)
	old.isolated.Store(false)
	old.says("node replace")
	old.kill()
	followers[1].kill()
	c.settle()
}

func TestChangesThatWouldStopTheClusterAreRefused(t *testing.T) {
	c := newCluster(t, 3, 0)
	leader, followers := c.leader()
	followers[0].kill()
	var err error
	c.until("there is an answer", func() bool {
		err = followers[1].Change(t.Context(), ledger.Change{Verb: ledger.Remove, Node: leader.Member})
		return !errors.Is(err, ledger.ErrNoQuorum) && !errors.Is(err, ledger.ErrFenced)
	})
	refusal(t, err, "too few")
	c.until("an override is refused", func() bool {
		_, err := leader.PlanOverride()
		return err != nil && strings.Contains(err.Error(), "nothing to override")
	})
}

func TestOverride(t *testing.T) {
	c := newCluster(t, 5, 4<<10)
	survivor, behind, ahead := c.nodes[0], c.nodes[1], c.nodes[2]
	behind.isolated.Store(true)
	survivor.write(100)
	survivor.isolated.Store(true)
	c.until("entries are committed that will be given up", func() bool {
		_, err := ahead.Propose([]byte("given up")).Wait(t.Context())
		return err == nil
	})
	// The commit index is durable with the next write.
	_, _ = ahead.Propose([]byte("given up too")).Wait(t.Context())
	ahead.kill()
	for _, n := range c.nodes[3:] {
		n.wipe()
	}
	c.nodes[3].start()
	survivor.isolated.Store(false)
	behind.isolated.Store(false)
	c.refuse(survivor, behind)
	c.until("the laggard points to the better node", func() bool {
		_, err := behind.PlanOverride()
		return err != nil && strings.Contains(err.Error(), "a has a newer ledger")
	})
	loss, err := survivor.PlanOverride()
	if err != nil || !strings.Contains(loss, "did not answer") {
		t.Fatal(loss, err)
	}
	c.must(survivor.Override(t.Context(), nil, []byte("overridden"), roster.Remains{}))
	c.nodes[4].start()
	c.settle()
	ahead.start()
	ahead.says("override gave up")
	ahead.wipe()
	ahead.start()
	survivor.awaitVoters(5)
	survivor.kill()
	if c.settle(); ahead.machine.receipt("given up") != 0 || ahead.machine.receipt("overridden") == 0 {
		t.Error("the node is of the old lineage")
	}
}
