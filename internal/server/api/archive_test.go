package api_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
				return string(body)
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
		need(0, c.WaitSound(ctx))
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
