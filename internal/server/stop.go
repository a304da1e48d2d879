package server

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/disk/diskwatch"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/node"
)

// afterHandover returns a context that ends once asked has, and the node has then handed over its lead and its clients.
func afterHandover(asked context.Context, n *node.Node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(asked))
	forget := context.AfterFunc(asked, func() {
		defer cancel()
		n.TurnClientsAway()
		// The uploads that have been admitted get their answers, so that they need not be sent again.
		answered := time.After(min(2*n.Health.Receipts.Wait(), timing.Handover))
		n.Ledger.HandOver()
		<-answered
	})
	return ctx, func() {
		forget()
		cancel()
	}
}

// hungStopAfter is how long a node that is stopping waits for one operation of its disk.
const hungStopAfter = 2 * diskwatch.HungAfter

// exitIfStopHangs ends the process if it has been asked to stop, and cannot because of its disk. No store can be closed
// then, and each is safe from a kill. A disk that is only slow gets all the time that it needs. It returns when running ends.
func exitIfStopHangs(running, asked context.Context, disks *diskwatch.Watcher, log *slog.Logger) {
	<-asked.Done()
	for wait := hungStopAfter; pace.Sleep(running, wait); wait = timing.Stalled {
		if health := disks.Health(); health.Unfinished >= hungStopAfter {
			log.Error("ending without closing the files, as if killed; nothing that was confirmed is lost", "why", health.Trouble)
			os.Exit(1)
		}
	}
}
