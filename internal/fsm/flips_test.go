package fsm

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

// saveAnew gives the snapshot of a store that has only these rows, and what comes of sending that and of loading them.
func saveAnew(c *exchange.Changes) (snapshot []byte, sending, loading error) {
	store := must(state.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler)))
	defer store.Close()
	must(0, store.Save(c, state.Position{Index: 1}))
	_, _, loading = store.Load()
	_, rows, err := store.Snapshot()
	must(0, err)
	snapshot, sending = io.ReadAll(rows)
	return snapshot, sending, loading
}

// The files' checksums are made from the rows as they then are. A wrong row in a backup would be every node's after a restore.
func TestARowInWhichABitHasFlippedOnItsWayToTheDiskIsNeitherLoadedNorSent(t *testing.T) {
	r, script := newRigInMemory(t), &randomScript{random: rand.New(rand.NewPCG(1, 0))}
	for range 200 {
		r.apply(script.next(r.state))
	}
	r.apply(exchange.Command{Piece: &exchange.Piece{Bytes: []byte("part")}})
	c := r.state.TakeChanges()
	want, sending, loading := saveAnew(c)
	must(0, errors.Join(sending, loading))

	// The archive has its own tests. First and Offset only give rows their order.
	last := map[string]bitflip.Place{}
	for _, root := range []any{c.Slots.At(c.Slots.Len() - 1), c} {
		for _, place := range bitflip.Places(root, "Slots", "Archived", "lastArchived", "archivedBefore", "siteRows", "First", "Offset") {
			last[place.Path] = place
		}
	}
	for _, path := range []string{".Receipt.Version", ".Windows.Payloads.Digest", ".Samples.Value.Values", ".Trends.Value.BestSites", ".AuditEntries.What"} {
		if last[path].Flip == nil {
			t.Fatalf("the commands have made no %s", path)
		}
	}
	for path, place := range last {
		place.Flip()
		got, sending, loading := saveAnew(c)
		place.Flip()
		if !bytes.Equal(got, want) && (sending == nil || loading == nil) {
			t.Errorf("after a flip in %s, sending gives %v and loading gives %v", path, sending, loading)
		}
	}
}

// The flip is found by a command, which then checksums and saves the site as it is.
func TestAStateWhoseSealIsBrokenIsNotSaved(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	must(r.Checkpoint())
	r.state.Exchanges[0].Sites[0].Withdrawn = true
	r.apply(exchange.Command{SetPlan: &exchange.SetPlan{By: exchange.Principal{Role: wire.RoleSite}, Plan: []byte{1}}})
	if _, err := r.Checkpoint(); err == nil {
		t.Error("the log from which the state could be made again may be trimmed")
	}
	must(0, r.load())
	if r.state.Exchanges[0].Sites[0].Withdrawn {
		t.Error("after a restart the site is withdrawn, and nothing notices")
	}
}

// A wrong clock would free the payloads whose records are still on their way.
func TestAStateWhoseSealIsBrokenFreesNoPayload(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	r.state.ClockMs ^= 1 << 40
	r.apply(exchange.Command{Tick: &exchange.Tick{}})
	if counted := r.uses.counted.Load(); counted == r.index {
		t.Error("the payload store has been given the wrong clock")
	}
}

// Each row in turn is filed under another site, where no search for it looks. The rest of it, and its checksum, are right.
func TestAnArchivedRowInWhoseKeyABitHasFlippedIsNotPassedOver(t *testing.T) {
	const revisions = 4
	uploadOf := func(revision uint64) exchange.Upload {
		return exchange.Upload{Revision: revision, Generation: 1, Digest: wire.Digest{byte(revision)}, Positives: []byte{1}}
	}
	for hidden := range revisions - 1 {
		r := newRig(t, alone(), wire.Settings{Shards: 1, ReceiptRetention: wire.Duration(time.Hour)})
		for revision := range uint64(revisions) {
			r.apply(exchange.Command{Record: &exchange.Record{Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{uploadOf(revision + 1)}}})
		}
		c := r.state.TakeChanges()
		c.Archived.At(hidden).Site ^= 1
		must(0, r.store.Save(c, state.Position(r.mark)))
		r.state.TakeChanges() // so that only the store has them

		wanted := uint64(hidden + 1) // its revision and its version
		for _, search := range []exchange.Search{{MaxRevision: wanted, MaxVersion: math.MaxUint64}, {MaxRevision: revisions, MaxVersion: wanted}} {
			searches := []exchange.Search{search}
			if err := r.Archive().Search(0, 0, searches); err == nil {
				t.Errorf("the search for receipt %d finds %+v, and nothing has noticed", wanted, searches[0].Found)
			}
		}
		if r.state.CheckIntact() == nil {
			t.Error("the node goes on answering")
		}
	}
}

func TestANodeIsNotWholeAfterACountOfUsesThatAFlipHasCutShort(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	r.apply(exchange.Command{Record: &exchange.Record{Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{
		{Revision: 1, Generation: 1, Digest: wire.Digest{1}, Positives: []byte{1}},
	}}})
	r.state.MarkCorrupt(1)
	r.uses.recount(r.state, r.index, r.members)
	if r.Whole(r.index) || r.HasAllWithinReach(r.index) {
		t.Error("the node is whole without the payload")
	}
}
