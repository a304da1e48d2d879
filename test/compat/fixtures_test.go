package compat

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

// These are the last releases of the earlier levels.
const (
	level0 = "14aac4f5"
	level1 = "16fe8aef"
	level2 = "80eb5a67"
	level3 = "e1fc4b99"
)

var levelOf = map[string]wire.Level{level0: wire.Level0, level1: wire.Level1, level2: wire.Level2, level3: wire.Level3}

// forEachLevel runs a test for the last release of each earlier level, in parallel.
func forEachLevel(t *testing.T, test func(t *testing.T, commit string)) {
	forEach(t, []string{level0, level1, level2, level3}, test)
}

// forServingReleases runs a test for each release whose nodes serve beside this one's.
func forServingReleases(t *testing.T, test func(t *testing.T, commit string)) {
	forEach(t, []string{level2, level3}, test)
}

func forEach(t *testing.T, commits []string, test func(t *testing.T, commit string)) {
	t.Parallel()
	for _, commit := range commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, commit)
		})
	}
}

// timeout only ends a test that is stuck.
const timeout = 2 * time.Minute

var (
	quiet = slog.New(slog.DiscardHandler)
	env   = server.Env{Log: quiet, MarkerPlace: wire.MarkerInMemory}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// eventually waits for a check to pass.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// unpack gives a directory with a fresh copy of what a release wrote.
func unpack(t *testing.T, release string) string {
	dir := t.TempDir()
	if out, err := exec.Command("tar", "-xzf", "testdata/"+release+".tar.gz", "-C", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return dir
}

func readJSON[T any](t *testing.T, path ...string) (v T) {
	t.Helper()
	require(t, json.Unmarshal(must(os.ReadFile(filepath.Join(path...))), &v))
	return v
}

// recorded is what a node said just before its disk was kept.
type recorded struct {
	Cluster, Token string
	Answers        map[string]answer // by path
}

type answer struct {
	Status int
	JSON   json.RawMessage
	Bytes  []byte
}

// node is a cluster of one, which this build runs in the test's process.
type node struct {
	cfg   *config.Node
	admin *client.Client
	stop  func()
}

func setUpNode(t *testing.T, edit func(*config.Node)) (*config.Node, wire.Credentials) {
	dir := t.TempDir()
	admin := must(config.Init(dir, must(local.Addresses(1)), func(n *config.Node) { n.MarkerDir = "marker" }, edit))
	return must(config.Load(config.NodeFile(dir, "node1"))), admin
}

// serveDisk runs the node whose disk is in dir, and came from the named archive.
func serveDisk(t *testing.T, archive, dir string) (*node, recorded) {
	old := readJSON[recorded](t, dir, "answers.json")
	cfg, admin := setUpNode(t, func(n *config.Node) {
		n.Cluster, n.DataDir = old.Cluster, filepath.Join(dir, "data")
		n.AdminTokenHash = wire.HashToken(old.Token)
		// It listens on free ports, but must know itself by the addresses in its ledger.
		n.Nodes = []config.Address{{Name: "node1", Public: "https://127.0.0.1:17901", Peer: "127.0.0.1:17911"}}
	})
	admin.Token = old.Token
	if strings.HasPrefix(archive, level0) {
		return serve(t, cfg, admin), old
	}
	n := &node{cfg: cfg, admin: must(client.New(admin, client.Options{}))}
	n.run(t)
	// From release 0.2 on, a node knows that these files are copies.
	moved := wire.Vouch{Confirm: true, Moved: true, Proof: cfg.OverrideProof(wire.HashToken(old.Token))}
	eventually(t, func() error {
		if n.admin.CallAt(bounded(t), 0, http.MethodGet, "/v1/audit-log", nil, nil) == nil {
			return nil
		}
		return fmt.Errorf("the node does not serve, and a vouch gave %w", n.admin.CallAt(bounded(t), 0, http.MethodPost, "/v1/vouch", moved, nil))
	})
	return n, old
}

// serveBackup restores a backup by a file of level 0, so that the backup decides the level, and runs the node.
func serveBackup(t *testing.T, path string) *node { return serveBackupAt(t, path, wire.Level0) }

func serveBackupAt(t *testing.T, path string, level wire.Level) *node {
	return serveBackupWith(t, path, level, nil)
}

func serveBackupWith(t *testing.T, path string, level wire.Level, later *wire.Revocations) *node {
	if summary := must(backup.CheckFile(path)); summary.Missing != 0 {
		t.Fatalf("%d uploads are missing", summary.Missing)
	}
	n := restoreBackup(t, path, level, later)
	require(t, n.admin.Open(bounded(t)))
	return n
}

// restoreBackup leaves the cluster closed, if its level has that.
func restoreBackup(t *testing.T, path string, level wire.Level, later *wire.Revocations) *node {
	summary, err := backup.CheckFile(path)
	require(t, err)
	// The machine that made the fixtures may have had a clock that is ahead of this one's.
	restore := config.Restore{Backup: summary.Checksum, Time: summary.Time.Add(time.Hour), Revocations: config.RevocationsDigest(later)}
	restore.Incarnation, _ = wire.IncarnationAt(restore.Time, summary.Incarnation)
	cfg, admin := setUpNode(t, func(n *config.Node) { n.Restore = &restore })
	cfg.FoundingLevel = level
	require(t, server.RestoreWithRevocations(cfg, env, bytes.NewReader(must(os.ReadFile(path))), later))
	return serve(t, cfg, admin)
}

func serve(t *testing.T, cfg *config.Node, admin wire.Credentials) *node {
	n := &node{cfg: cfg, admin: must(client.New(admin, client.Options{}))}
	n.start(t)
	return n
}

func (n *node) start(t *testing.T) {
	n.run(t)
	_, err := n.admin.AuditLog(bounded(t))
	require(t, err)
}

func (n *node) run(t *testing.T) {
	env := env
	env.Panics = panics.NewCatcher(slog.Default())
	ctx, cancel := context.WithTimeout(context.Background(), 2*timeout)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		if err := server.Run(ctx, n.cfg, env); err != nil && !errors.Is(err, context.Canceled) {
			t.Errorf("the node has stopped: %v", err)
		}
		if count, jobs := env.Panics.Caught(); count > 0 {
			t.Errorf("the node has panicked in %q", jobs)
		}
	}()
	n.stop = func() {
		n.admin.Close()
		cancel()
		<-done
	}
	t.Cleanup(n.stop)
}

func (n *node) get(ctx context.Context, path string) answer {
	return must(client.AtAnyNode(ctx, n.admin, func(ctx context.Context, node int) (answer, error) {
		response, err := n.admin.Send(must(n.admin.NewRequest(ctx, node, http.MethodGet, path, nil)))
		if refusal, ok := errors.AsType[*wire.Refusal](err); ok && refusal.Status < http.StatusTooManyRequests {
			return answer{Status: refusal.Status, JSON: must(json.Marshal(refusal))}, nil
		}
		if err != nil {
			return answer{}, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if strings.Contains(response.Header.Get("Content-Type"), "json") {
			return answer{Status: response.StatusCode, JSON: body}, err
		}
		return answer{Status: response.StatusCode, Bytes: body}, err
	}))
}

// expect compares the answers on the chosen paths with the recorded ones. JSON may have gained fields, and may differ in those named.
func (n *node) expect(t *testing.T, old recorded, chosen func(path string, a answer) bool, mayDiffer ...string) {
	t.Helper()
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(old.Answers)), func(path string) bool { return !chosen(path, old.Answers[path]) })
	found := make([][]string, len(paths))
	ctx := bounded(t)
	var asking errgroup.Group
	asking.SetLimit(32) // so that they share the node's read barriers
	for i, path := range paths {
		asking.Go(func() error {
			switch want, got := old.Answers[path], n.get(ctx, path); {
			case got.Status != want.Status:
				found[i] = []string{fmt.Sprintf("%s: the status was %d, and is %d %s", path, want.Status, got.Status, got.JSON)}
			case !bytes.Equal(got.Bytes, want.Bytes):
				found[i] = []string{fmt.Sprintf("%s was\n%q\nand is\n%q", path, want.Bytes, got.Bytes)}
			default:
				found[i] = differences(path, decode(want.JSON), decode(got.JSON), mayDiffer)
			}
			return nil
		})
	}
	require(t, asking.Wait())
	if wrong := slices.Concat(found...); len(paths) == 0 || len(wrong) > 0 {
		t.Fatalf("%d differences in %d answers, beginning with:\n%s", len(wrong), len(paths), strings.Join(wrong[:min(len(wrong), 5)], "\n"))
	}
}

func everything(string, answer) bool { return true }

// published chooses what nothing may ever change: versions by their numbers, and the content of uploads.
func published(path string, a answer) bool {
	return a.Status == http.StatusOK && (strings.Contains(path, "/versions/") || strings.HasSuffix(path, "/content"))
}

func decode(text []byte) (v any) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	_ = d.Decode(&v) // no text stands for null
	return v
}

func differences(at string, want, got any, mayDiffer []string) (found []string) {
	switch want := want.(type) {
	case map[string]any:
		got, _ := got.(map[string]any)
		for name, value := range want {
			if !slices.Contains(mayDiffer, name) {
				found = append(found, differences(at+" ."+name, value, got[name], mayDiffer)...)
			}
		}
	case []any:
		got, _ := got.([]any)
		if len(got) != len(want) {
			return []string{fmt.Sprintf("%s had %d items, and has %d", at, len(want), len(got))}
		}
		for i := range want {
			found = append(found, differences(fmt.Sprintf("%s[%d]", at, i), want[i], got[i], mayDiffer)...)
		}
	default:
		if want != got {
			return []string{fmt.Sprintf("%s was %v, and is %v", at, want, got)}
		}
	}
	return found
}
