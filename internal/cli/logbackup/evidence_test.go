package logbackup

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/test/knownbug"
)

// messages collects a follower's log.
type messages struct {
	sync.Mutex
	text bytes.Buffer
}

func (m *messages) Write(b []byte) (int, error) {
	m.Lock()
	defer m.Unlock()
	return m.text.Write(b)
}

func (m *messages) has(words string) bool {
	m.Lock()
	defer m.Unlock()
	return strings.Contains(m.text.String(), words)
}

func (m *messages) collect(o *Options) { o.Log = slog.New(slog.NewTextHandler(m, nil)) }

func removeAll(dir string, patterns ...string) {
	for _, pattern := range patterns {
		for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
			ensure(os.RemoveAll(path))
		}
	}
}

// asOfRelease04 takes away the files that release did not write.
func asOfRelease04(dir string) {
	removeAll(dir, "chain-*/full.json", "confirmed.json", ".logitx-folder")
}

func TestAFollowerConfirmsNothingWhileItsVolumeIsAway(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		m, dir := newModel(t), t.TempDir()
		c, log := serve(t, always(m)), new(messages)
		stop := follow(t, c, dir, log.collect)
		m.confirmedAct()
		if restarts {
			stop()
		}
		ensure(os.Rename(dir, dir+".away"))
		ensure(os.MkdirAll(dir, 0o700))
		act := m.addUser()
		if restarts {
			stop = follow(t, c, dir, log.collect)
		}
		await(t, "the follower to notice", func() bool { return log.has("its volume is not mounted") || m.hasConfirmed(act) })
		if left := must(os.ReadDir(dir)); m.hasConfirmed(act) || len(left) > 0 {
			t.Fatalf("the act is confirmed, or the bare mount point has %v", left)
		}
		ensure(os.Remove(dir))
		ensure(os.Rename(dir+".away", dir))
		await(t, "the act to be confirmed", func() bool { return m.hasConfirmed(act) })
		stop()
		wantReplay(t, dir, act, []int{1})
	}
}

// flipUnseen turns a bit in place, and leaves the file's size and time of modification as they were.
func flipUnseen(path string, at int64) {
	info, f := must(os.Stat(path)), must(os.OpenFile(path, os.O_RDWR, 0))
	defer f.Close()
	var b [1]byte
	must(f.ReadAt(b[:], at))
	must(f.WriteAt([]byte{b[0] ^ 1}, at))
	ensure(os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func TestAFollowerConfirmsNothingOnTheStrengthOfADamagedFile(t *testing.T) {
	t.Parallel()
	const full = "/chain-000000001/" + fullFile
	for name, spoil := range map[string]func(dir string){
		"a short full backup":   func(dir string) { ensure(os.Truncate(dir+full, 100)) },
		"a flipped full backup": func(dir string) { flipUnseen(dir+full, 200) },
		"a flipped description": func(dir string) { flipUnseen(dir+"/chain-000000001/"+chainFile, 0) },
		"a flipped segment":     func(dir string) { flipUnseen(lastSegment(dir), 60) },
	} {
		for _, when := range []string{"stopped", "running"} {
			t.Run(name+" while it is "+when, func(t *testing.T) {
				t.Parallel()
				m, dir := newModel(t), t.TempDir()
				c := serve(t, always(m))
				stop := follow(t, c, dir)
				m.confirmedAct()
				m.confirmedAct()
				if when == "stopped" {
					stop()
				}
				spoil(dir)
				if when == "stopped" {
					stop = follow(t, c, dir)
				}
				act := m.confirmedAct()
				stop()
				wantReplay(t, dir, act, []int{1, 2})
			})
		}
	}
}

func TestANewOwnerOrAHardLinkCostsNoFullBackup(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	stop := follow(t, serve(t, always(m)), dir)
	m.confirmedAct()
	full := dir + "/chain-000000001/" + fullFile
	ensure(os.Chmod(full, 0o640))
	ensure(os.Link(full, dir+"/link"))
	act := m.confirmedAct()
	stop()
	wantReplay(t, dir, act, []int{1})
}

func TestAFolderOfRelease04ReplaysAndGetsAFullBackupThatCanBeTested(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	c := serve(t, always(m))
	stop := follow(t, c, dir)
	act := m.confirmedAct()
	stop()
	asOfRelease04(dir)
	if r := wantReplay(t, dir, act, []int{1}); len(r.Warnings) > 0 {
		t.Error(r.Warnings)
	}
	stop = follow(t, c, dir, func(o *Options) { o.Home = t.TempDir() })
	act = m.confirmedAct()
	stop()
	wantReplay(t, dir, act, []int{1, 2})
}

func TestAReplayThatLacksAConfirmedActFails(t *testing.T) {
	t.Parallel()
	const newest = "chain-000000002"
	for name, spoil := range map[string]func(dir string){
		"no segments":                  func(dir string) { removeAll(dir, "*/*.log") },
		"no segments, of release 0.4":  func(dir string) { removeAll(dir, "*/*.log"); asOfRelease04(dir) },
		"no last segment":              func(dir string) { ensure(os.Remove(lastSegment(dir))) },
		"a short last segment":         func(dir string) { ensure(os.Truncate(lastSegment(dir), 10)) },
		"no last chain":                func(dir string) { removeAll(dir, newest) },
		"nothing after the last chain": func(dir string) { removeAll(dir, newest, "confirmed.json") },
		"an empty last chain, of 0.4":  func(dir string) { removeAll(dir, newest+"/*"); asOfRelease04(dir) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, dir := newModel(t), t.TempDir()
			c := serve(t, always(m))
			var act uint64
			for run := range 3 {
				if run == 1 {
					m.locked(func() { m.tick(1); m.trim() })
				}
				stop := follow(t, c, dir)
				m.confirmedAct()
				act = m.confirmedAct()
				stop()
			}
			wantReplay(t, dir, act, []int{1, 2})
			spoil(dir)
			if r, _, err := replayOf(t, dir); err == nil || !strings.Contains(err.Error(), "--allow-missing") {
				t.Errorf("act %d was confirmed, and the replay comes to %d: %v", act, r.AuditEntries, err)
			}
			if r, _, err := replayOf(t, dir, allowMissing); err != nil || len(r.Warnings) == 0 {
				t.Errorf("with --allow-missing it has the warnings %q: %v", r.Warnings, err)
			}
		})
	}
}

func TestAReplayDoesNotTakeARestoredClustersLogForOneThatItHasApplied(t *testing.T) {
	first, _, _ := threeSegments(t)
	for range 50 { // so that the first log is the longer one
		first.tick(1)
	}
	first.save()
	_, out, err := replayOf(t, first.dir)
	ensure(err)
	second := &tape{model: first.restore(out), dir: first.dir}
	defer second.segment.close()
	second.beginChain(false)
	second.takeFull()
	second.addUser()
	second.save()
	removeAll(second.chain.dir, chainFile, fullFile)
	asOfRelease04(first.dir)
	if r, _, err := replayOf(t, first.dir); err == nil || !strings.Contains(err.Error(), "does not go on from") {
		t.Errorf("the replay ends in history %d: %v", r.Incarnation, err)
	}
}

func TestDamageToTheStartOfAnEncryptedFullBackupIsNotBlamedOnTheKey(t *testing.T) {
	t.Parallel()
	key := must(age.GenerateX25519Identity())
	with := func(key age.Identity) func(*ReplayOptions) {
		return func(o *ReplayOptions) { o.Identities = []age.Identity{key} }
	}
	m, dir := newModel(t), t.TempDir()
	stop := follow(t, serve(t, always(m)), dir, func(o *Options) { o.Keys, o.FullAfterBytes, o.Keep = []string{key.Recipient().String()}, 8000, 1000 })
	fulls := func() []string { return must(filepath.Glob(dir + "/chain-*/full.backup.age")) }
	await(t, "a second full backup", func() bool { return len(fulls()) > 1 })
	act := m.confirmedAct()
	stop()
	newest := fulls()[len(fulls())-1]
	for at := 3; at < 190; at += 23 {
		flip(newest, at)
		if r, _, err := replayOf(t, dir, with(key)); err != nil || r.AuditEntries < act || r.From == newest {
			t.Errorf("with byte %d damaged, the replay from %s comes to act %d of %d: %v", at, r.From, r.AuditEntries, act, err)
		}
		flip(newest, at)
	}
	if _, _, err := replayOf(t, dir, with(must(age.GenerateX25519Identity()))); err == nil || !strings.Contains(err.Error(), "the key does not open it") {
		t.Errorf("another key got %v", err)
	}
}

func TestAReplayHasNoRowsThatAKillWouldLeaveAndRemovesThoseOfRelease04(t *testing.T) {
	tape, _, _ := threeSegments(t)
	scratch := t.TempDir()
	ensure(must(state.Open(vfs.Default, scratch+"/logitx-replay-1", quiet)).Close())
	inUse := must(state.Open(vfs.Default, scratch+"/logitx-replay-2", quiet))
	defer inUse.Close()
	ensure(os.Mkdir(scratch+"/logitx-replay-3", 0o700))
	looks := 0
	_, _, err := replayOf(t, tape.dir, func(o *ReplayOptions) {
		o.Scratch, o.Progress = scratch, func(uint64) {
			looks++
			if named := must(filepath.Glob(scratch + "/logitx-*")); len(named) != 2 || !strings.HasSuffix(named[0], "-2") || !strings.HasSuffix(named[1], "-3") {
				t.Errorf("a kill would leave %q", named)
			}
		}
	})
	if left := must(os.ReadDir(scratch)); err != nil || looks == 0 || len(left) != 2 {
		t.Errorf("after %d batches, %v is left: %v", looks, left, err)
	}
}

func TestOneNodeOfAnEarlierReleaseDoesNotEndAFollower(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	earlier := &model{lacksRoutes: true}
	var asked sync.Map
	isDown := func(r *http.Request) bool {
		_, wasAsked := asked.Load(r.URL.Path)
		return strings.HasPrefix(r.URL.Path, "/v1/log") && !wasAsked
	}
	current := func(r *http.Request) *model {
		if isDown(r) {
			return nil
		}
		return m
	}
	old := func(r *http.Request) *model { asked.Store(r.URL.Path, true); return earlier }
	follow(t, serve(t, current, current, old), dir)
	m.confirmedAct()

	err := Follow(t.Context(), serve(t, old, old, old), testOptions(t.TempDir()))
	if err == nil || !strings.Contains(err.Error(), "needs_upgrade") {
		t.Errorf("a follower of an earlier release's cluster got %v", err)
	}
}

func TestOldChainsThatAreCopiedBackDoNotHideTheNewOnes(t *testing.T) {
	t.Parallel()
	m, old, dir := newModel(t), t.TempDir(), t.TempDir()
	c := serve(t, always(m))
	stop := follow(t, c, old)
	m.confirmedAct()
	stop()
	m.addUser()
	stop = follow(t, c, dir)
	act := m.confirmedAct()
	stop()
	copyBack := func(name string) { ensure(os.CopyFS(dir+"/"+name, os.DirFS(old+"/chain-000000001"))) }
	copyBack("chain-000000004")
	ensure(os.Rename(old+"/confirmed.json", dir+"/confirmed.json"))
	if r, _, err := replayOf(t, dir); err == nil || !strings.Contains(err.Error(), "chain-000000001 is of a later time") {
		t.Errorf("act %d was confirmed, and the replay comes to %d: %v", act, r.AuditEntries, err)
	}

	removeAll(dir, "chain-000000004")
	stop = follow(t, c, dir)
	m.confirmedAct()
	copyBack("chain-000000004")
	act = m.confirmedAct()
	stop()
	wantReplay(t, dir, act, []int{1, 4, 5})
}

func TestAFollowerDoesNotGoBackToTheFolderThatItsOwnWasCopiedFrom(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	c, log := serve(t, always(m)), new(messages)
	stop := follow(t, c, dir)
	m.confirmedAct()
	stop()
	ensure(os.CopyFS(dir+".beneath", os.DirFS(dir)))
	stop = follow(t, c, dir)
	m.confirmedAct()
	stop()
	ensure(os.Rename(dir, dir+".away"))
	ensure(os.Rename(dir+".beneath", dir))
	act := m.addUser()
	follow(t, c, dir, log.collect)
	await(t, "the follower to notice", func() bool { return log.has("its volume is not mounted") || m.hasConfirmed(act) })
	if m.hasConfirmed(act) {
		t.Error("the act is confirmed")
	}
}

func TestAChainThatWasCopiedAloneIsNotTakenForWhole(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	stop := follow(t, serve(t, always(m)), dir)
	m.confirmedAct()
	stop()
	removeAll(dir, confirmedFile)
	if _, _, err := replayOf(t, filepath.Join(dir, "chain-000000001")); err == nil || !strings.Contains(err.Error(), "nothing shows where it should end") {
		t.Errorf("the replay gave %v", err)
	}
}

func TestADamagedHeadOfAnOldChainDoesNotEndTheFollower(t *testing.T) {
	if knownbug.Expect(t, "REST-316", "is of history 1") {
		return
	}
	m, dir := newModel(t), t.TempDir()
	c := serve(t, always(m))
	stop := follow(t, c, dir)
	m.confirmedAct()
	stop()
	first := must(listChains(dir))[0]
	first.Incarnation++
	ensure(config.WriteJSON(filepath.Join(first.dir, chainFile), first.chainHead))
	m.locked(func() { m.tick(1); m.trim() })

	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() {
		defer cancel()
		if err := Follow(ctx, c, testOptions(dir)); err != nil {
			t.Error(err)
		}
	})
	act := m.addUser()
	await(t, "a confirmation or the follower's end", func() bool { return ctx.Err() != nil || m.hasConfirmed(act) })
	cancel()
	following.Wait()
}
