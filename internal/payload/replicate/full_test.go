package replicate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// In both layouts nodes 1, 2 and 3 vote and hold the even shards. With zones, 4, 5 and 6 hold the odd ones.
func inBothLayouts(t *testing.T, test func(l *lab, zoned bool)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { test(startLab(t, 3), false) })
	t.Run("zones", func(t *testing.T) { test(startLabInZones(t, 6, 3), true) })
}

// awaitStatus returns node 3's first status that has a leader, and in which just so many nodes are full and not healthy.
func (l *lab) awaitStatus(full, unhealthy int) (s wire.Status) {
	l.t.Helper()
	l.eventually("the nodes' states", func() (err error) {
		s, err = l.admin.StatusAt(l.ctx, 2)
		f, u := 0, 0
		for _, n := range s.Nodes {
			if n.State != wire.NodeHealthy {
				u++
			} else if n.DiskFull {
				f++
			}
		}
		if err == nil && (s.Leader == "" || f != full || u != unhealthy) {
			return fmt.Errorf("%q", s.Summary)
		}
		return err
	})
	l.t.Log(s.Summary)
	return s
}

func TestStatusDoesNotCountOnAFullDisk(t *testing.T) {
	inBothLayouts(t, func(l *lab, _ bool) {
		full := l.begin(cluster.FullDisk, 1)
		if s := l.awaitStatus(1, 0); !s.Serving || s.Healthy || s.Survives != 0 || strings.Contains(s.Summary[0], "can survive") {
			l.t.Errorf("with one full: serving %v, healthy %v, survives %d", s.Serving, s.Healthy, s.Survives)
		}
		l.begin(cluster.Kill, 2)
		if s := l.awaitStatus(1, 1); s.Serving || !strings.HasPrefix(s.Summary[0], "Not serving uploads") {
			l.t.Errorf("with one full and one dead: serving %v", s.Serving)
		}
		l.must(full.End())
		if s := l.awaitStatus(0, 1); !s.Serving {
			l.t.Error("not serving, though there is room again")
		}
	})
}

func TestAFullDiskBesideAnotherFailureIsRefusedPromptly(t *testing.T) {
	t.Parallel()
	for _, failure := range []cluster.Kind{cluster.Kill, cluster.Pause, cluster.FullDisk} {
		t.Run(string(failure), func(t *testing.T) {
			inBothLayouts(t, func(l *lab, zoned bool) {
				l.uploadSome(3, 2)
				full := l.begin(cluster.FullDisk, 1)
				l.awaitStatus(1, 0)
				l.uploadSome(3, 2)
				if l.begin(failure, 2); failure == cluster.FullDisk {
					l.awaitStatus(2, 0)
				}
				for _, node := range []int{1, 3} {
					l.readAll(node)
					l.eventually("the answers", func() error { return l.uploadWithoutRoom(node, zoned) })
				}
				l.must(full.End())
				for range 2 { // an even shard and an odd one
					l.awaitReceipt(1, l.newFrame())
				}
				l.readAll(3)
			})
		})
	}
}

// uploadWithoutRoom sends retries and new uploads together. It returns an error if an election got in the way.
func (l *lab) uploadWithoutRoom(node int, zoned bool) error {
	frames := []wire.Frame{l.newFrame(), l.newFrame(), l.newFrame(), l.newFrame()}
	for shard, content := range l.receipted {
		frames = append(frames, wire.Frame{Shard: shard, Revision: 1, Content: content})
	}
	began := time.Now()
	answers, err := l.send(node, frames...)
	if took := time.Since(began); took > 5*time.Second {
		l.t.Fatalf("node %d answered after %v", node, took)
	} else if err != nil {
		return err
	}
	if at := slices.IndexFunc(answers, func(a wire.Answer) bool { return a.Refusal != nil && a.Refusal.Reason == wire.NoQuorum }); at >= 0 {
		return answers[at].Refusal
	}
	for i, a := range answers {
		if retry, hasRoom := i >= 4, zoned && a.Shard%2 == 1; retry || hasRoom {
			if a.Receipt == nil {
				l.t.Fatalf("node %d, shard %d, which has a receipt or room: %v", node, a.Shard, a.Refusal)
			}
		} else if r := a.Refusal; r == nil || r.Reason != wire.DiskFull || r.Final || !strings.Contains(r.Detail, "node1") || !strings.Contains(r.Detail, "node2") {
			l.t.Fatalf("node %d, shard %d, which has no room: %v", node, a.Shard, r)
		}
	}
	l.t.Log(time.Since(began), answers[0].Refusal, answers[1].Refusal)
	return nil
}

func (l *lab) awaitReceipt(node int, frame wire.Frame) {
	l.t.Helper()
	l.eventually("a receipt", func() error {
		answers, err := l.send(node, frame)
		if err == nil && answers[0].Receipt == nil {
			return answers[0].Refusal
		}
		return err
	})
}

// A disk at its limit has room for a moment whenever a file of payloads dies. A rolling restart must not go on then.
func TestAMomentOfRoomIsNotHealth(t *testing.T) {
	l := startLab(t, 3)
	full := l.begin(cluster.FullDisk, 1)
	l.awaitStatus(1, 0)
	beforeRefusal := time.Now()
	l.uploadSome(1, 1)
	l.must(full.End())
	l.eventually("health", func() error {
		s, err := l.admin.Status(l.ctx)
		if err == nil && !s.Healthy {
			return fmt.Errorf("%q", s.Summary)
		}
		return err
	})
	if since := time.Since(beforeRefusal); since < 5*time.Second {
		t.Errorf("healthy %v after a disk refused an upload", since)
	}
}
