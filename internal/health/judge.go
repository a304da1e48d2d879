package health

import (
	"maps"
	"time"
)

const (
	// harmful is the wait for a processor, a link or an upload at which a node's clients are better off elsewhere.
	harmful = 200 * time.Millisecond
	// A symptom must last for harmfulFor if clients suffer from it, and otherwise for mildFor.
	harmfulFor = 2 * Interval
	mildFor    = 2 * time.Second

	// A slow node is well again after a probation without symptoms. The probation doubles each time that the node
	// turns slow again within relapseWithin, since some nodes are slow only while they have clients.
	firstProbation   = 3 * time.Second
	longestProbation = 2 * time.Minute
	relapseWithin    = 10 * time.Second
	// longestCatchUp is how much longer a node sends its clients away while it fetches the payloads that it missed.
	// There is a limit because a node with a full disk never catches up.
	longestCatchUp = 30 * time.Second

	// neededAfter is how long the others must seem unable to serve before a slow node goes back to work. A slow node
	// often hears its peers late. Waiting costs little, as it votes and stores meanwhile, and the others take clients.
	neededAfter = 2 * time.Second

	// If one node recovers on giving up its work and the next one turns slow on taking it, the work is to blame.
	// So no node follows another within a respite, which doubles for as long as nodes follow each other closely.
	firstRespite   = 5 * time.Second
	longestRespite = 10 * time.Minute
	// A node that still has symptoms recoversWithin after it turned slow was not slow because of its work.
	recoversWithin = 2 * time.Second
)

// Observation is all that a Judge knows at one moment.
type Observation struct {
	// Now is the time on any monotonic clock.
	Now time.Duration
	Own Delays
	// Ready says that this node is in touch with a majority and has caught up with the ledger.
	Ready bool
	// Behind says that it lacks many payloads that the others have.
	Behind bool
	// UploadTime is the longest that an upload which it has just answered took.
	UploadTime time.Duration
	// Peers has the latest report of each other member that is ready and has been heard lately.
	Peers map[string]Report
	// Members is how many nodes the cluster has, running or not. Copies is how many of them hold each payload.
	Members, Copies int
	// CanServe says whether the nodes for which among is true could take every upload by themselves.
	CanServe func(among func(name string) bool) bool
}

// Judge gives the verdicts on one node. It is not safe for concurrent use.
type Judge struct {
	self    string
	verdict Verdict

	observedAt time.Duration
	// neededFor is how long the others have seemed unable to serve without this node.
	neededFor time.Duration
	// symptomsFor is how long the node has had symptoms without a break, and symptomAt when it last had one.
	symptomsFor, symptomAt time.Duration
	probation              time.Duration
	// relapseUntil ends the time after a probation in which turning slow counts as a relapse.
	relapseUntil time.Duration

	// wasSlow has the nodes that were slow at the last observation. latest is the last of any to turn slow.
	wasSlow           map[string]bool
	latest            string
	latestAt, respite time.Duration
}

// NewJudge returns the judge of the named node, which starts out well.
func NewJudge(self string) *Judge { return &Judge{self: self} }

// Observe is to be called once in each Interval. It returns what the node is to report and to act on.
func (j *Judge) Observe(o Observation) Report {
	reports := map[string]Report{j.self: {o.Own, j.verdict}}
	maps.Copy(reports, o.Peers)
	j.noteOnsets(o.Now, reports)

	// A starved node observes rarely, but no single observation may count for long.
	passed := min(o.Now-j.observedAt, harmfulFor)
	j.observedAt = o.Now
	if !o.Ready || tooStarvedToHear(o) {
		// The verdict stands, and a probation has yet to begin. Neither state proves anything about the node's speed.
		j.symptomsFor = 0
		j.symptomAt = o.Now
		return Report{o.Own, j.verdict}
	}

	found := symptomOf(j.self, reports, o.Members/2+1, o.Copies/2+1)
	acute := found.cause != ""
	if acute {
		j.symptomsFor += passed
		j.symptomAt = o.Now
	} else {
		j.symptomsFor = 0
	}
	// A slow disk does not delay clients by itself: other nodes make the majority, and reads use what waits for its sync.
	// An upload waits for the processor many times over, so a short wait for that can be harmful too.
	waits := found.waits
	if found.cause == Processor {
		waits = max(waits, o.UploadTime)
	}
	hurts := acute && (waits >= harmful || o.Behind) && j.symptomsFor >= harmfulFor

	spare := j.canBeSpared(o, acute)
	if spare {
		j.neededFor = 0
	} else {
		j.neededFor += passed
	}

	switch slow := j.verdict.Slow(); {
	case j.neededFor >= neededAfter:
		j.verdict = Verdict{}
	case slow && acute:
		j.blame(found, hurts)
	case slow:
		j.serveProbation(o)
	case spare && (hurts || j.symptomsFor >= mildFor) && !j.followsAnother(o):
		j.beginProbation(o.Now)
		j.blame(found, hurts)
	}
	return Report{o.Own, j.verdict}
}

// tooStarvedToHear says whether the silence of the peers may be this node's own doing. It would otherwise go back
// to work just when it is at its worst. A peer that is heard to shed its clients rules that out, so that one node serves.
func tooStarvedToHear(o Observation) bool {
	for _, peer := range o.Peers {
		if peer.Sheds {
			return false
		}
	}
	return o.Own.Processor >= harmful && len(o.Peers) <= o.Members/2
}

func (j *Judge) blame(s symptom, hurts bool) {
	j.verdict = Verdict{Cause: s.cause, Own: s.own, Usual: s.usual, Acute: true, Sheds: j.verdict.Sheds || hurts}
}

func (j *Judge) beginProbation(now time.Duration) {
	if now < j.relapseUntil {
		j.probation = min(2*j.probation, longestProbation)
	} else {
		j.probation = firstProbation
	}
}

func (j *Judge) serveProbation(o Observation) {
	j.verdict.Acute = false
	needed := j.probation
	if o.Behind && j.verdict.Sheds {
		needed += longestCatchUp
	}
	if o.Now-j.symptomAt >= needed {
		j.verdict = Verdict{}
		j.relapseUntil = o.Now + relapseWithin
	}
}

// canBeSpared says whether the others can serve without this node and without the slow nodes that go before it.
// Nodes with symptoms go before those on probation, and then they go by name. All nodes use that order, so of two
// that cannot both be spared, exactly one stays at work.
func (j *Judge) canBeSpared(o Observation, acute bool) bool {
	if !acute && !j.verdict.Slow() {
		return true // the question does not arise
	}
	return o.CanServe(func(name string) bool {
		peer, running := o.Peers[name]
		goesFirst := name < j.self
		if peer.Acute != acute {
			goesFirst = peer.Acute
		}
		return running && !(peer.Slow() && goesFirst)
	})
}

func (j *Judge) noteOnsets(now time.Duration, reports map[string]Report) {
	slow := map[string]bool{}
	for name, report := range reports {
		slow[name] = report.Slow()
		if !report.Slow() || j.wasSlow[name] {
			continue
		}
		if now-j.latestAt >= 2*j.respite {
			j.respite = firstRespite
		} else if name != j.latest && !reports[j.latest].Acute {
			j.respite = min(2*j.respite, longestRespite)
		}
		j.latest = name
		j.latestAt = now
	}
	j.wasSlow = slow
	if reports[j.latest].Acute && now-j.latestAt > recoversWithin {
		j.respite = 0
	}
}

// followsAnother says whether this node's symptoms look like the work of a node that has just given it up.
// They do not if that node is no better for having done so.
func (j *Judge) followsAnother(o Observation) bool {
	return j.latest != j.self && o.Now-j.latestAt < j.respite && !o.Peers[j.latest].Acute
}
