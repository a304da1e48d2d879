package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/wire"
)

func TestSearchesOfTheArchiveWaitForAPermit(t *testing.T) {
	n := startCluster(t, 1)[0]
	sender := newResender(n, false)
	site := sender.site
	for ; sender.revision <= 4; sender.revision++ {
		if reason := sender.sendTo(n); reason != "" {
			t.Fatal(reason)
		}
	}
	lookups := []wire.Lookup{{Revision: 2, Generation: 1, Digest: sender.content().Digest()}}
	n.Scheduler.SetLongestRead(time.Hour)
	for what, search := range map[string]func() ([]wire.Answer, error){
		"a revision's receipts": func() ([]wire.Answer, error) { return n.RevisionReceipts(site, 2) },
		"a lookup":              func() ([]wire.Answer, error) { return n.Lookup(site, lookups) },
	} {
		other := sched.Caller{Role: "other"}
		held, release := context.WithCancel(t.Context())
		var running sync.WaitGroup
		// The node's own jobs hold permits too, so one can come free after all have seemed taken.
		waitUntil(t, what+" waits", func() bool {
			running.Go(func() {
				if permit, err := n.Scheduler.Continue(held, sched.Reads, other); err == nil {
					<-held.Done()
					permit.Release()
				}
			})
			running.Go(func() {
				if answers, err := search(); err != nil || len(answers) != 1 {
					t.Errorf("%s: %v, %v", what, answers, err)
				}
			})
			return n.Scheduler.IsWaiting(sched.Reads, site.Account())
		})
		release()
		running.Wait()
	}
}
