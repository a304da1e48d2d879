package torture

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/workload"
)

// fullDisks is part of the name of each scenario that waits for uploads to expire.
const fullDisks = "full-disks"

const resumeOnFullDisks = "receipts resume on full disks"

// outliveUploads makes uploads expire within seconds, and the load last long enough for that to happen twice.
// Space returns no sooner than 10 s after it was written.
func outliveUploads(w *workload.Workload) {
	w.Duration = 40 * time.Second
	w.Exchange = workload.Exchange{
		Shards: 60, Classes: 14, ItemsPerShard: 500, Prefill: 2, Generation: 500 * time.Millisecond, StalenessBound: 4, Horizon: time.Minute,
	}
}

// fillDisks lets the load fill every disk, and then fills them further and cuts the power while every node lacks
// some uploads. Both times the cluster must recover while the fault is still in force.
func (s *stage) fillDisks() {
	budget := s.cluster.DiskBudget()
	leave := func(freeBytes int64) (end func()) {
		return s.begin(cluster.Fault{Do: cluster.FullDisk, Target: cluster.All, FreeBytes: freeBytes})
	}
	pace.Sleep(s.ctx, time.Second)
	enlarge := leave(budget.UploadFloor + 3<<20)
	s.expectOfAll("the load fills the disks", func(n wire.NodeStatus) bool { return n.DiskFull })
	leaveNone := leave(budget.UploadFloor - 1<<20) // as the log and the state go on growing
	s.expect(resumeOnFullDisks, s.awaitReceipts)
	leaveNone()
	enlarge()

	// A node waits a second before it fetches what it has missed, and this takes less.
	for unit := range s.units() {
		end := s.begin(cluster.Fault{Do: cluster.FullDisk}, s.in(unit)...)
		pace.Sleep(s.ctx, 300*time.Millisecond)
		end()
	}
	defer leave(budget.RepairFloor / 2)()
	s.begin(cluster.Fault{Do: cluster.PowerCut, Target: cluster.All})()
	s.expectOfAll("nodes with no room to fetch anything get in sync", healthy)
}

func (s *stage) expectOfAll(what string, want func(wire.NodeStatus) bool) {
	s.expect(what, func(ctx context.Context) error {
		for _, node := range s.members {
			if err := s.cluster.WaitNode(ctx, node, want); err != nil {
				return err
			}
		}
		return nil
	})
}

// awaitReceipts waits for more receipts than can have been on their way when it was called.
func (s *stage) awaitReceipts(ctx context.Context) error {
	const enough = 100
	admin, err := client.New(s.cluster.Admin(), client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	pace.Sleep(ctx, time.Second)
	first, err := countReceipts(ctx, admin)
	for now := first; err == nil && now < first+enough; now, err = countReceipts(ctx, admin) {
		if !pace.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%d receipts were issued: %w", now-first, ctx.Err())
		}
	}
	return err
}

func countReceipts(ctx context.Context, admin *client.Client) (uint64, error) {
	exchanges, err := admin.Exchanges(ctx)
	if err != nil {
		return 0, err
	}
	sites, err := admin.Sites(ctx, exchanges[0].Name)
	var receipts uint64
	for _, site := range sites {
		receipts += site.Receipts
	}
	return receipts, err
}
