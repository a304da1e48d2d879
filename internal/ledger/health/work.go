package health

import (
	"sync"
	"time"
)

// idleAfter is how long after the last piece of work its time still says something.
const idleAfter = time.Second

// Work times one kind of real work, of which many pieces may be under way. The zero value is ready.
type Work struct {
	mu   sync.Mutex
	open int
	// took is the time of the piece that was done last.
	took time.Duration
	// owedSince is when a piece was last done, or when the work began again after being idle.
	owedSince time.Time
	// endedAt is when a piece last ended, whether it was done or lost.
	endedAt time.Time
}

// A Piece of work must be ended once, by Done or Lost.
type Piece struct {
	work  *Work
	began time.Time
}

// Begin notes a new piece.
func (w *Work) Begin() Piece {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.idle(now) {
		w.took = 0
		w.owedSince = now
	} else if w.open == 0 && w.owedSince.Equal(w.endedAt) { // nothing was owed in between
		w.owedSince = now
	}
	w.open++
	return Piece{w, now}
}

// Done ends a piece that has had its answer.
func (p Piece) Done() { p.end(true) }

// Lost ends a piece that was dropped or given up. The work is still owed, so the wait goes on growing while more is tried.
func (p Piece) Lost() { p.end(false) }

func (p Piece) end(done bool) {
	w := p.work
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open--
	w.endedAt = now
	if done {
		w.took = now.Sub(p.began)
		w.owedSince = now
	}
}

// Wait is how long the work takes at present: as long as the last piece did, or as long as none has been done.
// It is 0 while there is no work.
func (w *Work) Wait() time.Duration {
	now := time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.idle(now):
		return 0
	case w.open == 0:
		return max(w.took, w.endedAt.Sub(w.owedSince))
	}
	return max(w.took, now.Sub(w.owedSince))
}

// stoppedFor is for how long pieces have been open with none done.
func (w *Work) stoppedFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open == 0 {
		return 0
	}
	return time.Since(w.owedSince)
}

func (w *Work) idle(now time.Time) bool { return w.open == 0 && now.Sub(w.endedAt) > idleAfter }
