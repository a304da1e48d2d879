package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// The operator replaces each disk in turn, as soon as the status allows. No snapshot carries the archive.
func TestAReplacedReceiptOutlivesEveryDiskThatFirstHadIt(t *testing.T) {
	t.Parallel()
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, KeepLogBytes: 16 << 10, SnapshotArchiveBytes: -1})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	r, admin := newUploadRig(t, c.Admin(), "x"), need(client.New(c.Admin(), client.Options{}))
	defer admin.Close()
	finalAnswer := func(node int, revision uint64) string {
		for ; ; time.Sleep(20 * time.Millisecond) {
			need(0, ctx.Err())
			resp, body := r.do(node, "POST", "/uploads", frame(0, revision, rigShape, byte(revision), wire.Plain))
			if resp.StatusCode == 200 && !strings.Contains(string(body), `"final":false`) {
				return strings.Replace(string(body), `,"slow":true`, "", 1) // that is advice, and no part of the receipt
			}
		}
	}
	var receipts []string
	for revision := range uint64(5) {
		receipts = append(receipts, finalAnswer(0, revision+1))
	}
	var filler [][]byte // so that the logs are trimmed
	for revision := range uint64(1500) {
		filler = append(filler, frame(1, revision+1, rigShape, 0, wire.Plain))
	}
	logOf := func(node int) string {
		return string(need(os.ReadFile(filepath.Join(c.Dir(), fmt.Sprint("node", node+1, ".log")))))
	}
	r.upload(0, filler...)

	for node := 0; node < 3; {
		need(0, need(c.Begin(ctx, cluster.Fault{Do: cluster.Wipe, Target: fmt.Sprint(node + 1)})).End())
		need(0, c.WaitHealthy(ctx))
		r.http.CloseIdleConnections()
		for status := (wire.Status{}); status.Tolerates.DiskLosses < 1; time.Sleep(20 * time.Millisecond) {
			status = need(admin.Status(ctx))
		}
		for i, want := range receipts {
			if got := finalAnswer(node, uint64(i+1)); got != want || !strings.Contains(got, `"receipt"`) {
				t.Fatalf("node %d answers a retry with %s, want %s", node+1, got, want)
			}
		}
		if strings.Contains(logOf(node), "restored a snapshot") { // or the log was still whole, and it is wiped again
			node++
		}
	}
	if !strings.Contains(logOf(0), "the archive is whole again") {
		t.Error("the archive was not fetched apart")
	}
}

const archivedRevisions = 4800

// archiveWithoutNode3 replaces one upload over and over while node 3 is off, until the others' logs are trimmed.
func archiveWithoutNode3(t *testing.T) (c *cluster.Cluster, retry func(node int, revision uint64) []byte, startNode3 func() error) {
	c = cluster.StartTest(t, cluster.Options{Nodes: 3, KeepLogBytes: 16 << 10, SnapshotArchiveBytes: -1})
	r := newUploadRig(t, c.Admin(), "x")
	off := need(c.Begin(t.Context(), cluster.Fault{Do: cluster.Kill, Target: "3"}))
	time.Sleep(4 * time.Second) // until no log is kept for it
	var frames [][]byte
	for revision := range uint64(archivedRevisions) {
		if frames = append(frames, frame(1, revision+1, rigShape, 0, wire.Plain)); len(frames) == 400 {
			r.upload(0, frames...)
			frames = nil
			time.Sleep(300 * time.Millisecond) // so that the archive has several files
		}
	}
	return c, func(node int, revision uint64) []byte {
		_, body := r.do(node, "POST", "/uploads", frame(1, revision, rigShape, 0, wire.Plain))
		return body
	}, off.End
}

func hasLogged(c *cluster.Cluster, node int, words string) bool {
	return bytes.Contains(need(os.ReadFile(filepath.Join(c.Dir(), fmt.Sprint("node", node, ".log")))), []byte(words))
}

func awaitInLog(ctx context.Context, t *testing.T, c *cluster.Cluster, node int, words string) {
	t.Helper()
	for !hasLogged(c, node, words) {
		if time.Sleep(time.Millisecond); ctx.Err() != nil {
			t.Fatalf("node %d has not logged %q", node, words)
		}
	}
}

// An archiveFile has the rows between two keys. A newer revision has a lower key.
type archiveFile struct{ path, lowest, highest string }

// archiveFiles lists the oldest first, and leaves out one that is still being written.
func archiveFiles(c *cluster.Cluster, node int) (files []archiveFile) {
	for _, path := range need(filepath.Glob(filepath.Join(c.Dir(), fmt.Sprint("node", node), "state/db-*/*.sst"))) {
		content, _ := os.ReadFile(path)
		if len(content) <= 4000 || bytes.Contains(content, []byte(`"Format"`)) {
			continue
		}
		table, err := sstable.NewReader(context.Background(), need(sstable.NewSimpleReadable(vfs.NewMemFile(content))), sstable.ReaderOptions{})
		if err != nil {
			continue
		}
		it := need(table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
		lowest := string(it.First().K.UserKey)
		files = append(files, archiveFile{path, lowest, string(it.Last().K.UserKey)})
		need(0, errors.Join(it.Close(), table.Close()))
	}
	return files
}

func flipBitOfFirstBlock(path string) {
	f, b := need(os.OpenFile(path, os.O_RDWR, 0)), []byte{0}
	defer f.Close()
	need(f.ReadAt(b, 100))
	need(f.WriteAt([]byte{b[0] ^ 1}, 100))
}

// The only node that can mend the other two has no archive.
func TestTheArchiveOutlivesABadBitOnEachDiskThatHasIt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, retry, startNode3 := archiveWithoutNode3(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	first, second := archiveFiles(c, 1), archiveFiles(c, 2)
	// Nodes save at different moments, so only the keys can show that no row is destroyed on both disks.
	newest := second[len(second)-1]
	first = slices.DeleteFunc(first, func(f archiveFile) bool { return f.lowest <= newest.highest })
	flipBitOfFirstBlock(first[len(first)-1].path) // the oldest may be in the cache
	flipBitOfFirstBlock(newest.path)
	need(0, startNode3())
	awaitInLog(ctx, t, c, 3, "the archive is whole again")
	for revision := uint64(1); revision < archivedRevisions; revision += 47 {
		body := retry(int(revision%3), revision)
		for ; ctx.Err() == nil && bytes.Contains(body, []byte(`"final":false`)); time.Sleep(20 * time.Millisecond) {
			body = retry(int(revision%3), revision)
		}
		if !bytes.Contains(body, []byte(`"receipt"`)) {
			t.Fatalf("a retry of revision %d gets %s", revision, body)
		}
	}
}

func TestAGapThatNoMemberCanFillHoldsUpNoBackupAndNoRemoval(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, _, startNode3 := archiveWithoutNode3(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	need(0, startNode3())
	awaitInLog(ctx, t, c, 3, "restored a snapshot")
	gone := need(c.Begin(ctx, cluster.Fault{Do: cluster.Wipe, Target: "1,2", Reboot: true}))
	admin := need(c.Operator())
	defer admin.Close()
	persist := func(what string, try func() error) {
		for err := try(); err != nil; err = try() {
			if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("%s: %v", what, err)
			}
		}
	}
	persist("the override", func() error { _, err := admin.OverrideAt(ctx, 2, c.ConfirmedOverride(3)); return err })
	need(0, gone.End())
	need(0, c.WaitHealthy(ctx))
	persist("a backup", func() error {
		return admin.Download(ctx, "/v1/backup", time.Minute, func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err })
	})
	if status := need(admin.Status(ctx)); !strings.Contains(fmt.Sprint(status.Summary), "archive") {
		if hasLogged(c, 3, "the archive is whole again") {
			t.Skip("the archive came before the disks were lost")
		}
		t.Errorf("the status does not tell of the gap: %s", status.Summary)
	}
	persist("a removal", func() error { return admin.RemoveNode(ctx, "node1") })
}
