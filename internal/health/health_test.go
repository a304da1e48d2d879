package health

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// world runs a judge for each of the nodes n1, n2 and so on. Each hears the others' reports one Interval late.
type world struct {
	now     time.Duration
	names   []string
	judges  map[string]*Judge
	reports map[string]Report
	dead    map[string]bool
	behind  map[string]bool
	// delays gives what a node measures. It may look at the reports.
	delays func(node string) Delays
	// onsets counts the times that a node turned slow.
	onsets int
}

func newWorld(nodes int) *world {
	w := &world{judges: map[string]*Judge{}, reports: map[string]Report{}, dead: map[string]bool{}, behind: map[string]bool{}}
	for i := range nodes {
		name := fmt.Sprint("n", i+1)
		w.names = append(w.names, name)
		w.judges[name] = NewJudge(name)
		w.reports[name] = Report{}
	}
	w.afflict(Delays{})
	return w
}

// afflict gives some nodes these delays, and the others those of a busy machine that is well.
func (w *world) afflict(d Delays, nodes ...string) {
	w.delays = func(node string) Delays {
		if slices.Contains(nodes, node) {
			return d
		}
		return Delays{Processor: 2 * ms, Disk: 8 * ms}
	}
}

// narrow delays every pair that has one of the nodes in it.
func (w *world) narrow(nodes ...string) {
	w.delays = func(node string) Delays {
		d := Delays{Links: map[string]time.Duration{}}
		for _, peer := range w.names {
			if slices.Contains(nodes, node) || slices.Contains(nodes, peer) {
				d.Links[peer] = 400 * ms
			}
		}
		return d
	}
}

func (w *world) run(d time.Duration) {
	canServe := func(among func(string) bool) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(w.names), func(n string) bool { return !among(n) })) > len(w.names)
	}
	for end := w.now + d; w.now < end; w.now += Interval {
		next := map[string]Report{}
		for _, name := range w.names {
			if w.dead[name] {
				continue
			}
			peers := maps.Clone(w.reports)
			delete(peers, name)
			next[name] = w.judges[name].Observe(Observation{
				Now: w.now, Own: w.delays(name), Ready: true, Behind: w.behind[name], Peers: peers,
				Members: len(w.names), Copies: len(w.names), CanServe: canServe,
			})
			if next[name].Slow() && !w.reports[name].Slow() {
				w.onsets++
			}
		}
		w.reports = next
	}
}

// expect compares the verdicts, written as in "n1:link+ n2:disk". A plus marks a node that sheds its clients.
func (w *world) expect(t *testing.T, want string) {
	t.Helper()
	var got []string
	for _, name := range w.names {
		if v := w.reports[name].Verdict; v.Sheds {
			got = append(got, fmt.Sprintf("%s:%s+", name, v.Cause))
		} else if v.Slow() {
			got = append(got, fmt.Sprintf("%s:%s", name, v.Cause))
		}
	}
	if fmt.Sprint(got) != "["+want+"]" {
		t.Fatalf("at %v the slow nodes are %v, want [%s]", w.now, got, want)
	}
}

func TestANarrowLinkIsBlamedOnTheNodeThatHasIt(t *testing.T) {
	for _, c := range []struct {
		nodes  int
		narrow []string
		want   string
	}{
		{3, []string{"n2"}, "n2:link+"},
		{5, []string{"n2", "n5"}, "n2:link+ n5:link+"},
		{3, []string{"n1", "n2"}, ""},
		{5, []string{"n1", "n2", "n3"}, ""},
	} {
		w := newWorld(c.nodes)
		w.narrow(c.narrow...)
		w.run(5 * Interval)
		w.expect(t, c.want)
		w.run(time.Minute)
		w.expect(t, c.want)
	}
}

func TestANodeIsNotBlamedForTwoNarrowPeersThatOthersHaveYetToReport(t *testing.T) {
	w := newWorld(5)
	w.afflict(Delays{Links: map[string]time.Duration{"n2": time.Second, "n3": time.Second}}, "n1")
	w.run(time.Second)
	w.expect(t, "")
}

func TestAFaultThatOutlastsTheWorkDoesNotDelayTheNextVerdict(t *testing.T) {
	w := newWorld(5)
	for _, narrow := range [][]string{{"n1", "n2"}, {"n3"}, {"n4"}, {"n5"}} {
		w.narrow(narrow...)
		w.run(5 * Interval)
		if !w.reports[narrow[0]].Sheds {
			t.Fatalf("at %v, %s has kept its clients", w.now, narrow[0])
		}
		w.run(2 * recoversWithin)
	}
}

func TestOneBadPairBlamesNeitherEnd(t *testing.T) {
	w := newWorld(3)
	w.afflict(Delays{Links: map[string]time.Duration{"n2": time.Second}}, "n1")
	w.run(time.Minute)
	w.expect(t, "")
}

func TestASlowDiskKeepsItsClientsUntilItFallsBehind(t *testing.T) {
	w := newWorld(3)
	w.afflict(Delays{Disk: 90 * ms}, "n3")
	w.run(mildFor / 2)
	w.expect(t, "")
	w.run(mildFor)
	w.expect(t, "n3:disk")
	w.behind["n3"] = true
	w.run(Interval)
	w.expect(t, "n3:disk+")

	w.afflict(Delays{})
	w.run(2 * firstProbation)
	w.expect(t, "n3:disk+")
	w.behind["n3"] = false
	w.run(Interval)
	w.expect(t, "")
}

func TestNobodyIsSlowWhenAllAre(t *testing.T) {
	w := newWorld(3)
	overload := map[string]Delays{"n1": {Processor: 300 * ms}, "n2": {Disk: 250 * ms}, "n3": {Processor: 20 * ms, Disk: 40 * ms}}
	w.delays = func(node string) Delays { return overload[node] }
	w.run(time.Minute)
	if w.onsets > 0 {
		t.Errorf("nodes turned slow %d times", w.onsets)
	}
}

func TestNobodyIsSlowWhileMostAreStarved(t *testing.T) {
	w := newWorld(3)
	starved := map[string]time.Duration{"n1": 80 * ms, "n2": 80 * ms, "n3": 500 * ms}
	w.delays = func(node string) Delays { return Delays{Processor: starved[node]} }
	w.run(time.Minute)
	w.expect(t, "")
}

func TestANodeThatIsTooStarvedToHearItsPeersStaysAway(t *testing.T) {
	w := newWorld(3)
	w.afflict(Delays{Processor: 500 * ms}, "n1")
	w.run(time.Second)
	w.dead["n2"] = true
	w.dead["n3"] = true
	w.run(time.Minute)
	w.expect(t, "n1:processor+")
}

func TestASlowNodeGoesBackToWorkWhenAnotherDies(t *testing.T) {
	w := newWorld(3)
	w.narrow("n1")
	w.run(time.Second)
	w.expect(t, "n1:link+")
	w.dead["n2"] = true
	w.run(neededAfter / 2)
	w.expect(t, "n1:link+")
	w.run(neededAfter)
	w.expect(t, "")
}

func TestANodeOnProbationMakesWayForOneThatIsSlowNow(t *testing.T) {
	w := newWorld(3)
	w.afflict(Delays{Processor: 300 * ms}, "n1")
	w.run(time.Minute)
	w.afflict(Delays{Processor: 300 * ms}, "n2")
	w.run(5 * Interval)
	w.expect(t, "n1:processor+ n2:processor+")
	w.run(neededAfter)
	w.expect(t, "n2:processor+")
}

func TestANodeThatIsSlowOnlyWithClientsComesBackEverMoreRarely(t *testing.T) {
	w := newWorld(3)
	w.delays = func(node string) Delays {
		if node == "n1" && !w.reports[node].Sheds {
			return Delays{Processor: 300 * ms}
		}
		return Delays{}
	}
	w.run(5 * time.Minute)
	if w.onsets < 2 || w.onsets > 8 {
		t.Errorf("it turned slow %d times in five minutes", w.onsets)
	}
}

func TestTheLeadDoesNotBounceWhenLeadingIsWhatMakesANodeSlow(t *testing.T) {
	w := newWorld(3)
	leader := 0
	w.delays = func(node string) Delays {
		if w.reports[w.names[leader]].Slow() {
			leader = (leader + 1) % len(w.names)
		}
		if node == w.names[leader] {
			return Delays{Processor: 300 * ms}
		}
		return Delays{}
	}
	w.run(10 * time.Minute)
	if w.onsets > 8 {
		t.Errorf("the lead moved %d times in ten minutes", w.onsets)
	}
}

func TestOneLongPauseIsNoDelay(t *testing.T) {
	var s Smoother
	for _, d := range []time.Duration{ms, time.Hour, ms, ms, time.Hour, ms} {
		if got := s.Add(Delays{Processor: d, Disk: d, Links: map[string]time.Duration{"n2": d}}, Interval+d); max(got.Processor, got.Disk, got.Links["n2"]) > ms {
			t.Fatalf("the delays are %+v", got)
		}
	}
}
