package sched

import "time"

const (
	// renewEvery is well within the 10 ms after which Go interrupts a goroutine.
	renewEvery = 4 * time.Millisecond
	// stepAside is long enough for the processor to begin another goroutine.
	stepAside = 20 * time.Microsecond
	// longBacklog is longer than a sleep can take on a processor that has nothing else to do.
	longBacklog = 2 * time.Millisecond
)

// A Turn keeps one goroutine, for which all the others wait, out of the queue for the processors.
//
// Go has no priorities. A goroutine that has run for 10 ms goes to the back of a queue that is served last, and on a
// busy node it stays there for up to 100 ms, with the locks that it holds. One that a timer has woken goes first
// instead, and after any other has run it has 10 ms anew.
type Turn struct{ renewedAt time.Time }

// BeginTurn is for the start of long work. On a simulated clock work takes no time, so it never sleeps there with a lock held.
func BeginTurn() Turn { return Turn{time.Now()} }

// Keep is to be called between the steps of long work, at least once in a few milliseconds.
func (t *Turn) Keep() {
	if time.Since(t.renewedAt) < renewEvery {
		return
	}
	if Backlog() >= longBacklog {
		time.Sleep(stepAside)
	}
	t.renewedAt = time.Now()
}
