package replicate_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// fillWithUploads has new sites send uploads that nothing replaces, until one is refused for lack of room.
func (l *lab) fillWithUploads() {
	const sites, shards, perRequest = 14, 4000, 50
	var full atomic.Bool
	var sending sync.WaitGroup
	for number := range sites {
		site := &lab{t: l.t, ctx: l.ctx, site: l.enrol(fmt.Sprint("filler-", number)), receipted: map[uint32]wire.Content{}}
		sending.Go(func() {
			for site.shards < shards && !full.Load() && pace.Sleep(l.ctx, 100*time.Millisecond) {
				frames := make([]wire.Frame, perRequest)
				for i := range frames {
					frames[i] = site.newFrame()
				}
				answers, _ := site.send(1+number%3, frames...)
				if slices.ContainsFunc(answers, func(a wire.Answer) bool { return a.Refusal != nil && a.Refusal.Reason == wire.DiskFull }) {
					full.Store(true)
				}
			}
		})
	}
	sending.Wait()
	if !full.Load() {
		l.t.Fatal("the disks did not fill")
	}
}

// within returns the last error of try, unless that succeeds in time.
func (l *lab) within(timeout time.Duration, try func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		if err := try(); err == nil || time.Now().After(deadline) || !pace.Sleep(l.ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// Only uploads fill these disks. The reserve for repair must then be enough for whatever a node lacks,
// since a node that has rebooted answers nothing until it has that.
func TestDisksThatUploadsFillHaveRoomForEveryCopy(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, DiskBytes: 100 << 20})
	l.fillWithUploads()

	if err := l.within(20*time.Second, func() error {
		s, err := l.admin.Status(l.ctx)
		if slices.ContainsFunc(s.Nodes, func(n wire.NodeStatus) bool { return n.MissingPayloads > 0 }) {
			return fmt.Errorf("%q", s.Summary)
		}
		return err
	}); err != nil {
		t.Errorf("20 s after the last upload, copies are still unwritten: %v", err)
	}

	l.everyone(cluster.PowerCut, func() {})
	if err := l.within(30*time.Second, func() error {
		_, err := l.site.VersionAt(l.ctx, 0, "xray", client.Query{Labels: wire.ExactLabels}, new(bytes.Buffer))
		return err
	}); err != nil {
		s, _ := l.admin.Status(l.ctx)
		t.Errorf("30 s after a power cut, nothing can be read: %v: %q", err, s.Summary)
	}
}
