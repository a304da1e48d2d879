package bench

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/check"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/load"
)

// A power cut that every build survived would prove nothing.
func TestAPowerCutExposesASkippedSync(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, skipIn := range map[string]string{"none": "", "payloads": server.PayloadDir, "ledger": server.LedgerDir} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, err := Run(t.Context(), loadFile(t, "steady.toml"), Options{
				Load:      load.Options{Exchange: "x"},
				Configure: func(o *cluster.Options) { o.AllFaults, o.SkipSyncsIn = true, skipIn },
				Faults:    skipSyncsThenCutPower,
			})
			if err != nil {
				t.Fatal(err)
			}
			t.Log(r.Violations)
			lost := slices.ContainsFunc(r.Violations, func(v check.Violation) bool { return v.Promise == "P1" })
			if skipIn == "" && len(r.Violations)+r.Missed > 0 || skipIn != "" && !lost {
				t.Errorf("%d uploads were missed, with %d violations", r.Missed, len(r.Violations))
			}
		})
	}
}

func skipSyncsThenCutPower(ctx context.Context, c *cluster.Cluster, _ time.Time) ([]cluster.Span, error) {
	skip, err := c.Begin(ctx, cluster.Fault{Do: cluster.SkipSync, Target: cluster.All})
	if err == nil {
		err = awaitReceipts(ctx, c, 60)
	}
	if err != nil {
		return nil, err
	}
	cut, err := c.Begin(ctx, cluster.Fault{Do: cluster.PowerCut, Target: cluster.All, Total: true})
	if err != nil {
		return nil, err
	}
	err = errors.Join(skip.End(), cut.End())
	return []cluster.Span{cut.Span}, err
}

// awaitReceipts returns once that many more have been issued.
func awaitReceipts(ctx context.Context, c *cluster.Cluster, more uint64) error {
	admin, err := client.New(c.Admin(), client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	for enough := uint64(0); ; time.Sleep(20 * time.Millisecond) {
		sites, err := admin.Sites(ctx, "x")
		var receipts uint64
		for _, s := range sites {
			receipts += s.Receipts
		}
		if enough == 0 {
			enough = receipts + more
		}
		if err != nil || receipts >= enough {
			return err
		}
	}
}
