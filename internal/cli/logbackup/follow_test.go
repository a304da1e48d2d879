package logbackup

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func always(m *model) func(*http.Request) *model { return func(*http.Request) *model { return m } }

func testOptions(dir string) Options {
	return Options{Dir: dir, Home: filepath.Dir(dir), Keep: 14, FullEvery: time.Hour, FullAfterBytes: MostLogBytes, Timeout: time.Minute, Log: quiet}
}

// follow runs a follower until the test ends, or stop is called.
func follow(t *testing.T, c *client.Client, dir string, edits ...func(*Options)) (stop func()) {
	if testing.Short() {
		t.Skip("it waits for a disk")
	}
	o := testOptions(dir)
	for _, edit := range edits {
		edit(&o)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := Follow(ctx, c, o); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// addUser is an act that needs no exchange. It gives the act's line of the audit log.
func (m *model) addUser() uint64 {
	m.Lock()
	defer m.Unlock()
	name := fmt.Sprint("user-", m.nonce)
	m.act("", exchange.AdminOp{AddUser: &wire.NewUser{Name: name, Role: wire.RoleViewer, TokenHash: wire.HashToken(name)}})
	return m.state.AuditEntries
}

func (m *model) hasConfirmed(act uint64) bool {
	m.Lock()
	defer m.Unlock()
	return m.state.LogBackup.InUse && !m.state.AwaitsLogBackup(act)
}

func (m *model) confirmedAct() uint64 {
	m.t.Helper()
	act := m.addUser()
	await(m.t, "the act to be confirmed", func() bool { return m.hasConfirmed(act) })
	return act
}

func (m *model) locked(f func()) {
	m.Lock()
	defer m.Unlock()
	f()
}

func wantReplay(t *testing.T, dir string, act uint64, chainNumbers []int, edits ...func(*ReplayOptions)) Replayed {
	t.Helper()
	r, _, err := replayOf(t, dir, edits...)
	if err != nil || r.AuditEntries < act {
		t.Fatalf("act %d was confirmed, and the replay comes to %d: %v", act, r.AuditEntries, err)
	}
	var numbers []int
	for _, c := range must(listChains(dir)) {
		numbers = append(numbers, c.number)
	}
	if !slices.Equal(numbers, chainNumbers) {
		t.Errorf("the chains are %v, and not %v", numbers, chainNumbers)
	}
	return r
}

func lastSegment(dir string) string { return slices.Max(must(filepath.Glob(dir + "/chain-*/*.log"))) }

func TestAFollowerGoesOnWithItsChainWhereverItsLastRecordIsTorn(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	c := serve(t, always(m))
	for _, lacking := range []int64{0, 1, 30, 200, 1 << 30} {
		stop := follow(t, c, dir)
		m.confirmedAct()
		stop()
		size := must(os.Stat(lastSegment(dir))).Size()
		ensure(os.Truncate(lastSegment(dir), max(size-lacking, 0)))
	}
	stop := follow(t, c, dir)
	act := m.confirmedAct()
	stop()
	wantReplay(t, dir, act, []int{1})
}

func TestAFollowerBeginsANewChainWhenItsOwnIsOfNoUse(t *testing.T) {
	t.Parallel()
	key := must(age.GenerateX25519Identity())
	for name, spoil := range map[string]func(m *model, dir string, o *Options){
		"a gap":                  func(m *model, _ string, _ *Options) { m.tick(1); m.trim() },
		"another key":            func(_ *model, _ string, o *Options) { o.Keys = []string{key.Recipient().String()} },
		"a damaged chain.json":   func(_ *model, dir string, _ *Options) { ensure(os.Truncate(dir+"/chain-000000001/"+chainFile, 9)) },
		"a damaged first record": func(_ *model, dir string, _ *Options) { flip(lastSegment(dir), 60) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, dir := newModel(t), t.TempDir()
			c, o := serve(t, always(m)), testOptions(dir)
			stop := follow(t, c, dir)
			m.confirmedAct()
			m.confirmedAct()
			stop()
			m.locked(func() { spoil(m, dir, &o) })
			stop = follow(t, c, dir, func(edited *Options) { *edited = o })
			act := m.confirmedAct()
			stop()
			wantReplay(t, dir, act, []int{1, 2}, func(o *ReplayOptions) { o.Identities = []age.Identity{key} })
		})
	}
}

func flip(path string, at int) {
	b := must(os.ReadFile(path))
	b[(at+len(b))%len(b)] ^= 1
	ensure(os.WriteFile(path, b, 0o600))
}

func TestNoActIsConfirmedAfterAGapUntilTheFullBackupIsWhole(t *testing.T) {
	t.Parallel()
	m, dir := newModel(t), t.TempDir()
	var refusesBackups atomic.Bool
	var refused atomic.Int64
	c := serve(t, func(r *http.Request) *model {
		if r.URL.Path == "/v1/backup" && refusesBackups.Load() {
			refused.Add(1)
			return nil
		}
		return m
	})
	follow(t, c, dir)
	before := m.confirmedAct()
	refusesBackups.Store(true)
	m.locked(func() { m.tick(1); m.trim() })
	act := m.addUser()
	await(t, "the follower to try again", func() bool { return refused.Load() > 2 })
	if m.hasConfirmed(act) {
		t.Error("the act is confirmed")
	}
	if r := wantReplay(t, dir, before, []int{1, 2}); r.AuditEntries >= act || len(r.Warnings) != 1 {
		t.Errorf("the replay comes to act %d, with the warnings %q", r.AuditEntries, r.Warnings)
	}
	refusesBackups.Store(false)
	await(t, "the act to be confirmed", func() bool { return m.hasConfirmed(act) })
	wantReplay(t, dir, act, []int{1, 2})
}

func TestAFollowerWhoseFilesAreDeletedConfirmsNothingOnTheirStrength(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"/chain-*/*.log", "/chain-*/" + fullFile, "/chain-*"} {
		m, dir := newModel(t), t.TempDir()
		stop := follow(t, serve(t, always(m)), dir)
		m.confirmedAct()
		for _, path := range must(filepath.Glob(dir + pattern)) {
			await(t, "the deletion", func() bool { return os.RemoveAll(path) == nil }) // the follower may be adding a file
		}
		act := m.confirmedAct()
		stop()
		if r, _, err := replayOf(t, dir); err != nil || r.AuditEntries < act {
			t.Errorf("without %s, act %d was confirmed, and the replay comes to %d: %v", pattern, act, r.AuditEntries, err)
		}
	}
}

func TestANodeThatHasTrimmedItsLogOrIsDownCostsNoFullBackup(t *testing.T) {
	t.Parallel()
	m, trimmed, dir := newModel(t), newModel(t), t.TempDir()
	trimmed.tick(7)
	trimmed.trim()
	var asked atomic.Int64
	var isHealthy atomic.Bool
	isHealthy.Store(true)
	c := serve(t, func(*http.Request) *model {
		if isHealthy.Load() {
			return m
		}
		asked.Add(1)
		return trimmed
	}, func(*http.Request) *model {
		if asked.Load() == 0 {
			return nil
		}
		return m
	})
	stop := follow(t, c, dir)
	m.confirmedAct()
	isHealthy.Store(false)
	await(t, "the other node to be asked", func() bool { return asked.Load() > 0 })
	act := m.confirmedAct()
	stop()
	wantReplay(t, dir, act, []int{1})
}

func TestChainsAreBoundedInTimeAndSizeAndOnlyTheNewestStay(t *testing.T) {
	t.Parallel()
	for _, bound := range []func(*Options){
		func(o *Options) { o.FullEvery = 20 * time.Millisecond },
		func(o *Options) { o.FullAfterBytes = 8000 },
	} {
		m, dir := newModel(t), t.TempDir()
		stranger := filepath.Join(dir, "logitx-20270101T020000.000Z.backup")
		ensure(os.WriteFile(stranger, nil, 0o600))
		stop := follow(t, serve(t, always(m)), dir, bound, func(o *Options) { o.Keep = 2 })
		await(t, "a sixth chain", func() bool {
			chains := must(listChains(dir))
			return len(chains) > 0 && chains[len(chains)-1].number > 5
		})
		act := m.confirmedAct()
		stop()
		chains := must(listChains(dir))
		withFull := slices.DeleteFunc(slices.Clone(chains), func(c *chain) bool { return !c.hasFull() })
		if _, err := os.Stat(stranger); len(withFull) != 2 || len(chains) > 3 || err != nil {
			t.Errorf("%d chains are left, %d with full backups; the file of another job: %v", len(chains), len(withFull), err)
		}
		// The chains continue each other, so an earlier backup stands in for a damaged one.
		newest, _ := withFull[1].full()
		flip(newest, -1)
		if r, _, err := replayOf(t, dir); err != nil || r.AuditEntries < act || r.From == newest || len(r.Warnings) != 1 {
			t.Errorf("act %d was confirmed, and the replay gives %+v: %v", act, r, err)
		}
	}
}

func TestAFollowerTurnsToARestoredClusterAndNeverBack(t *testing.T) {
	t.Parallel()
	old, dir := newModel(t), t.TempDir()
	var serving atomic.Pointer[model]
	var askedOld atomic.Int64
	serving.Store(old)
	c := serve(t, func(*http.Request) *model {
		m := serving.Load()
		if m == old {
			askedOld.Add(1)
		}
		return m
	})
	stop := follow(t, c, dir)
	old.confirmedAct()
	_, out, err := replayOf(t, dir)
	ensure(err)
	var restored *model
	old.locked(func() { restored = old.restore(out) })
	if b := restored.state.DescribeLogBackup(); b.InUse || !b.Interrupted {
		t.Errorf("after a restore the log backup is %+v", b)
	}
	serving.Store(restored)
	act := restored.confirmedAct()
	serving.Store(old)
	before := askedOld.Load()
	await(t, "the old cluster to be asked", func() bool { return askedOld.Load() > before+2 })
	stop()
	if r := wantReplay(t, dir, act, []int{1, 2}); r.Incarnation != restored.state.Incarnation {
		t.Errorf("the replay is of history %d", r.Incarnation)
	}

	// With another key, the follower has no chain to go on with, and must tell the old cluster by the folder.
	rekeyed := testOptions(dir)
	rekeyed.Keys = []string{must(age.GenerateX25519Identity()).Recipient().String()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := Follow(ctx, c, rekeyed); err == nil || !strings.Contains(err.Error(), "earlier history") {
		t.Errorf("a follower that began at the old cluster got %v", err)
	}

	stranger := newModel(t)
	stranger.authority[0]++
	serving.Store(stranger)
	if err := Follow(t.Context(), c, testOptions(dir)); err == nil || !strings.Contains(err.Error(), "another authority") {
		t.Errorf("the follower of another cluster got %v", err)
	}
}
