package fsm

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// recordFrom is a record of one upload that the holders synced in an epoch.
func recordFrom(content wire.Content, epoch uint64, holders ...uint64) exchange.Command {
	upload := exchange.Upload{Revision: 1, Generation: 1, Digest: content.Digest(), Positives: []byte{1}}
	return exchange.Command{Record: &exchange.Record{Epoch: epoch, Holders: holders, Uploads: []exchange.Upload{upload}}}
}

// A holder may have lost its disk between two epochs, so its claim from the earlier one proves nothing.
func TestARecordCountsOnlyInItsEpochAndFromAMajority(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	content := wire.NewContent(1, []byte{1}, []byte{7})
	epoch := r.members.Epoch
	if r.apply(recordFrom(content, epoch-1, 1)).Verdicts != nil {
		t.Error("a record of the epoch before was judged")
	}
	if r.apply(recordFrom(content, epoch)).Verdicts != nil {
		t.Error("a record with no holder was judged")
	}
	if r.apply(recordFrom(content, epoch, 1)).Verdicts == nil {
		t.Error("a record of this epoch from a majority was void")
	}
}

// The payload store may drop an unused payload once its stamp is below the cutoff that it was given.
func TestAPayloadIsKeptForAsLongAsARecordMayNameIt(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	content := wire.NewContent(1, []byte{1}, []byte{7})
	const stampMs = 0
	if err := r.payloads.Put([]payload.Item{{Digest: content.Digest(), Data: content}}, stampMs); err != nil {
		t.Fatal(err)
	}
	const stepMs = 1000
	for ms := uint64(0); ms < exchange.GraceMs; ms += stepMs {
		r.apply(exchange.Command{Tick: &exchange.Tick{FromMs: ms, StepMs: stepMs}})
	}
	// Nothing should happen, so there is no event to wait for. The store looks for garbage ten times a second.
	time.Sleep(time.Second)
	if r.apply(recordFrom(content, r.members.Epoch, 1)).Verdicts == nil {
		t.Fatal("the record was void at the last moment at which it should count")
	}
	if !r.payloads.Has(content.Digest()) {
		t.Error("the record got its receipt, but the payload had been collected")
	}
}

// The log is trimmed up to a checkpoint, so the state is then the only copy of those entries' effects.
func TestACheckpointSurvivesAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log := slog.New(slog.DiscardHandler)
	r := &rig{members: alone(), payloads: must(payload.Open(vfs.NewMem(), "payloads", payload.Options{Log: log}))}
	defer r.payloads.Close()
	store := must(state.Open(disk, "state", log))
	defer store.Close()
	r.Machine = must(New("a", store, r.payloads))
	r.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 1}})
	index := must(r.Checkpoint())

	reopened := must(state.Open(disk.CrashClone(vfs.CrashCloneCfg{}), "state", log))
	defer reopened.Close()
	_, at, err := reopened.Load()
	if err != nil || at.Index != index {
		t.Errorf("the checkpoint was at %d, but after the power cut the state is at %d: %v", index, at.Index, err)
	}
}
