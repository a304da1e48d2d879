package health

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

const ms = time.Millisecond

// beside is a sample with a peer for each delay. Both ends of a link see the same delay, and the peers are well among themselves.
func beside(delays ...time.Duration) Sample {
	s := Sample{Elapsed: RoundEvery}
	for _, delay := range delays {
		s.Links = append(s.Links, Link{Answers: true, small: delay, stores: true})
	}
	return s
}

func changed(s Sample, change func(s *Sample)) Sample {
	change(&s)
	return s
}

func forEachLink(s Sample, change func(l *Link)) Sample {
	for i := range s.Links {
		change(&s.Links[i])
	}
	return s
}

// after gives the judge the same sample for so long.
func after(j *Judge, s Sample, length time.Duration) (why Cause) {
	for ; length > 0; length -= s.Elapsed {
		why = j.Round(s)
	}
	return why
}

func TestWhoIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		sample Sample
		want   Cause
	}{
		"a well node":                     {beside(ms, ms), ""},
		"its own link":                    {beside(80*ms, 80*ms), SlowLink},
		"beside a slow peer":              {beside(ms, 80*ms), ""},
		"beside two slow of five":         {beside(ms, ms, 80*ms, 80*ms), ""},
		"one of two slow among five":      {changed(beside(80*ms, 80*ms, 80*ms, 160*ms), func(s *Sample) { s.Links[3].Theirs.Delay = 80 * ms }), SlowLink},
		"its processor":                   {changed(beside(ms, ms), func(s *Sample) { s.Elapsed += 50 * ms }), SlowProcessor},
		"its disk":                        {changed(beside(ms, ms), func(s *Sample) { s.Disk = 400 * ms }), SlowDisk},
		"its large packets":               {forEachLink(beside(ms, ms), func(l *Link) { l.large = time.Second }), LargeLost},
		"its large packets to the leader": {changed(beside(ms, ms), func(s *Sample) { s.Links[0].leads, s.Links[0].large = true, time.Second }), LargeLost},
		"beside a half-deaf leader of five": {changed(beside(ms, ms, ms, ms), func(s *Sample) {
			s.Links[0] = Link{Answers: true, leads: true, large: time.Minute, theirs: row{Slow: true}}
		}), ""},
		"all are overloaded":                   {forEachLink(beside(80*ms, 80*ms), func(l *Link) { l.Theirs.Delay = 40 * ms }), ""},
		"the others have no capacity to spare": {forEachLink(beside(80*ms, 80*ms), func(l *Link) { l.Theirs.Save = 200 * ms }), ""},
		"all disks are busy":                   {forEachLink(changed(beside(ms, ms), func(s *Sample) { s.Disk = 400 * ms }), func(l *Link) { l.Theirs.Disk = 200 * ms }), ""},
		"it only lags with payloads":           {forEachLink(beside(ms, ms), func(l *Link) { l.theirs.Backlog = time.Second }), ""},
		"needed beside a dead node":            {changed(beside(80*ms, 80*ms), func(s *Sample) { s.Links[0].Answers = false }), ""},
		"needed while one catches up":          {changed(beside(80*ms, 80*ms), func(s *Sample) { s.Links[0].theirs.OutOfSync = true }), ""},
		"cut off":                              {forEachLink(beside(time.Hour, time.Hour), func(l *Link) { l.Answers = false }), ""},
	} {
		if got := after(new(Judge), test.sample, 2*time.Second); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestANodeOfAZoneIsSlowWhileItAloneLagsWithTheLedger(t *testing.T) {
	lagging := func(nodes int, apply time.Duration, change func(*Link)) Sample {
		s := beside(slices.Repeat([]time.Duration{ms}, nodes-1)...)
		s.Apply = apply
		for i := range s.Links {
			s.Links[i].aside = i >= 2
			s.Links[i].theirs.Receipts = 150 * ms
			change(&s.Links[i])
		}
		return s
	}
	same := func(*Link) {}
	for name, test := range map[string]struct {
		sample Sample
		want   Cause
	}{
		"by seconds":               {lagging(15, 2*time.Second, same), SlowProcessor},
		"a little":                 {lagging(15, 400*ms, same), ""},
		"as all do":                {lagging(15, 2*time.Second, func(l *Link) { l.theirs.Receipts = 1500 * ms }), ""},
		"in an idle cluster":       {lagging(15, 2*time.Second, func(l *Link) { l.theirs.Receipts = 0 }), ""},
		"once most others are too": {lagging(15, 2*time.Second, func(l *Link) { l.theirs.Slow = l.aside }), ""},
		"as one of three":          {lagging(3, 2*time.Second, same), ""},
	} {
		var j Judge
		if got := after(&j, test.sample, 2*time.Second); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
		test.sample.Apply = 0
		if got := after(&j, test.sample, 2*time.Second); got != "" {
			t.Errorf("%s: having caught up it is still slow: %s", name, got)
		}
	}
}

// The third node is rebooting, and then catching up. A probe of the narrow or half-deaf peer stays open for as long as its fault lasts.
func TestANodeThatHearsOnlyOneBadPeerIsNotSlow(t *testing.T) {
	for name, third := range map[string]Link{"away": {}, "catching up": {Answers: true, large: time.Minute, theirs: row{OutOfSync: true}}} {
		s := Sample{Elapsed: RoundEvery, Links: []Link{third, {Answers: true, large: 10 * time.Second, Theirs: Averages{Delay: time.Second}}}}
		if why := after(new(Judge), s, 5*time.Second); why != "" {
			t.Errorf("while the third node is %s, this one is slow: %s", name, why)
		}
	}
}

func TestEquallyBusyNodesThatFallBehindInTurnAreNotSlow(t *testing.T) {
	judges := make([]Judge, 3)
	// play has one node wait for a processor, and returns the verdicts.
	play := func(behind int, wait, length time.Duration) (slow Cause) {
		for ; length > 0; length -= RoundEvery + wait {
			for i := range judges {
				s := changed(beside(ms, ms), func(s *Sample) { s.Receipts = 400 * ms })
				for k := range s.Links {
					s.Links[k].Theirs = judges[(i+k+1)%3].Averages()
				}
				if i == behind {
					s.Elapsed += wait
				}
				slow += judges[i].Round(s)
			}
		}
		return slow
	}
	play(0, 0, 5*time.Second)
	for turn := range 30 {
		if why := play(turn%3, 100*ms, time.Second); why != "" {
			t.Fatalf("in turn %d a node is slow: %s", turn, why)
		}
	}
	if play(0, 500*ms, 2*time.Second) == "" {
		t.Error("a node that falls far behind is not slow")
	}
}

func TestOnePauseIsNoVerdict(t *testing.T) {
	var j Judge
	pause := changed(beside(ms, ms), func(s *Sample) { s.Elapsed = 2 * time.Second })
	probesThatSpannedIt := beside(2*time.Second, 2*time.Second)
	for range 10 {
		if j.Round(pause) != "" || j.Round(probesThatSpannedIt) != "" || after(&j, beside(ms, ms), time.Second) != "" {
			t.Fatal("the node is slow")
		}
	}
}

func TestAVerdictStandsUntilTheNodeKeepsUpWithPayloads(t *testing.T) {
	var j Judge
	if after(&j, beside(80*ms, 80*ms), 400*ms) == "" {
		t.Fatal("the verdict is late")
	}
	clientsHaveLeft := forEachLink(beside(ms, ms), func(l *Link) { l.theirs.Backlog = time.Second })
	if after(&j, clientsHaveLeft, time.Minute) == "" {
		t.Error("the node called its clients back while it could not take the payloads")
	}
	if after(&j, beside(ms, ms), mostEvidence) != "" {
		t.Error("the verdict outlasted the fault")
	}
}

func TestWhenALinkIsCongested(t *testing.T) {
	late := row{ReceiptsLate: true}
	for name, test := range map[string]struct {
		own                  row
		sample               Sample
		congested, atThisEnd bool
	}{
		"probes queue, but receipts are in time": {row{}, beside(80*ms, 80*ms), false, false},
		"receipts wait for slow disks":           {late, beside(ms, ms), false, false},
		"receipts and probes queue":              {late, beside(80*ms, 80*ms), true, true},
		"a peer's receipts and probes queue":     {row{}, changed(beside(80*ms, 80*ms), func(s *Sample) { s.Links[0].theirs = late }), true, true},
		"the narrow end is the peer's":           {late, changed(beside(ms, 80*ms), func(s *Sample) { s.Links[0].stores, s.Links[1].backlog = false, time.Second }), true, false},
		"the process is what is late":            {late, changed(beside(80*ms, 80*ms), func(s *Sample) { s.Elapsed += 80 * ms }), false, false},
	} {
		if congested, atThisEnd := test.sample.congestion(test.own); congested != test.congested || atThisEnd != test.atThisEnd {
			t.Errorf("%s: congested is %t, and at this end %t", name, congested, atThisEnd)
		}
	}
}

func TestOnlyTheDelayThatNoPauseExplainsIsAQueueOnTheLink(t *testing.T) {
	paused := Averages{Processor: 10 * ms}
	besidePaused := func(delay time.Duration) Sample {
		return forEachLink(beside(delay, delay), func(l *Link) { l.Theirs = paused })
	}
	if besidePaused(40 * ms).nearlyFull(row{}) {
		t.Error("the peers' pauses were taken for a queue")
	}
	if beside(40*ms, 40*ms).nearlyFull(row{Averages: paused}) {
		t.Error("this node's pauses were taken for a queue, in a round that had none")
	}
	if !besidePaused(200 * ms).probesQueue(row{Averages: paused}) {
		t.Error("short pauses hide a long queue")
	}
}

func TestDistanceAloneMakesNoReceiptLate(t *testing.T) {
	s := forEachLink(beside(ms, ms), func(l *Link) { l.roundTrip = timing.Heartbeat })
	saturated := row{Receipts: timing.TripsPerReceipt*timing.Heartbeat + timing.QueueAim}
	if queued := s.slowestReceipts(saturated); queued > lateAfter {
		t.Errorf("receipts that admission holds to its aim count as queueing for %v", queued)
	}
}

func TestReceiptsAwaitRepairOnlyWithoutAMajorityInSync(t *testing.T) {
	s := changed(beside(ms, ms), func(s *Sample) { s.Links[0].theirs.OutOfSync = true })
	if s.awaitsRepair(row{}) {
		t.Error("this node and the other peer are a majority")
	}
	if !s.awaitsRepair(row{OutOfSync: true}) {
		t.Error("only the other peer is in sync")
	}
}

func TestPayloadsThatQueueHoldUpReceiptsOnlyOnALinkThatIsNeeded(t *testing.T) {
	s := changed(beside(ms, ms), func(s *Sample) { s.Links[0].backlog = time.Second })
	if s.holdsUpReceipts() {
		t.Error("the other peer makes a majority")
	}
	s.Links[1].Answers = false
	if !s.holdsUpReceipts() {
		t.Error("the other peer is dead")
	}
	s.Links[0].theirs.Store = time.Second
	if s.holdsUpReceipts() {
		t.Error("the queue is at the peer's disk")
	}
}

// The other peer and this node are a majority. Were the slow node dead, this one would keep its room, and reads and repair their speed.
func TestASlowNodeThatNoReceiptNeedsDoesNotMakeItsPeersCongested(t *testing.T) {
	s := changed(beside(ms, ms), func(s *Sample) {
		s.Links[0].theirs = row{Slow: true, ReceiptsLate: true, Backlog: 2000 * ms}
	})
	if congested, _ := s.congestion(row{}); congested {
		t.Error("a node whose own receipts are in time is congested")
	}
}
