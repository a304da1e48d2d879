package copies_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/wire"
)

// keepUploading gives some nodes about 1.5 MB of uploads a second each, until stop is called. They all go to the
// last shard, which no test reads.
func (l *lab) keepUploading(nodes ...int) (stop func()) {
	const lastShard, framesAtOnce = 3999, 16
	ctx, cancel := context.WithCancel(l.ctx)
	var sending sync.WaitGroup
	for _, node := range nodes {
		site := &lab{Cluster: l.Cluster, t: l.t, ctx: ctx, site: l.enrol(fmt.Sprint("busy", node)), receipted: map[uint32]wire.Content{}}
		sending.Go(func() {
			for revision := uint64(1); pace.Sleep(ctx, 20*time.Millisecond); {
				frames := make([]wire.Frame, framesAtOnce)
				for i := range frames {
					frames[i] = site.newFrame()
					frames[i].Shard = lastShard
					frames[i].Revision = revision
					revision++
				}
				_, _ = site.send(node, frames...) // the load may be refused
			}
		})
	}
	stop = func() {
		cancel()
		sending.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

// coresUsedByANode measures what one of three nodes needs for the present load. No fixed allowance would do: one that
// an ordinary node does not even notice stops a node that runs under the race detector altogether.
func (l *lab) coresUsedByANode() float64 {
	began := time.Now()
	before := l.Usage().CPU
	pace.Sleep(l.ctx, 2*time.Second)
	return (l.Usage().CPU - before).Seconds() / time.Since(began).Seconds() / 3
}

func (l *lab) afflict(node int, f cluster.Fault) *cluster.Active {
	f.Target = fmt.Sprint(node)
	a, err := l.Begin(l.ctx, f)
	l.must(err)
	l.t.Cleanup(func() { _ = a.End() })
	return a
}

// awaitLeaderOtherThan returns once another node leads.
func (l *lab) awaitLeaderOtherThan(node int) {
	l.eventually("the lead to move", func() error {
		leader, err := l.Leader(l.ctx)
		if err == nil && leader == node {
			err = errors.New("the slow node still leads")
		}
		return err
	})
}

// awaitSummary returns once the status at a node has these words.
func (l *lab) awaitSummary(node int, words string) {
	l.eventually("the status to say "+words, func() error {
		status, err := l.admin.StatusAt(l.ctx, node-1)
		if err == nil && !strings.Contains(strings.Join(status.Summary, " "), words) {
			err = fmt.Errorf("it says %q", status.Summary)
		}
		return err
	})
}

func TestTheLeadLeavesASlowNodeAndStatusSaysWhy(t *testing.T) {
	t.Parallel()
	for why, fault := range map[string]cluster.Fault{
		"its disk took": {Do: cluster.Slow, By: 200 * time.Millisecond},
		"work waited":   {Do: cluster.Starve},
	} {
		t.Run(string(fault.Do), func(t *testing.T) {
			l := startLab(t, 3)
			leader, err := l.Leader(l.ctx)
			l.must(err)
			other := leader%3 + 1
			stop := l.keepUploading(1, 2, 3)
			if fault.Do == cluster.Starve {
				fault.Cores = l.coresUsedByANode() / 3
			}
			slowness := l.afflict(leader, fault)
			l.awaitLeaderOtherThan(leader)
			l.awaitSummary(leader, fmt.Sprintf("node%d is slow: %s", leader, why))
			l.awaitReceipt(other, l.newFrame())

			stop()
			l.must(slowness.End())
			l.must(l.WaitNode(l.ctx, leader, func(s wire.NodeStatus) bool { return s.Slow == "" }))
			l.awaitReceipt(leader, l.newFrame())
		})
	}
}

func TestANodeWithANarrowLinkSendsItsClientsAwayUntilItIsNeeded(t *testing.T) {
	l := startLab(t, 3)
	narrow, err := l.Leader(l.ctx)
	l.must(err)
	other := narrow%3 + 1
	third := other%3 + 1
	stop := l.keepUploading(other, third)
	l.afflict(narrow, cluster.Fault{Do: cluster.Throttle, Kbit: 4000})

	l.awaitLeaderOtherThan(narrow)
	l.eventually("a refusal that sends the site elsewhere", func() error {
		_, err := l.send(narrow, l.newFrame())
		refusal := wire.AsRefusal(err)
		if refusal == nil || refusal.Final || refusal.Reason != wire.Unavailable || !strings.Contains(refusal.Detail, "is slow (link)") {
			return fmt.Errorf("the answer is %v", err) //nolint:errorlint // it may be nil
		}
		return nil
	})
	l.awaitReceipt(other, l.newFrame())

	stop()
	l.begin(cluster.Kill, third)
	l.must(l.WaitNode(l.ctx, narrow, func(s wire.NodeStatus) bool { return !s.Shedding }))
	l.awaitReceipt(narrow, l.newFrame())
}

func TestNoNodeIsSlowWhenEveryDiskIs(t *testing.T) {
	l := startLab(t, 3)
	_, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Slow, Target: cluster.All, By: 300 * time.Millisecond})
	l.must(err)
	// Each upload waits for two syncs, so these take several times as long as a verdict does.
	for i := range 12 {
		l.awaitReceipt(i%3+1, l.newFrame())
		status, err := l.admin.Status(l.ctx)
		l.must(err)
		for _, node := range status.Nodes {
			if node.Slow == "disk" {
				t.Fatalf("%s is slow: %s", node.Name, node.SlowWhy)
			}
		}
	}
}
