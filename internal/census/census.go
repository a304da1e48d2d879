// Package census counts who is on each shard of an exchange, and finds the shards and classes that have too few voices
// for the consensus rule to protect them.
//
// A count visits every live receipt, of which there can be millions. It is therefore taken in short stretches, between
// which the caller lets go of the state. Each shard is counted as it stood at one moment, but not all at the same moment.
package census

import (
	"github.com/lanternway/logitx/internal/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/schedule"
	"github.com/lanternway/logitx/internal/wire"
)

// stretch is about how many receipts and shards one call of Continue visits.
const stretch = 4096

// Census is a count of one exchange that is under way.
type Census struct {
	// Visited counts the receipts and shards so far. It is a measure of what the census has cost.
	Visited int

	next      uint32 // the first shard that has not been counted
	coverage  wire.Coverage
	sites     []contribution // by ID
	headcount blend.Headcount
	// hospitals counts those that are able to vote.
	hospitals int
}

type contribution struct {
	name string
	// generation is that of the receipt from which the weights were taken.
	generation uint32
	wire.Contribution
}

// New begins a census.
func New(e *exchange.Exchange) *Census {
	c := &Census{coverage: wire.Coverage{
		Sites: make([]uint32, e.Shards), Hospitals: make([]uint32, e.Shards), Voices: make([]uint32, e.Shards), Newest: make([]uint32, e.Shards),
	}}
	for _, site := range e.Sites {
		if site.Kind == wire.Hospital && site.Active() && site.PositivesCap > 0 {
			c.hospitals++
		}
	}
	c.coverage.Shortage.HospitalGoal = uint32(min(c.hospitals, schedule.GoalHospitals))
	for _, class := range e.Classes {
		c.coverage.Shortage.Classes = append(c.coverage.Shortage.Classes, wire.ClassShortage{Class: class})
	}
	return c
}

// Continue counts a few more shards of the same exchange, and reports whether that was all of them.
func (c *Census) Continue(e *exchange.Exchange) (done bool) {
	for _, site := range e.Sites[min(len(c.sites), len(e.Sites)):] {
		c.sites = append(c.sites, contribution{name: site.Name})
	}
	for end := c.Visited + stretch; c.next < e.Shards && c.Visited < end; c.next++ {
		c.count(e, c.next)
		c.judge(c.next)
		c.Visited += 1 + int(c.coverage.Sites[c.next])
	}
	c.coverage.Generation = e.Clock()
	return c.next == e.Shards
}

func (c *Census) count(e *exchange.Exchange, shard uint32) {
	classes := len(e.Classes)
	for r, weights := range e.LiveRows(shard) {
		c.coverage.Sites[shard]++
		c.coverage.Newest[shard] = max(c.coverage.Newest[shard], r.Generation)
		if r.Pool == wire.HospitalPool {
			c.coverage.Hospitals[shard]++
		}
		c.sites[r.Site].add(r.Generation, weights[:classes], weights[classes:])
	}
	c.headcount.Begin(classes, int(c.coverage.Hospitals[shard]))
	for r, weights := range e.LiveRows(shard) {
		c.headcount.Add(r.Pool, r.Group, weights[:classes], weights[classes:])
	}
	for class := range classes {
		c.coverage.Voices[shard] = max(c.coverage.Voices[shard], uint32(c.headcount.Voices(class)))
	}
}

func (s *contribution) add(generation uint32, positives, quality []byte) {
	s.Shards++
	if generation <= s.generation {
		return
	}
	var positivesSum, qualitySum uint32
	for class := range positives {
		positivesSum += wire.Positives(positives[class])
		qualitySum += uint32(quality[class])
	}
	s.generation = generation
	s.Positives = float64(positivesSum) / float64(len(positives))
	s.Quality = float64(qualitySum) / float64(len(quality))
}

// judge notes what the shard that was just counted is short of. A class is blamed only if the shard itself has enough,
// because the remedies differ: a shard needs more sites to run it, and a class needs more sites to answer it.
func (c *Census) judge(shard uint32) {
	shortage := &c.coverage.Shortage
	if c.coverage.Sites[shard] == 0 {
		shortage.Empty++
		return
	}
	fewVoices := c.coverage.Voices[shard] < blend.VoicesForAVote
	fewHospitals := c.coverage.Hospitals[shard] < shortage.HospitalGoal
	if fewVoices {
		shortage.FewVoices++
	}
	if fewHospitals {
		shortage.FewHospitals++
	}
	for class := range shortage.Classes {
		if !fewVoices && c.headcount.Voices(class) < blend.VoicesForAVote {
			shortage.Classes[class].FewVoices++
		}
		// A hospital that sits out is here already, and has nothing to add. It is a shortage only if another could take its place.
		voting, sittingOut := c.headcount.Hospitals(class)
		if !fewHospitals && voting < min(c.hospitals-sittingOut, schedule.GoalHospitals) {
			shortage.Classes[class].FewHospitals++
		}
	}
}

// Result gives the count, once Continue has said that it is done. It does not need the state.
func (c *Census) Result() wire.Coverage {
	c.coverage.Contributions = map[string]wire.Contribution{}
	for _, site := range c.sites {
		if site.Shards > 0 {
			c.coverage.Contributions[site.name] = site.Contribution
		}
	}
	c.coverage.Shortage.Warnings = warnings(&c.coverage.Shortage, c.next)
	return c.coverage
}
