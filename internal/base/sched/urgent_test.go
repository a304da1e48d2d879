package sched

import (
	"slices"
	"testing"
)

func TestUrgentValuesTakeTurnsAheadOfTheOthers(t *testing.T) {
	q := NewQueue[int](0, 0)
	q.Push(Caller{}, 4, false)
	q.Push(Caller{}, 1, true)
	q.Push(Caller{}, 2, true)
	q.Remove(q.Push(Caller{}, 9, true))
	got := []int{q.Pop()}
	q.Push(Caller{}, 3, true)
	for q.Len() > 0 {
		got = append(got, q.Pop())
	}
	q.Push(Caller{}, 5, true)
	if got = append(got, q.Pop()); !slices.Equal(got, []int{1, 2, 3, 4, 5}) {
		t.Errorf("they came in the order %v", got)
	}
}
