package compat

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

// A backup has the rows that the old release had at one entry of its log, with the hash of all its states until then.
// "disk" has that log from its first entry, and "restored" has saved rows and the log that follows them.
func TestAnOldLogGivesTheSameRowsAndHashes(t *testing.T) {
	forEachLevel(t, func(t *testing.T, commit string) {
		dir := unpack(t, commit)
		met := map[string]bool{}
		for disk, backup := range map[string]string{"disk": "backup", "restored": "backup-of-restored"} {
			data := filepath.Join(dir, disk, "data")
			if commit != level0 { // those releases save their rows when they stop, so they are past the backup
				if disk == "restored" {
					continue
				}
				require(t, os.RemoveAll(filepath.Join(data, server.StateDir)))
			}
			want := snapshotIn(filepath.Join(dir, backup))
			m := &watched{Machine: openMachine(t, vfs.Default, data), met: met, savesFirst: commit != level0}
			if fromTheStart := m.Mark().Index == 0; fromTheStart != (disk == "disk") {
				t.Fatalf("the rows of %s stand at entry %d", disk, m.Mark().Index)
			}
			m.until = must(openMachine(t, vfs.NewMem(), "").Restore(bytes.NewReader(want))).Index
			cluster := readJSON[recorded](t, dir, disk, "answers.json").Cluster
			require(t, ledger.Replay(vfs.Default, filepath.Join(data, server.LedgerDir), cluster, m, quiet))
			expectRows(t, m.Machine, want)
		}
		for _, kind := range []string{
			"Record", "Piece", "Tick", "SetPlan", "RegisterModels", "Genesis", "BeginIncarnation", "RecordScore", "OpenInquiry", "DeclareLost", "RecordQuality",
			"Create", "Change", "Enrol", "Amend", "Manifest", "Validation", "AdminTokenHash", "Staged", "Note", "NodeChange",
		} {
			if !met[kind] && (commit == level0 || kind != "BeginIncarnation") { // only "restored" has that
				t.Errorf("the logs have no %s", kind)
			}
		}
	})
}

func TestRandomOldLogsGiveTheSameRowsAndHashes(t *testing.T) {
	if !replayRandomLogs(t, level0)["RecordTurnedAway"] {
		t.Error("the logs have no RecordTurnedAway")
	}
}

var kindsOfLevel1 = []string{
	"Record", "Piece", "Tick", "SetPlan", "RegisterModels", "Genesis", "BeginIncarnation", "RecordScore", "OpenInquiry", "DeclareLost",
	"RecordTurnedAway", "RecordQuality", "RecordTriage", "RecallGeneration", "SetLevel",
	"Create", "Change", "Delete", "Enrol", "Amend", "Join", "Manifest", "Validation", "Audit", "AdminTokenHash", "AddUser", "ChangeUser", "BackedUp", "Staged",
}

var kindsOfLevel2 = slices.Concat(kindsOfLevel1, []string{"HearSite", "isGivenUp", "KeepsMuted", "RevokeAdmins", "AwaitsUploads"})

func TestRandomLogsOfLevel1GiveTheSameOutcomesRowsAndHashes(t *testing.T) {
	defer func(slots int) { exchange.FewestSlotsToFree = slots }(exchange.FewestSlotsToFree)
	exchange.FewestSlotsToFree = 0 // as when the logs were written
	met := replayRandomLogs(t, level1)
	for _, kind := range kindsOfLevel1 {
		if !met[kind] {
			t.Errorf("the logs have no %s", kind)
		}
	}
}

func TestRandomLogsOfLevel2GiveTheSameOutcomesRowsAndHashes(t *testing.T) {
	defer func(slots int) { exchange.FewestSlotsToFree = slots }(exchange.FewestSlotsToFree)
	exchange.FewestSlotsToFree = 0 // as when the logs were written
	met := replayRandomLogs(t, level2)
	for _, kind := range kindsOfLevel2 {
		if !met[kind] {
			t.Errorf("the logs have no %s", kind)
		}
	}
}

func TestRandomLogsOfLevel3GiveTheSameOutcomesRowsAndHashes(t *testing.T) {
	defer func(slots int) { exchange.FewestSlotsToFree = slots }(exchange.FewestSlotsToFree)
	exchange.FewestSlotsToFree = 0 // as when the logs were written
	met := replayRandomLogs(t, level3)
	for _, kind := range slices.Concat(kindsOfLevel2, []string{"LogSaved", "StopLogBackup", "Open", "Insists"}) {
		if !met[kind] {
			t.Errorf("the logs have no %s", kind)
		}
	}
}

// replayRandomLogs gives the kinds of command that it has met.
func replayRandomLogs(t *testing.T, commit string) (met map[string]bool) {
	var logs []struct {
		Commands [][]byte
		Hashes   []uint64
		// The logs of level 0 have no Outcomes, and no snapshot to Start from.
		Outcomes              []string
		Start, Mark, Snapshot []byte
	}
	require(t, gob.NewDecoder(bytes.NewReader(must(os.ReadFile(filepath.Join(unpack(t, commit), "random-logs.gob"))))).Decode(&logs))
	met = map[string]bool{}
	for number, log := range logs {
		m := &watched{Machine: openMachine(t, vfs.NewMem(), ""), until: math.MaxUint64, met: met}
		if log.Start != nil {
			must(m.Restore(bytes.NewReader(log.Start)))
		}
		members := must(new(ledger.MarkReader).Membership(ledger.Mark{Index: 1, Opaque: log.Mark}))
		for i, command := range log.Commands {
			decoded := must(exchange.Decode(command))
			if decoded.SetLevel != nil {
				m.save()
			}
			if decoded.RecordScore != nil { // the level chooses its form, and is not saved
				m.View(func(s *exchange.State) { decoded.RecordScore.Level = s.Level })
			}
			// The release before must be able to read what this one proposes. An override's prefix is not part of that.
			if again := decoded.Encode(); levelOf[commit] >= wire.Level2 && !isGivenUp(command) && !bytes.HasSuffix(command, again) {
				t.Fatalf("entry %d of log %d was\n%q\nand is written as\n%q", i, number, command, again)
			}
			index := m.Mark().Index + 1
			entries := []ledger.Entry{{Index: index, Command: command, Membership: members}}
			m.Apply(entries, ledger.Mark{Index: index, Opaque: log.Mark})
			if got := describe(entries[0].Result.(exchange.Outcome)); log.Outcomes != nil && got != log.Outcomes[i] {
				t.Fatalf("entry %d of log %d gave %q, and gives %q. It is\n%q", index, number, log.Outcomes[i], got, command)
			}
			var hash uint64
			m.View(func(s *exchange.State) { hash = s.Hashes.State })
			if hash != log.Hashes[i] {
				t.Fatalf("log %d gives another hash from entry %d on. The entries before it are\n%q", number, index, log.Commands[max(i-8, 0):i])
			}
		}
		expectRows(t, m.Machine, log.Snapshot)
	}
	return met
}

func isGivenUp(command []byte) bool { return bytes.HasPrefix(command, exchange.GivenUp()) }

// describe leaves out the words of a refusal. Where the state remembers those, its hash covers them.
func describe(o exchange.Outcome) string {
	reason := func(r *wire.Refusal) (reason wire.Reason) {
		if r != nil {
			reason = r.Reason
		}
		return reason
	}
	outcome := fmt.Sprint(reason(o.Refusal), " ", o.Inquiry, o.Lost)
	for _, n := range o.Numbered {
		outcome += fmt.Sprint(" ", n.Revision)
	}
	for _, v := range o.Verdicts {
		outcome += fmt.Sprint(" ", v.Version, v.InDoubt, v.Retried, " ", reason(v.Refusal))
	}
	return outcome
}

func openMachine(t *testing.T, fs vfs.FS, data string) *fsm.Machine {
	payloads := must(payload.Open(fs, fs.PathJoin(data, server.PayloadDir), payload.Options{Log: quiet}))
	store := must(state.Open(fs, fs.PathJoin(data, server.StateDir), quiet))
	t.Cleanup(func() {
		require(t, store.Close())
		require(t, payloads.Close())
	})
	m, err := fsm.New("node1", store, payloads)
	require(t, err)
	return m
}

// watched stops at an entry, and notes which fields of commands and admin operations it has met.
type watched struct {
	*fsm.Machine
	until      uint64
	met        map[string]bool
	savesFirst bool
}

func (m *watched) Apply(entries []ledger.Entry, mark ledger.Mark) {
	if mark.Index > m.until {
		return
	}
	note := func(v any) {
		for field, value := range reflect.ValueOf(v).Fields() {
			m.met[field.Name] = m.met[field.Name] || !value.IsZero()
		}
	}
	for _, e := range entries {
		c := must(exchange.Decode(e.Command))
		note(c)
		if c.AdminOp != nil {
			note(*c.AdminOp)
		}
	}
	m.Machine.Apply(entries, mark)
	if m.savesFirst && m.met["Genesis"] {
		m.savesFirst = false
		m.save()
	}
}

// save is called where the old release first saved, since the head notes how large the archive was then.
func (m *watched) save() { must(0, m.Saved(func(*state.Store) error { return nil })) }

func snapshotIn(backup string) []byte {
	parts := must(wire.NewPartReader(bytes.NewReader(must(os.ReadFile(backup))), wire.MediaBackup, new(wire.Backup)))
	return must(io.ReadAll(parts.Reader(wire.PartState)))
}

// expectRows is as strict as going back is: the old release must be able to read the rows that this one saves.
func expectRows(t *testing.T, m *fsm.Machine, oldSnapshot []byte) {
	t.Helper()
	_, stream, err := m.Snapshot()
	require(t, err)
	defer stream.Close()
	snapshot := must(io.ReadAll(stream))
	if snapshot[0] != oldSnapshot[0] {
		t.Errorf("the snapshot had format %d, and has format %d", oldSnapshot[0], snapshot[0])
	}
	want, got := rowsOf(oldSnapshot), rowsOf(snapshot)
	both := maps.Clone(want)
	maps.Copy(both, got)
	var shown int
	for _, key := range slices.Sorted(maps.Keys(both)) {
		if want[key] != got[key] && shown < 5 {
			t.Errorf("row %q was\n%q\nand is\n%q", key, want[key], got[key])
			shown++
		}
	}
}

// rowsOf leaves out the windows, which are cut into rows wherever the node happened to save. The head's checksum covers them.
func rowsOf(snapshot []byte) map[string]string {
	const kindWindow = 'e'
	rows := map[string]string{}
	for rest := snapshot[1:]; ; {
		keyBytes, valueBytes := binary.BigEndian.Uint32(rest), binary.BigEndian.Uint32(rest[4:])
		if keyBytes == 0 {
			return rows
		}
		row := rest[8 : 8+keyBytes+valueBytes]
		if row[0] != kindWindow {
			rows[string(row[:keyBytes])] = string(row[keyBytes:])
		}
		rest = rest[8+len(row):]
	}
}
