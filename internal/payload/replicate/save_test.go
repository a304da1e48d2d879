package replicate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
)

func TestSaveReturnsAMajorityThatHasThem(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 3, 5} {
		nodes := startNodes(t, count, "")
		var savers sync.WaitGroup
		for i, size := range []int{0, 1, 7000, 7000, 7000, 7000, 100_000, 4 << 20} {
			savers.Go(func() {
				n, items := nodes[i%count], newItems(1+i%3, size)
				replicas, err := n.Save(t.Context(), n.Membership(), items, 1)
				if err != nil || !n.Membership().IsMajority(replicas) {
					t.Errorf("%d nodes: replicas %v, %v", count, replicas, err)
				}
				for _, replica := range replicas {
					if holder := nodes[replica-1]; !holder.has(items) || holder.markerUpdates.Load() == 0 {
						t.Errorf("replica %d was counted without the items, or without its witness", replica)
					}
				}
			})
		}
		savers.Wait()
	}
}

// More is saved than the queues of a link and a store hold together, so waiting for either would hang.
func TestAStalledDiskHoldsNobodyBack(t *testing.T) {
	t.Parallel()
	for stalled, saves := range map[int]int{0: 36, 2: 72} {
		nodes := startNodes(t, 3, t.TempDir())
		nodes[stalled].stall.Lock()
		items := newItems(1, 2<<20)
		for range saves {
			replicas, err := nodes[0].save(t.Context(), items)
			if err != nil || slices.Contains(replicas, nodes[stalled].replica) {
				t.Errorf("replicas %v, %v", replicas, err)
			}
		}
		l := nodes[0].linkTo(&nodes[0].Membership().Members[2])
		eventually(t, "the queue empties", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.queueBytes == 0
		})
		nodes[stalled].stall.Unlock()
	}
}

// saveLater starts a Save, and requires that it does not return by itself.
func saveLater(t *testing.T, n *node) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := n.save(t.Context(), newItems(2, 100))
		result <- err
	}()
	select {
	case err := <-result:
		t.Fatalf("returned without a majority: %v", err)
	case <-time.After(2 * retryRefused):
	}
	return result
}

func TestSaveResendsAfterABlackHole(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	nodes[2].outages.Add(1)
	_, err := nodes[0].save(t.Context(), newItems(1, 100))
	must(t, err)
	nodes[1].outages.Add(1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := nodes[0].save(ctx, newItems(1, 100)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with no majority: %v", err)
	}
	result := saveLater(t, nodes[0])
	nodes[1].outages.Add(1)
	must(t, <-result)
}

func TestANodeCountsOnlyWhenSound(t *testing.T) {
	t.Parallel()
	for fenced := range 2 {
		nodes := startNodes(t, 3, "")
		nodes[fenced].fenced.Store(true)
		nodes[2].fenced.Store(true)
		result := saveLater(t, nodes[0])
		nodes[fenced].fenced.Store(false)
		must(t, <-result)
	}
}

func TestAnotherReplicaDoesNotCountAndANewMembershipEndsTheWait(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	m := &ledger.Membership{Epoch: 2, Members: slices.Clone(nodes[0].Membership().Members)}
	m.Members[1].Replica, m.Members[2].Voter, m.Members[2].Heir = 7, false, true
	nodes[0].membership.Store(m)
	result := saveLater(t, nodes[0])
	nodes[0].membership.Store(&ledger.Membership{Epoch: 3, Members: m.Members})
	if err := <-result; !errors.Is(err, ErrNewMembership) {
		t.Fatal(err)
	}
}

// saveAmongHeardPeers gives the outcome of a Save that counted no peer as out. Beside a full disk, Save rightly gives up
// on a peer that has been silent for too long, as any can be on a busy machine. The test fails if that peer was not.
func saveAmongHeardPeers(t *testing.T, n *node) (err error) {
	t.Helper()
	eventually(t, "a save that hears every peer", func() bool {
		heardBefore := map[string]time.Time{}
		members := n.Membership().Members
		for i := range members {
			if members[i].Name != n.self {
				heardBefore[members[i].Name] = n.linkTo(&members[i]).health.HeardAt()
			}
		}
		_, err = n.save(t.Context(), newItems(1, 100))
		var noRoom *NoRoom
		if !errors.As(err, &noRoom) {
			return true
		}
		for _, name := range noRoom.Out {
			heard, isPeer := heardBefore[name]
			if !isPeer || time.Since(heard) <= silenceTimeout {
				t.Fatalf("%s was not silent: %v", name, err)
			}
		}
		return len(noRoom.Out) == 0
	})
	return err
}

func TestFullDisksAreToldApart(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	setFull := func(n *node, full bool) {
		usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29}
		if full {
			usage.AvailBytes = 1 << 20
		}
		n.disk.TestingSetDiskUsage(usage)
		eventually(t, "the store notices", func() bool { return n.store.Stats().Full == full })
	}
	setFull(nodes[0], true)
	must(t, saveAmongHeardPeers(t, nodes[0]))
	setFull(nodes[1], true)
	for _, n := range nodes {
		if err := saveAmongHeardPeers(t, n); !errors.Is(err, payload.ErrDiskFull) {
			t.Fatalf("with two of three full: %v", err)
		}
	}
	setFull(nodes[1], false)
	must(t, saveAmongHeardPeers(t, nodes[0]))
}

func TestAFullDiskBesideANodeThatIsNotSoundEndsTheWait(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	nodes[1].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 20})
	eventually(t, "the store notices", func() bool { return nodes[1].store.Stats().Full })

	// A disk that is only slow is waited for.
	nodes[2].stall.Lock()
	result := saveLater(t, nodes[0])
	nodes[2].stall.Unlock()
	must(t, <-result)

	nodes[2].fenced.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, err := nodes[0].save(ctx, newItems(1, 100)); !errors.Is(err, payload.ErrDiskFull) || ctx.Err() != nil {
		t.Fatal(err)
	}
}
