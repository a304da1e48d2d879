package node_test

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/virtual"
)

func TestVirtualRequestThatIsInAHungReadIsServedFromAPeersCopy(t *testing.T) {
	t.Parallel()
	virtual.Test(t, readWhileTheDiskHangs)
}

func readWhileTheDiskHangs(t *testing.T) {
	const promised = 3 * time.Second
	nodes := startNodes(t, 3, node.ListThresholds{})
	c := newCrowd(nodes[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	for _, n := range nodes {
		waitUntil(t, "every disk has the payload", func() bool { return n.Payloads.ViewStored(c.contentOf(7).Digest(), func([]byte) {}) == nil })
	}
	handler, served := api.New(c.Node, slog.New(slog.DiscardHandler)), make(chan struct{})
	c.reads.shut()
	go func() {
		defer close(served)
		for get(handler, "/shards/0").Code != http.StatusOK && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	waitUntil(t, "a read hangs", c.reads.holdsSomeone)
	select {
	case <-served:
	case <-time.After(promised):
		c.reads.open()
		<-served
		t.Error("the request waits for as long as the disk hangs")
	}
}

// requestsThatReadTheState need a receipt of revision 1 that has been replaced.
func requestsThatReadTheState(c *crowd, first uint64) map[string]func() error {
	site := node.Caller{Principal: c.sites[0], Of: crowdExchange}
	admin := node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}
	return map[string]func() error{
		"a retry": func() error {
			u, answers := new(node.Upload), make(answerChannel, 1)
			u.Init(c.sites[0], c.shape.Classes, wire.Frame{Revision: 1, Content: c.contentOf(7)}, answers)
			c.Submit(u)
			if a := <-answers; a.refusal != nil {
				return a.refusal
			}
			return nil
		},
		"a lookup": func() error {
			_, err := c.Lookup(site, []wire.Lookup{{Revision: 1, Generation: 1, Digest: c.contentOf(7).Digest()}})
			return err
		},
		"a revision's receipts": func() error {
			_, err := c.RevisionReceipts(site, 1)
			return err
		},
		"a receipt's status": func() error {
			_, err := c.ReceiptStatus(site, wire.ReceiptID{Exchange: crowdExchange, Version: first, Site: site.Name})
			return err
		},
		"an earlier list": func() error {
			barrier, err := c.Barrier()
			if err != nil {
				return err
			}
			q := node.Query{Number: first, Labels: wire.NoLabels, List: true, Permit: c.ReadPermit(c.t.Context(), site)}
			return c.Version(barrier, site, q, func(*wire.Version) {})
		},
		"its export": func() error {
			return c.Export(admin, node.ExportQuery{Shard: new(uint32(0)), Number: first}, io.Discard)
		},
		"the audit log": func() error {
			_, err := c.AuditLog(admin)
			return err
		},
	}
}

func TestRequestsThatAreInAHungReadOfTheStateAreToldToAskAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newCrowd(startNodes(t, 3, node.ListThresholds{})[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	c.upload(c.sites, 2, 8)
	var first uint64
	c.Machine.View(func(s *exchange.State) { first = s.Exchanges[c.sites[0].Exchange].NewestNumber(0) - 1 })
	requests := requestsThatReadTheState(c, first)
	for range 2 { // the rows of the last save are still in memory
		c.advanceClock(c.Machine.Clock().Ms + 1)
		require(t, c.Machine.Saved(func(*state.Store) error { return nil }))
	}
	c.stateReads.shut() // before there is a file, so that nothing of it is cached
	stop := time.AfterFunc(20*time.Second, c.stateReads.open)
	_, err := c.Machine.Checkpoint()
	require(t, err)

	var answering sync.WaitGroup
	for what, request := range requests {
		answering.Go(func() {
			if refusal := wire.AsRefusal(request()); refusal == nil || refusal.Final {
				t.Errorf("%s waits for as long as the disk hangs, or is refused for good: %v", what, refusal)
			}
		})
	}
	answering.Wait()
	stop.Stop()
	c.stateReads.open()
	for what, request := range requests {
		waitUntil(t, what+" is served once the disk reads", func() bool { return request() == nil })
	}
}

// backupOutcome is nil if the node has written a whole backup.
func backupOutcome(c *crowd, admin node.Caller) error {
	var stream bytes.Buffer
	if err := c.Backup(admin, &stream, true); err != nil {
		return err
	}
	parts, err := wire.NewPartReader(&stream, wire.MediaBackup, new(wire.Backup))
	for err == nil {
		_, _, err = parts.Next()
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func TestABackupThatIsInAHungReadIsToldToAskAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, hang := range map[string]func(*testing.T, []*testNode){
		"of the state": func(t *testing.T, nodes []*testNode) {
			nodes[0].stateReads.shut() // before there is a file, so that nothing of it is cached
			_, err := nodes[0].Machine.Checkpoint()
			require(t, err)
		},
		"of a payload that no peer gives": func(_ *testing.T, nodes []*testNode) {
			for _, n := range nodes {
				n.reads.shut()
			}
			nodes[0].knowsOfHungRead.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startNodes(t, 3, node.ListThresholds{})
			c := newCrowd(nodes[0], 1, 1, oneValue)
			admin := node.Caller{Principal: c.principal(adminToken)}
			c.upload(c.sites, 1, 7)
			for _, n := range nodes {
				waitUntil(t, "every disk has the payload", func() bool { return n.Payloads.Has(c.contentOf(7).Digest()) })
			}
			mend := func() {
				for _, n := range nodes {
					n.reads.open()
					n.stateReads.open()
					n.knowsOfHungRead.Store(false)
				}
			}
			defer mend()
			hang(t, nodes)
			defer time.AfterFunc(time.Minute, mend).Stop()
			if err := backupOutcome(c, admin); !wire.IsRefusal(err, wire.Unavailable) && !wire.IsRefusal(err, wire.NoQuorum) {
				t.Errorf("the backup waits for as long as the disk hangs, or is refused for good: %v", err)
			}
			mend()
			waitUntil(t, "a backup is made once the disk reads", func() bool { return backupOutcome(c, admin) == nil })
		})
	}
}

func TestANodeThatCannotSaveItsStateRefusesABackup(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	admin := node.Caller{Principal: c.principal(adminToken)}
	c.stateWrites.shut()
	var saving sync.WaitGroup
	defer saving.Wait()
	defer c.stateWrites.open()
	defer time.AfterFunc(time.Minute, c.stateWrites.open).Stop()
	c.administer("", exchange.AdminOp{Note: "unflushed"})
	saving.Go(func() { _, _ = c.Machine.Checkpoint() })
	waitUntil(t, "the flush waits", c.stateWrites.holdsSomeone)
	if err := backupOutcome(c, admin); !wire.IsRefusal(err, wire.Unavailable) {
		t.Errorf("the backup waits for as long as the disk is full, or is refused for good: %v", err)
	}
	c.stateWrites.open()
	waitUntil(t, "a backup is made once there is room", func() bool { return backupOutcome(c, admin) == nil })
}
