package fsm

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// newSwitchingRig has no exchange yet. Its store calls atSwitch, if that is set, just before it makes another database current.
func newSwitchingRig(t *testing.T, atSwitch *atomic.Pointer[func() error]) *rig {
	log := slog.New(slog.DiscardHandler)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if do := atSwitch.Load(); do != nil && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "marker.state") {
			return (*do)()
		}
		return nil
	}))
	payloads := must(payload.Open(vfs.NewMem(), "payloads", payload.Options{Log: log}))
	store := must(state.Open(fs, "state", log))
	t.Cleanup(func() {
		payloads.Close()
		store.Close()
	})
	return &rig{Machine: must(New("a", store, payloads)), payloads: payloads, members: alone()}
}

func crowdOfOneNode() (commands []exchange.Command, beforeExpiry int) {
	commands, beforeExpiry = crowdCommands()
	for _, c := range commands {
		if c.Record != nil {
			c.Record.Epoch, c.Record.Holders = 1, []uint64{1}
		}
	}
	return commands, beforeExpiry
}

func (r *rig) snapshotBytes() []byte {
	_, rows, err := r.Snapshot()
	defer must(rows, err).Close()
	return must(io.ReadAll(rows))
}

// bytesOfStates estimates the live memory that package exchange has allocated.
func bytesOfStates() (total int64) {
	runtime.GC()
	runtime.GC() // the profile is a collection behind
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count+100)
	count, _ = runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		for frames, more := runtime.CallersFrames(record.Stack()), true; more; {
			var frame runtime.Frame
			if frame, more = frames.Next(); strings.Contains(frame.Function, "internal/exchange.") {
				total += record.InUseBytes()
				break
			}
		}
	}
	return total
}

func TestASnapshotTakesTheMemoryOfOneState(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1024
	var atSwitch atomic.Pointer[func() error]
	r := newSwitchingRig(t, &atSwitch)
	commands, beforeExpiry := crowdOfOneNode()
	for _, c := range commands[:beforeExpiry] {
		r.apply(c)
	}
	snapshot := r.snapshotBytes()
	must(r.Restore(bytes.NewReader(snapshot)))
	one := bytesOfStates()

	var config *exchange.Config // as a request that is under way has it
	r.View(func(s *exchange.State) { config = &s.Exchanges[0].Config })
	var during int64
	atSwitch.Store(new(func() error {
		during = bytesOfStates()
		return nil
	}))
	must(r.Restore(bytes.NewReader(snapshot)))
	if one < crowdSites*crowdShards*32 || during == 0 || during > one+one/3 {
		t.Errorf("a state takes %d bytes, and %d while it is replaced", one, during)
	}
	if config.Name != "x" {
		t.Error("a request has lost its exchange's settings")
	}
}

func TestASnapshotThatFailsAfterItWasLoadedLeavesTheStateAsItWas(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	var never, atSwitch atomic.Pointer[func() error]
	leader, behind := newSwitchingRig(t, &never), newSwitchingRig(t, &atSwitch)
	commands, beforeExpiry := crowdOfOneNode()
	for i, c := range commands {
		leader.apply(c)
		if i < beforeExpiry {
			behind.apply(c)
		}
	}
	before, resets := behind.Mark().Index, behind.Resets()
	atSwitch.Store(new(func() error { return errorfs.ErrInjected }))
	if _, err := behind.Restore(bytes.NewReader(leader.snapshotBytes())); err == nil || behind.Mark().Index != before {
		t.Fatalf("the snapshot gave %v, and left the machine at %d and not %d", err, behind.Mark().Index, before)
	}
	if behind.Resets() == resets {
		t.Error("a reader who has seen the later state may go on in the earlier")
	}
	for _, c := range commands[beforeExpiry:] {
		behind.apply(c)
	}
	var got, want exchange.Checksum
	behind.ViewWithChecksum(func(s *exchange.State, _ uint64) { got = s.Checksum() })
	leader.ViewWithChecksum(func(s *exchange.State, _ uint64) { want = s.Checksum() })
	if got != want || behind.payloads.Stats().Missing != leader.payloads.Stats().Missing {
		t.Error("the log has led from there to another state, or to other payloads")
	}
}

func TestTheCountedClockIsNeverAheadOfTheStore(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	r.uses.running = true // as if a backlog were being counted
	r.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 500}})
	if r.Clock().Ms != 500 || r.CountedMs() != 0 {
		t.Errorf("the clock is at %d, and has been counted up to %d", r.Clock().Ms, r.CountedMs())
	}
	r.uses.count()
	if r.CountedMs() != 500 {
		t.Errorf("it has been counted only up to %d", r.CountedMs())
	}
}

func TestTheStoreIsToldTheLevel(t *testing.T) {
	disk, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
	payloads := must(payload.Open(disk, "payloads", payload.Options{Log: log}))
	defer payloads.Close()
	store := must(state.Open(disk, "state", log))
	defer store.Close()
	r := &rig{Machine: must(New("a", store, payloads)), payloads: payloads, members: alone()}
	r.apply(exchange.Command{Genesis: &exchange.Genesis{Level: wire.Level4}})
	for deadline := time.Now().Add(time.Minute); !slices.Contains(must(disk.List("payloads")), "0000000000000000.level4"); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the store has no file with the level")
		}
	}
}

func TestANodeThatWasAwayForLongForgetsReplacedPayloadsBeforeItListsTheirSuccessors(t *testing.T) {
	contentOf := func(value byte) payload.Item {
		content := wire.NewContent(1, []byte{1}, []byte{value})
		return payload.Item{Digest: content.Digest(), Data: content}
	}
	replaced, pinned, live, inRetention, onItsWay := contentOf(1), contentOf(2), contentOf(3), contentOf(4), contentOf(5)
	upload := func(r *rig, shard uint32, revision uint64, item payload.Item) {
		r.apply(exchange.Command{Record: &exchange.Record{StampMs: r.Clock().Ms, Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{
			{Shard: shard, Revision: revision, Generation: 1, Digest: item.Digest, Positives: []byte{1}},
		}}})
	}
	for name, c := range map[string]struct {
		replayEnd       uint64
		peersHavePinned bool
		forgets         bool
	}{
		"a node that knows its past":        {0, true, true},
		"one that may have applied more":    {ledger.UnknownEnd, true, false},
		"one whose peers have yet to repin": {0, false, false},
	} {
		settings := wire.Settings{Shards: 4, PayloadRetention: wire.Duration(5 * time.Second)}
		leader, away := newRig(t, alone(), settings), newRig(t, alone(), settings)
		for shard, item := range []payload.Item{replaced, pinned, live, inRetention} {
			upload(leader, uint32(shard), 1, item)
			upload(away, uint32(shard), 1, item)
		}
		upload(leader, 0, 2, contentOf(6))
		upload(leader, 1, 2, contentOf(7))
		for leader.Clock().Ms < 3*exchange.GraceMs {
			leader.apply(exchange.Command{Tick: &exchange.Tick{FromMs: leader.Clock().Ms, StepMs: 1000}})
		}
		upload(leader, 3, 2, contentOf(8))
		if err := errors.Join(
			away.payloads.Put([]payload.Item{replaced, pinned, live, inRetention}, 0),
			away.payloads.Put([]payload.Item{onItsWay}, leader.Clock().Ms),
		); err != nil {
			t.Fatal(err)
		}
		away.payloads.Pin([]wire.Digest{pinned.Digest}, payload.Firm)
		away.uses.collectFrom = c.replayEnd
		if !c.peersHavePinned {
			away.uses.collectAfter = time.Now().Add(time.Hour)
		}
		must(away.Restore(bytes.NewReader(leader.snapshotBytes())))
		if away.payloads.Has(replaced.Digest) == c.forgets {
			t.Errorf("%s: whether it has forgotten the replaced payload is %t", name, !c.forgets)
		}
		for i, item := range []payload.Item{pinned, live, inRetention, onItsWay} {
			if !away.payloads.Has(item.Digest) {
				t.Errorf("%s: payload %d has gone", name, i)
			}
		}
		if missing := away.payloads.Stats().Missing; missing != 3 {
			t.Errorf("%s: %d payloads are missing", name, missing)
		}
	}
}
