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

// spell is a time in which a node's load, its queue and what it lacks stay the same.
type spell struct {
	lasts     time.Duration
	bytesPerS int64
	queues    bool
	deferred  int
}

// saturatedFor plays the spells, and says for how much of the last one the node was saturated.
func saturatedFor(spells ...spell) (total time.Duration) {
	var s saturation
	for _, sp := range spells {
		total = 0
		s.overFor = 0
		if sp.queues {
			s.overFor = enoughForSaturation
		}
		for range sp.lasts / RoundEvery {
			offered := s.offeredBytes + sp.bytesPerS/int64(time.Second/RoundEvery)
			sample := Sample{Elapsed: RoundEvery, OfferedBytes: offered, Deferred: sp.deferred}
			s.noteLoad(sample)
			s.advance(sample)
			if s.verdictLeft > 0 {
				total += RoundEvery
			}
		}
	}
	return total
}

func TestAVerdictIsLongOnlyWhileALoadLastsThatHasTwiceBeenTooHigh(t *testing.T) {
	const light, heavy = 100e6, 150e6
	calm := func(bytesPerS int64, deferred int) spell { return spell{5 * time.Second, bytesPerS, false, deferred} }
	queue := func(bytesPerS int64, deferred int) spell { return spell{RoundEvery, bytesPerS, true, deferred} }
	for name, test := range map[string]struct {
		before    []spell
		bytesPerS int64
		want      time.Duration
	}{
		"the queue returns before the node has caught up": {[]spell{calm(heavy, 1), queue(heavy, 1)}, heavy, longVerdict},
		"and then the load falls":                         {[]spell{calm(heavy, 1), queue(heavy, 1)}, light, briefVerdict},
		"the node had caught up":                          {[]spell{calm(heavy, 0), queue(heavy, 0)}, heavy, briefVerdict},
		"fetching makes queues under a lighter load":      {[]spell{calm(light, 1), queue(light, 1), calm(light, 1), queue(light, 1)}, light, briefVerdict},
	} {
		spells := append([]spell{calm(heavy, 0), queue(heavy, 0)}, test.before...)
		got := saturatedFor(append(spells, spell{time.Minute, test.bytesPerS, false, 1})...)
		if (got - test.want).Abs() > 750*time.Millisecond { // which is how long the mean takes to fall
			t.Errorf("%s: the verdict lasts %v", name, got)
		}
	}
}
