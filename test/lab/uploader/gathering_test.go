package uploader

import (
	"testing"
	"time"
)

func TestOnlyAFewFreshUploadsForABusyClusterWaitForMore(t *testing.T) {
	const limit = 9
	now := time.Now()
	waits := func(change func(*stream)) bool {
		s := &stream{Uploader: &Uploader{queue: []*Upload{{}}, window: 16}, flight: []flying{{sent: now}}, queueing: time.Second, boardedAt: now}
		change(s)
		return s.gathering(now, limit) > 0
	}
	if !waits(func(*stream) {}) {
		t.Error("a single upload follows the last write at once")
	}
	for why, change := range map[string]func(*stream){
		"the cluster is quiet":     func(s *stream) { s.queueing = 0 },
		"it is the first":          func(s *stream) { s.queueing, s.boardedAt = 0, time.Time{} },
		"it has waited long":       func(s *stream) { s.boardedAt = now.Add(-maxGathering) },
		"a whole write is waiting": func(s *stream) { s.queue = make([]*Upload, limit) },
		"it fills the window":      func(s *stream) { s.window = 2 },
		"another must go again":    func(s *stream) { s.again = []*Upload{{}} },
		"the link is slow":         func(s *stream) { s.Path.BytesPerS = 32_000 },
	} {
		if waits(change) {
			t.Errorf("an upload waits although %s", why)
		}
	}
}

func TestAScoreDoesNotWaitForUploadsThatAreOnlyGathering(t *testing.T) {
	u := &Uploader{queue: []*Upload{{}}, window: 16}
	s := &stream{Uploader: u, queueing: time.Second, boardedAt: time.Now().Add(time.Hour)}
	site := Stripes{uploaders: []*Uploader{u}}
	if !site.backlogged() {
		t.Fatal("an upload that no stream has looked at is no backlog")
	}
	s.board(nil, 8)
	if site.backlogged() {
		t.Error("an upload that is gathering is a backlog")
	}
}
