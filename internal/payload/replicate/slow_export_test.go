package replicate_test

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// replaceAll uploads a revision of every shard, for at most timeout. It returns how many got no receipt, and the last refusal.
func (l *lab) replaceAll(revision uint64, timeout time.Duration) (left int, why *wire.Refusal) {
	const shards, atOnce = 4000, 100
	frames := make([]wire.Frame, shards)
	for i := range frames {
		frames[i] = l.newFrame()
		frames[i].Shard, frames[i].Revision = uint32(i), revision
	}
	for deadline := time.Now().Add(timeout); len(frames) > 0 && time.Now().Before(deadline); {
		some := frames[max(len(frames)-atOnce, 0):]
		answers, err := l.send(1, some...)
		if err != nil {
			continue
		}
		frames = frames[:len(frames)-len(some)]
		for i, a := range answers {
			if a.Receipt == nil {
				frames, why = append(frames, some[i]), a.Refusal
				time.Sleep(time.Millisecond)
			}
		}
	}
	return len(frames), why
}

// exportSlowly has one reader take an export of labels from every node, at 256 kbit/s in all.
func (l *lab) exportSlowly() {
	x, err := l.admin.Exchange(l.ctx, "xray")
	l.must(err)
	credentials := l.admin.NewCredentials(wire.RoleReader, "student", x)
	_, err = l.admin.EnrolReaders(l.ctx, x.Name, []wire.Enrolment{{Name: "student", TokenHash: wire.HashToken(credentials.Token)}})
	l.must(err)
	reader := l.newClient(credentials)
	ctx, stop := context.WithCancel(l.ctx)
	var reading sync.WaitGroup
	l.t.Cleanup(func() {
		stop()
		reading.Wait()
	})
	for node := range reader.Nodes() {
		request, err := reader.NewRequest(ctx, node, http.MethodGet, client.ExchangePath(x.Name)+"/export", nil)
		l.must(err)
		response, err := reader.Send(request)
		l.must(err)
		reading.Go(func() {
			defer response.Body.Close()
			for pace.Sleep(ctx, 100*time.Millisecond) {
				if _, err := io.CopyN(io.Discard, response.Body, 1066); err != nil {
					return
				}
			}
		})
	}
}

// The disks have room for the live uploads one and a half times, so the replacements fit only if what they replace is freed.
func TestOneReaderWhoExportsSlowlyDoesNotStopTheUploads(t *testing.T) {
	options := cluster.Options{Nodes: 3, Plan: []cluster.Fault{{Do: cluster.FullDisk}}, DiskBytes: 100 << 20, SegmentBytes: 256 << 10}
	l := startLabFor(t, options, wire.Settings{PayloadRetention: wire.Duration(time.Second)})
	if left, why := l.replaceAll(1, time.Minute); left > 0 {
		t.Fatalf("%d of the first uploads have no receipt: %v", left, why)
	}
	for node := 1; node <= 3; node++ {
		l.must(l.WaitNode(l.ctx, node, func(n wire.NodeStatus) bool { return n.MissingPayloads == 0 }))
	}
	const reserveBytes, liveBytes = 10 << 20, 4000 * 3066
	l.fillDisks(reserveBytes + liveBytes/2)
	l.exportSlowly()
	began := time.Now()
	if left, why := l.replaceAll(2, 90*time.Second); left > 0 {
		s, _ := l.admin.Status(l.ctx)
		t.Fatalf("after %v, %d of the 4,000 uploads have no receipt: %v\nstatus: %q", time.Since(began), left, why, s.Summary)
	}
}
