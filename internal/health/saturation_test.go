package health

import (
	"testing"
	"time"
)

// disks is a moment of three nodes, of which the first judges.
type disks struct {
	waits         [3]time.Duration
	unsyncedBytes int64
	peer          row
}

// defersAfter runs so many rounds, and says whether the last asks to defer.
func (d disks) defersAfter(t *Table, rounds int) bool {
	sample := Sample{Elapsed: RoundEvery, UnsyncedBytes: d.unsyncedBytes}
	for _, wait := range d.waits[1:] {
		theirs := d.peer
		theirs.Store = wait
		sample.Links = append(sample.Links, Link{Answers: true, theirs: theirs})
	}
	var v verdict
	for range rounds {
		v = verdict{own: row{Store: d.waits[0]}}
		t.judgeSaturation(&v, sample, time.Now())
	}
	return v.own.Defers
}

func allowedTable() *Table {
	t := new(Table)
	t.AllowDeferring(true)
	return t
}

const (
	quick, queued = 10 * time.Millisecond, 200 * time.Millisecond
	little, much  = 100 << 10, 20 << 20
)

var allQueued = [3]time.Duration{queued, queued, queued}

func TestOnlyANodeWhoseQueueHoldsUpReceiptsDefers(t *testing.T) {
	for name, test := range map[string]struct {
		disks
		rounds int
		want   bool
	}{
		"every disk has a queue":            {disks{allQueued, much, row{}}, 10, true},
		"only for a moment":                 {disks{allQueued, much, row{}}, 2, false},
		"every disk is slow, and has time":  {disks{allQueued, little, row{}}, 100, false},
		"only the other disks have a queue": {disks{[3]time.Duration{quick, queued, queued}, much, row{}}, 100, false},
		"a majority is quick":               {disks{[3]time.Duration{queued, quick, quick}, much, row{}}, 100, false},
		"it is quick because it defers":     {disks{[3]time.Duration{queued, quick, quick}, much, row{Defers: true}}, 10, true},
		"a peer wants every copy":           {disks{allQueued, much, row{WantsCopies: true}}, 100, false},
	} {
		if got := test.defersAfter(allowedTable(), test.rounds); got != test.want {
			t.Errorf("%s: defers is %v", name, got)
		}
	}
}

func TestDeferringOutlastsTheQueueByTwoSecondsUnlessItIsForbidden(t *testing.T) {
	table := allowedTable()
	saturated, relieved := disks{allQueued, much, row{}}, disks{}
	saturated.defersAfter(table, 10)
	if !relieved.defersAfter(table, 35) || relieved.defersAfter(table, 5) {
		t.Error("the verdict does not last for two seconds")
	}
	table.AllowDeferring(false)
	if saturated.defersAfter(table, 10) {
		t.Error("a node at its limit defers")
	}
}
