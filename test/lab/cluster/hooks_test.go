package cluster

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/link"
)

// write makes the cluster commit something, and returns how long that took.
func write(t *testing.T, c *Cluster, name string) time.Duration {
	admin := must(c.client())
	defer admin.Close()
	start := time.Now()
	must(admin.CreateExchange(patient(t), wire.NewExchange{Settings: wire.Settings{Name: name, Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}))
	return time.Since(start)
}

func TestEachHookReachesTheNode(t *testing.T) {
	t.Parallel()
	c := StartTest(t, Options{Nodes: 1, AllFaults: true})
	admin := must(c.client())
	defer admin.Close()
	during := func(f Fault, check func()) {
		f.Target = All
		a := begin(t, c, f)
		check()
		ensure(a.End())
		ensure(c.WaitHealthy(patient(t)))
	}

	during(Fault{Do: Slow, By: 300 * time.Millisecond}, func() {
		if took := write(t, c, "slow"); took < 300*time.Millisecond {
			t.Errorf("a write to a slow disk took %v", took)
		}
	})
	during(Fault{Do: Throttle, Kbit: 40}, func() {
		// The handshake alone brings more than 1,500 bytes to the node.
		if took := write(t, c, "throttled"); took < 300*time.Millisecond {
			t.Errorf("a write over a narrow link took %v", took)
		}
	})
	during(Fault{Do: Skew, By: -48 * time.Hour}, func() {
		write(t, c, "skewed")
		auditEntries := must(admin.AuditLog(patient(t)))
		if age := time.Since(auditEntries[len(auditEntries)-1].Time); age < 48*time.Hour {
			t.Errorf("a node two days behind dated an act %v ago", age)
		}
	})
	during(Fault{Do: FullDisk}, func() {
		ensure(c.WaitNode(patient(t), 1, func(s wire.NodeStatus) bool { return s.DiskFull }))
	})
	ensure(c.WaitNode(patient(t), 1, func(s wire.NodeStatus) bool { return !s.DiskFull }))
	during(Fault{Do: FailSync}, func() {
		eventually(t, "the node to stop", func() bool { return !c.Running(1) })
	})
}

func TestALinkLiesBetweenNodes(t *testing.T) {
	t.Parallel()
	const rtt = 40 * time.Millisecond
	c := StartTest(t, Options{Nodes: 2, Link: link.Spec{Kbit: 10_000, RTT: rtt}})
	if took := write(t, c, "far"); took < rtt {
		t.Errorf("a write to both nodes took %v", took)
	}
}

func TestAStarvedNodeGetsOnlyItsShare(t *testing.T) {
	t.Parallel()
	const cores = 0.05
	c := StartTest(t, Options{Nodes: 1})
	admin := must(c.client())
	defer admin.Close()
	starving := begin(t, c, Fault{Do: Starve, Target: All, Cores: cores})
	began := time.Now()
	before := c.Usage().CPU
	var used time.Duration
	for used < 200*time.Millisecond {
		must(admin.StatusAt(patient(t), 0))
		used = c.Usage().CPU - before
	}
	// The margin is for the first allowance, for what is overdrawn, and for the coarse figures of Usage.
	if share := used.Seconds() / time.Since(began).Seconds(); share > 2*cores {
		t.Errorf("a node that may use %v cores used %.2f", cores, share)
	}
	ensure(starving.End())
	write(t, c, "fed")
}
