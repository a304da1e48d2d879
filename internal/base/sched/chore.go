package sched

import "time"

// choreEvery is how often a starved node does what can wait.
const choreEvery = 10 * time.Second

// Postpones says whether work that no receipt needs, and that was last done at a time, is to be left out for now.
// It is for what costs little, and takes no permit. On a starved node a few such chores would take a fifth of its time.
func (s *Scheduler) Postpones(doneAt time.Time) bool {
	return s.Starved() && time.Since(doneAt) < choreEvery
}
