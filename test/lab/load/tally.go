package load

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/uploader"
)

// tally is what became of one site's uploads.
type tally struct {
	mu sync.Mutex
	Counts
	// open counts the valid uploads with no final answer: all, those on the busiest shard, and those of the backlog.
	open, openHot, openBacklog int
	backlogDone                time.Duration
	slowest                    time.Duration // from due to receipt
	last                       history.Upload
	refusedValid               []history.Upload

	// waitingSince is the last final answer, or when the site next had an upload to be answered.
	waitingSince time.Duration
	waits        []Silence // the long ones
	longestShort Silence

	recent []answeredAt // kept only for a rollback
}

type answeredAt struct {
	history.Upload
	at time.Duration
}

// made counts a valid upload.
func (t *tally) made(u *upload) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == 0 {
		t.waitingSince = max(t.waitingSince, u.due)
	}
	t.Offered++
	t.opened(u, 1)
}

func (t *tally) opened(u *upload, n int) {
	t.open += n
	if u.Shard == u.site.l.hot {
		t.openHot += n
	}
	if u.backlog {
		t.openBacklog += n
	}
}

// inVain counts an attempt that did not settle an upload.
func (t *tally) inVain(u *upload, a uploader.Attempt) {
	if a.Lookup {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if u.firstSent == 0 {
		u.firstSent = a.Sent.Sub(u.site.l.start)
	}
	reason := wire.Reason("no_answer")
	if a.Answer != nil {
		reason = a.Answer.Refusal.Reason
	}
	add(&t.Retried, reason, 1)
}

func (t *tally) repeated() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Resent++
}

// answered counts the final answer to an upload's first sending.
func (t *tally) answered(u *upload, a *wire.Answer, at time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a.Refusal != nil {
		add(&t.Refused, a.Refusal.Reason, 1)
	}
	if u.Flaw != history.Valid {
		return
	}
	sentAgain := u.firstSent != 0
	linkTime := u.site.group.linkTime(u.site.l.frameBytes(), sentAgain, t.open)
	t.opened(u, -1)
	t.waited(Silence{Span: Span{t.waitingSince, at}, LinkTime: linkTime})
	t.waitingSince = max(t.waitingSince, at)
	if sentAgain {
		// One upload may be held up while others pass. This wait includes its first trip over the link.
		t.waited(Silence{Span: Span{u.firstSent, at}, LinkTime: 2 * linkTime})
	}
	if u.backlog {
		t.backlogDone = max(t.backlogDone, at)
	}
	if u.site.group.memory > 0 {
		t.recent = append(t.recent, answeredAt{u.Upload, at})
	}
	if a.Receipt == nil {
		t.refusedValid = append(t.refusedValid, u.Upload)
		return
	}
	t.Counted++
	if at <= u.site.l.w.Duration {
		t.CountedInTime++
	}
	t.last, t.slowest = u.Upload, max(t.slowest, at-u.due)
}

// waited keeps every long wait, since some may fall in a fault that excuses them. Of the short ones it keeps the longest.
func (t *tally) waited(s Silence) {
	// In a long run at a busy cluster, every upload would otherwise leave a wait behind.
	const plenty = 32
	shortGap := Target / 10
	if len(t.waits) >= plenty {
		shortGap = Target
	}
	if s.Gap() > shortGap {
		t.waits = append(t.waits, s)
	} else if s.Gap() >= t.longestShort.Gap() {
		t.longestShort = s
	}
}

// lastCounted returns the upload that got the latest receipt; zero if none has.
func (t *tally) lastCounted() history.Upload {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last
}

// answeredIn returns the valid uploads that got their final answer in a span, in that order.
func (t *tally) answeredIn(s Span) (uploads []history.Upload) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, u := range t.recent {
		if s.From <= u.at && u.at <= s.To {
			uploads = append(uploads, u.Upload)
		}
	}
	return uploads
}

func add(counts *map[wire.Reason]int, reason wire.Reason, n int) {
	if *counts == nil {
		*counts = map[wire.Reason]int{}
	}
	(*counts)[reason] += n
}
