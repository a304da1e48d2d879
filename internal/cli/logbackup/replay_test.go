package logbackup

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/wire"
)

// threeSegments has an act in each. It gives their paths, and the acts' lines.
func threeSegments(t *testing.T) (tape *tape, paths []string, acts []uint64) {
	if testing.Short() {
		t.Skip("it waits for a disk")
	}
	t.Parallel()
	tape = newModel(t).newTape()
	tape.takeFull()
	for range 3 {
		acts = append(acts, tape.addUser())
		tape.tick(250)
		tape.save()
		tape.segment.close()
	}
	return tape, must(tape.chain.segments()), acts
}

func allowMissing(o *ReplayOptions) { o.AllowMissing = true }

func TestAReplayRefusesALogWithAHoleUnlessItIsToldToStopThere(t *testing.T) {
	for name, spoil := range map[string]func(path string){
		"a flipped head":  func(path string) { flip(path, 10) },
		"a flipped body":  func(path string) { flip(path, -1) },
		"a short segment": func(path string) { ensure(os.Truncate(path, 100)) },
		"no segment":      func(path string) { ensure(os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			tape, paths, acts := threeSegments(t)
			spoil(paths[1])
			if _, _, err := replayOf(t, tape.dir); err == nil || !strings.Contains(err.Error(), "missing or damaged, before or in "+paths[2]) {
				t.Errorf("the replay got %v", err)
			}
			if r, _, err := replayOf(t, tape.dir, allowMissing); err != nil || r.AuditEntries != acts[0] || len(r.Warnings) != 1 {
				t.Errorf("it comes to act %d, and not %d, with the warnings %q: %v", r.AuditEntries, acts[0], r.Warnings, err)
			}
		})
	}
}

func TestAReplayTellsOfATornEnd(t *testing.T) {
	tape, paths, acts := threeSegments(t)
	flip(paths[2], -1)
	r, out, err := replayOf(t, tape.dir)
	if err != nil || r.AuditEntries != acts[1] || len(r.Warnings) != 1 || !strings.Contains(r.Warnings[0], "no whole record") {
		t.Fatalf("it comes to act %d, and not %d, with the warnings %q: %v", r.AuditEntries, acts[1], r.Warnings, err)
	}
	if s := must(backup.CheckFile(out)); s.Checksum != r.Checksum || s.AuditEntries != acts[1] || !s.Time.Equal(tape.now().Add(-250e6)) {
		t.Errorf("the file is %+v, and the replay has said %+v", s, r.Summary)
	}
}

func TestAReplayComparesTheLogHashAndTheState(t *testing.T) {
	for words, spoil := range map[string]func(*wire.LogBatch){
		"the state differs":         func(b *wire.LogBatch) { b.State.Check++ },
		"differs from the one":      func(b *wire.LogBatch) { b.State.Rows++ },
		"do not match the log hash": func(b *wire.LogBatch) { b.Entries[len(b.Entries)-1]++ },
		"not match the log hash":    func(b *wire.LogBatch) { b.After.Hash ^= 1; b.End.Hash ^= 1 },
	} {
		t.Run(words, func(t *testing.T) {
			tape, _, acts := threeSegments(t)
			tape.addUser()
			b := tape.batchAfter(tape.saved)
			spoil(&b)
			tape.write(&b)
			if _, _, err := replayOf(t, tape.dir); err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("the replay got %v", err)
			}
			if r, _, err := replayOf(t, tape.dir, allowMissing); err != nil || r.AuditEntries != acts[2] {
				t.Errorf("it comes to act %d, and not %d: %v", r.AuditEntries, acts[2], err)
			}
		})
	}
}

func TestAnEarlierChainDoesNotPassForALaterOneThatHasLostItsFullBackup(t *testing.T) {
	tape, _, acts := threeSegments(t)
	first := tape.chain.dir
	tape.addUser()
	tape.beginChain(false)
	tape.takeFull()
	tape.save()
	ensure(os.Remove(filepath.Join(tape.chain.dir, fullFile)))
	if _, _, err := replayOf(t, tape.dir); err == nil || !strings.Contains(err.Error(), "does not go on from") {
		t.Errorf("the replay got %v", err)
	}
	if r, _, err := replayOf(t, first); err != nil || r.AuditEntries != acts[2] {
		t.Errorf("the first chain alone comes to act %d, and not %d: %v", r.AuditEntries, acts[2], err)
	}
}

func TestRecordsThatWereWrittenAgainAfterAFailedSyncCountOnce(t *testing.T) {
	tape, _, _ := threeSegments(t)
	tape.tick(250)
	tape.save()
	before := tape.saved
	tape.addUser()
	tape.save()
	tape.segment.close()
	tape.saved = before
	act := tape.addUser()
	tape.save()
	r, _, err := replayOf(t, tape.dir)
	if err != nil || r.AuditEntries != act || len(r.List.Users) != 5 || must(resume(must(listChains(tape.dir)))).end != tape.end() {
		t.Errorf("the replay gives %+v: %v", r, err)
	}
	if !slices.Equal(r.Warnings, nil) {
		t.Error(r.Warnings)
	}
}

// Folders are stored data, so every later release must read this.
func TestTheFormatOfARecordIsFixed(t *testing.T) {
	entry := &pb.Entry{Term: new(uint64(2)), Index: new(uint64(8)), Data: []byte("data")}
	batch := wire.LogBatch{Incarnation: 3, After: wire.LogPosition{Index: 7, Hash: 1}, Entries: ledger.AppendEntries(nil, entry)}
	batch.End = wire.LogPosition{Index: 8, Hash: replica.LogHashAfter(1, entry)}
	batch.State = &wire.LogState{SavedLog: wire.SavedLog{AuditPoint: wire.AuditPoint{Incarnation: 3, AuditEntries: 4}, ClockMs: 5}, Time: noon, Checks: 6, Check: 7, Rows: 8}
	stored := must(os.ReadFile("testdata/record"))
	records, torn := parseSegment(stored)
	if len(records) != 1 || torn != 0 || !records[0].Confirms || !reflect.DeepEqual(must(records[0].batch(nil)), batch) || runOf(&batch).Check() != nil {
		t.Errorf("it reads as %+v", records)
	}
	if written := must(encodeRecord(&batch, true, nil)); !bytes.Equal(written, stored) {
		t.Errorf("it is written as %q", written)
	}
}
