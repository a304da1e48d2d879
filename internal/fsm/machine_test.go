package fsm

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newMachine(t *testing.T) (*Machine, *payload.Store) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	payloads := must(payload.Open(vfs.Default, dir+"/payloads", payload.Options{Log: log}))
	store := must(state.Open(vfs.Default, dir+"/state", log))
	m := must(New("a", store, payloads))
	t.Cleanup(func() {
		m.uses.counting.Wait()
		payloads.Close()
		store.Close()
	})
	return m, payloads
}

// rig is node a's machine, with a ledger played by hand. It has one exchange and one site.
type rig struct {
	*Machine
	payloads *payload.Store
	members  *ledger.Membership
	index    uint64
}

func alone() *ledger.Membership {
	return &ledger.Membership{Epoch: 1, Members: []ledger.Member{{Name: "a", Replica: 1, Voter: true}}}
}

func newRig(t *testing.T, members *ledger.Membership, x wire.Settings) *rig {
	r := &rig{members: members}
	r.Machine, r.payloads = newMachine(t)
	adminOp := func(a exchange.AdminOp) {
		r.View(func(s *exchange.State) { a.By, _ = s.Principal(wire.HashToken("admin")) })
		a.Nonce = r.index
		r.apply(exchange.Command{AdminOp: &a})
	}
	x.Name, x.Classes, x.ItemsPerShard = "x", []string{"a"}, 1
	r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})
	adminOp(exchange.AdminOp{Create: &wire.NewExchange{Settings: x}})
	adminOp(exchange.AdminOp{Exchange: "x", Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}}}})
	return r
}

// apply returns once the entry's uses are counted.
func (r *rig) apply(c exchange.Command) exchange.Outcome {
	r.index++
	entries := []ledger.Entry{{Index: r.index, Command: c.Encode(), Membership: r.members}}
	r.Apply(entries, ledger.Mark{Index: r.index, Opaque: replica.Mark{Membership: r.members}.Encode()})
	r.uses.counting.Wait()
	return entries[0].Result.(exchange.Outcome)
}

// A wiped node is readmitted at one index, and gets a snapshot of a later one. Torture found
// such a node healthy with no payloads at all, since they counted as needed only from the snapshot on.
func TestASnapshotsPayloadsAreNeededByEarlierEntries(t *testing.T) {
	leader := newRig(t, alone(), wire.Settings{Shards: 1})
	content := wire.NewContent(1, []byte{1}, []byte{7})
	leader.apply(exchange.Command{Record: &exchange.Record{Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{
		{Revision: 1, Generation: 1, Digest: content.Digest(), Positives: []byte{1}},
	}}})
	// Its receipt is replaced, and stays within its payload retention.
	later := wire.NewContent(1, []byte{1}, []byte{8})
	leader.apply(exchange.Command{Record: &exchange.Record{Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{
		{Revision: 2, Generation: 1, Digest: later.Digest(), Positives: []byte{1}},
	}}})
	readmitted := leader.index
	leader.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 1}})

	wiped, payloads := newMachine(t)
	_, rows, err := leader.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	must(wiped.Restore(rows))
	if wiped.Whole(readmitted) {
		t.Error("the node is whole without the payload")
	}
	if err := payloads.Put([]payload.Item{{Digest: later.Digest(), Data: later}}, 0); err != nil || wiped.Whole(readmitted) {
		t.Errorf("the node is whole without the replaced payload: %v", err)
	}
	if err := payloads.Put([]payload.Item{{Digest: content.Digest(), Data: content}}, 0); err != nil || !wiped.Whole(readmitted) {
		t.Errorf("the node is not whole with the payload: %v", err)
	}
}

func TestNobodyWaitsForTheStoreWhileASnapshotArrives(t *testing.T) {
	leader, behind := newRig(t, alone(), wire.Settings{Shards: 1}), newRig(t, alone(), wire.Settings{Shards: 1})
	leader.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 1}})
	_, rows, err := leader.Snapshot()
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	stream, sender := io.Pipe()
	defer sender.Close()
	restored := make(chan ledger.Mark, 1)
	go func() {
		mark, _ := behind.Restore(stream) // the mark shows a failure
		restored <- mark
	}()
	must(io.CopyN(sender, rows, 1))

	saved := make(chan struct{})
	go behind.Saved(func(*state.Store) error { close(saved); return nil })
	select {
	case <-saved:
	case <-time.After(time.Minute):
		t.Fatal("the store cannot be used until the snapshot has arrived")
	}
	must(io.Copy(sender, rows))
	sender.Close()
	if mark := <-restored; mark.Index != leader.index {
		t.Errorf("a snapshot of entry %d has left the machine at %d", leader.index, mark.Index)
	}
}
