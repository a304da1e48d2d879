package quality

import (
	"slices"
	"time"
)

// mostLooks is as many as a round can take, since each spends at least one of its budget.
const mostLooks = roundBudget + lookers

type dueLook struct {
	at     time.Time
	site   uint32
	latest bool
}

// firstDue keeps the mostLooks earliest looks, and of equals those that came first. In a country every site is due
// in every round, and they are chosen under the state's lock.
type firstDue struct {
	looks []dueLook
	// isFull says that the first mostLooks are in order.
	isFull bool
}

func (f *firstDue) add(look dueLook) {
	if f.isFull && !look.at.Before(f.looks[mostLooks-1].at) {
		return
	}
	f.looks = append(f.looks, look)
	if len(f.looks) == 2*mostLooks {
		f.looks, f.isFull = f.inOrder(), true
	}
}

func (f *firstDue) inOrder() []dueLook {
	slices.SortStableFunc(f.looks, func(a, b dueLook) int { return a.at.Compare(b.at) })
	return f.looks[:min(len(f.looks), mostLooks)]
}
