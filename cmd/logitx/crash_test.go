package main

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// sender uploads one new shard after another to one node, and never retries.
type sender struct {
	site     *client.Client
	node     int
	receipts []*wire.Receipt // by shard; nil where none came
	got      atomic.Int64
}

const (
	sendersPerNode  = 2
	receiptsPerKill = 5
)

// during keeps every sender busy from some receipts before the fault until the fault has returned.
// A sender stops at its first failure, so what was in flight at the fault is left in doubt.
func during(d desk, senders []*sender, fault func()) {
	var over atomic.Bool
	var sending sync.WaitGroup
	defer sending.Wait()
	defer over.Store(true)
	var faulty atomic.Bool
	for _, s := range senders {
		s.got.Store(0)
		sending.Go(func() {
			for !over.Load() {
				receipt, err := d.uploadAt(s.site, s.node, uint32(len(s.receipts)), 1)
				if err != nil && !faulty.Load() {
					continue
				}
				if s.receipts = append(s.receipts, receipt); err != nil {
					return
				}
				s.got.Add(1)
			}
		})
	}
	for _, s := range senders {
		await(d.T, "receipts", func() bool { return s.got.Load() >= receiptsPerKill })
	}
	faulty.Store(true)
	fault()
}

// settle checks at one node that every receipt is listed, and only then that a retry gets the same one:
// the other way round, the retry could put back what was lost. It gives those in doubt their receipts.
func settle(d desk, senders []*sender, node int) {
	var checking sync.WaitGroup
	for _, s := range senders {
		checking.Go(func() {
			name := s.site.Credentials().Name
			for shard, had := range s.receipts {
				listed := func() (versions []uint64) {
					v, _ := insist(d, func() (*wire.Version, error) {
						q := client.Query{Shard: uint32(shard), Labels: wire.ExactLabels, List: true}
						return s.site.VersionAt(d.Context(), node, "xray", q, new(bytes.Buffer))
					})
					for i := 0; v != nil && i < len(v.List); i++ {
						if v.List[i].Site == name {
							versions = append(versions, v.List[i].Version)
						}
					}
					return versions
				}
				before := listed()
				if had != nil && (len(before) != 1 || before[0] != had.Version) {
					d.Errorf("node%d lists %v in place of %s", node+1, before, had.ID)
				}
				again := d.upload(s.site, node, uint32(shard), 1)
				if had != nil && again != *had || len(before) > 0 && again.Version != before[0] {
					d.Errorf("a retry at node%d got %v; the receipt was %v, and listed were %v", node+1, again, had, before)
				}
				if had == nil && fmt.Sprint(listed()) != fmt.Sprint([]uint64{again.Version}) {
					d.Errorf("node%d does not list %s exactly once", node+1, again.ID)
				}
				s.receipts[shard] = &again
			}
		})
	}
	checking.Wait()
}

func TestKillingAnyNodeAndThenAllLosesNoReceipt(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	d.run("exchange create xray --classes a,b,c --shards 100000 --items-per-shard 50")
	var senders []*sender
	for i := range 3 * sendersPerNode {
		d.run(fmt.Sprintf("site add site%d --exchange xray --out site%[1]d.json", i))
		senders = append(senders, &sender{site: d.client(fmt.Sprintf("site%d.json", i)), node: i % 3})
	}
	pids := []int{d.pid(1), d.pid(2), d.pid(3)}

	// The leader goes first; else it could be the one node that elections happen to spare.
	first := int(parse[wire.Status](d.run("status --wait --json")).Leader[len("node")] - '1')
	for i := range 3 {
		victim := (first + i) % 3
		during(d, senders, func() { d.kill(pids[victim]) })
		settle(d, senders, (victim+1)%3)
		pids[victim] = d.serve(victim + 1).Pid
		d.run("status --wait --timeout 2m")
	}

	during(d, senders, func() { d.kill(pids...) })
	for node := range 3 {
		d.serve(node + 1)
	}
	for node := range 3 {
		settle(d, senders, node)
	}
}

func TestAPayloadThatIsReallyGoneIsReported(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run("exchange create xray --classes a,b,c --shards 10 --items-per-shard 50")
	d.run("site add site --exchange xray --out site.json")
	d.upload(d.client("site.json"), 0, 0, 1)
	d.kill(d.pid(1))
	ensure(os.RemoveAll(d.file("node1/payloads")))
	d.serve(1)
	await(t, "the loss to be reported", func() bool {
		status, _, _ := d.try("status")
		return strings.Contains(status, "no node had their content: 1. The last was receipt xray:0:1:site, of site site on shard 0.")
	})
	d.run("exchange lost xray", "xray:0:1:site")
	d.run("audit-log", "xray:0:1:site")
	d.run("status --wait")
	d.run("verify")
	d.run("backup after-the-loss")
	d.run("verify after-the-loss")
}
