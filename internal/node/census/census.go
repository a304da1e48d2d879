// Package census counts who is on each shard of an exchange, and finds the shards and classes that have too few voices
// for the consensus rule to protect them.
//
// A count visits every live receipt, of which there can be millions. It is therefore taken in short stretches, between
// which the caller lets go of the state. Each shard is counted as it stood at one moment, but not all at the same moment.
// A stretch only copies its receipts, and most of the work needs no lock.
package census

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/consensus/schedule"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// stretch is about how many receipts and shards one call of Continue visits.
const stretch = 4096

// classesPerVisit is how many of a receipt's classes count as one visit.
const classesPerVisit = 16

// Census is a count of one exchange that is under way.
type Census struct {
	// Visited counts the receipts and shards so far. It is a measure of what the census has cost.
	Visited int

	next     uint32 // the first shard that has not been copied
	coverage wire.Coverage
	// These are by ID. They lie apart because only sites is read under the lock.
	sites         []listedSite
	contributions []contribution
	headcount     blend.Headcount
	// sighted is headcount with no quality weight for a class in which a model is blind. quality is its buffer.
	sighted blend.Headcount
	quality []byte
	// These have what has been copied and not yet counted.
	copied  []copiedShard
	rows    []liveRow
	weights []byte
	// thin has an entry for each class.
	thin []thinClass
	// hospitals counts those that are able to vote.
	hospitals int
	// mutedHospitals names those of them that are muted in every class.
	mutedHospitals []string
}

type copiedShard struct {
	number uint32
	rule   wire.Rule
	rows   int
}

type liveRow struct {
	site, generation   uint32
	pool, group        uint8
	calibrated         bool
	positives, quality []byte
	blind              []uint16
}

// A thinClass counts the shards on which enough voices answer a class, but only one or two know it.
type thinClass struct {
	shards uint32
	// knownBy names those that do, on the first such shard.
	knownBy []string
}

type listedSite struct {
	// name is empty until the site has been seen on a shard.
	name, region string
	isHospital   bool
	// blind has the blind classes of one of its revisions, which most of its receipts share.
	blindRevision uint64
	blind         []uint16
}

type contribution struct {
	// generation is that of the receipt from which the weights were taken.
	generation uint32
	wire.Contribution
}

// New begins a census.
func New(e *exchange.Exchange) *Census {
	c := &Census{coverage: wire.Coverage{
		Sites: make([]uint32, e.Shards), Hospitals: make([]uint32, e.Shards), Voices: make([]uint32, e.Shards), Newest: make([]uint32, e.Shards),
	}}
	for id := range e.Hospitals() {
		if site := e.BriefSite(id); site.Active() && site.PositivesCap > 0 {
			c.hospitals++
			if len(site.Mutes) == len(e.Classes) && len(e.DescribeSite(id).Mutes) == len(e.Classes) {
				c.mutedHospitals = append(c.mutedHospitals, site.Name)
			}
		}
	}
	c.coverage.Shortage.HospitalGoal = uint32(min(c.hospitals, schedule.GoalHospitals))
	c.thin = make([]thinClass, len(e.Classes))
	for _, class := range e.Classes {
		c.coverage.Shortage.Classes = append(c.coverage.Shortage.Classes, wire.ClassShortage{Class: class})
	}
	return c
}

// Continue copies a few more shards of the same exchange, and reports whether that was all of them.
func (c *Census) Continue(e *exchange.Exchange) (done bool) {
	c.Count()
	c.sites = append(c.sites, make([]listedSite, max(len(e.Sites)-len(c.sites), 0))...)
	for end := c.Visited + stretch; c.next < e.Shards && c.Visited < end; c.next++ {
		before := len(c.rows)
		c.copyRows(e, c.next)
		c.copied = append(c.copied, copiedShard{c.next, e.NewestRule(c.next), len(c.rows) - before})
		c.Visited += 1 + (len(c.rows)-before)*max(len(e.Classes)/classesPerVisit, 1)
	}
	c.coverage.Generation = e.Clock()
	return c.next == e.Shards
}

func (c *Census) copyRows(e *exchange.Exchange, shard uint32) {
	for r, weights := range e.LiveRows(shard) {
		site := &c.sites[r.Site]
		if site.name == "" {
			s := e.BriefSite(r.Site)
			site.name, site.region, site.isHospital = s.Name, s.Region, s.Kind == wire.Hospital
		}
		if site.blindRevision != r.Revision {
			site.blindRevision, site.blind = r.Revision, e.BlindClasses(r.Site, r.Revision)
		}
		c.weights = append(c.weights, weights...)
		weights = c.weights[len(c.weights)-len(weights):]
		c.rows = append(c.rows, liveRow{
			site: r.Site, generation: r.Generation, pool: r.Pool, group: r.Group, calibrated: r.Calibration != wire.Identity,
			positives: weights[:len(e.Classes)], quality: weights[len(e.Classes):], blind: site.blind,
		})
	}
}

// Count works through what Continue has copied, and does not need the state. Continue and Result call it if nobody else has.
func (c *Census) Count() {
	c.contributions = append(c.contributions, make([]contribution, len(c.sites)-len(c.contributions))...)
	rows := c.rows
	for _, shard := range c.copied {
		c.count(shard.number, rows[:shard.rows])
		c.judge(shard, rows[:shard.rows])
		rows = rows[shard.rows:]
	}
	c.copied, c.rows, c.weights = c.copied[:0], c.rows[:0], c.weights[:0]
}

func (c *Census) count(shard uint32, rows []liveRow) {
	classes := len(c.thin)
	listedHospitals := 0
	for i := range rows {
		r := &rows[i]
		c.coverage.Newest[shard] = max(c.coverage.Newest[shard], r.generation)
		if r.pool == wire.HospitalPool {
			listedHospitals++
			if slices.Max(r.positives) > 0 { // else it is muted, or abstains, in every class
				c.coverage.Hospitals[shard]++
			}
		}
	}
	c.coverage.Sites[shard] = uint32(len(rows))
	if len(rows) == 0 { // the rest takes time for each class
		return
	}
	c.headcount.Begin(classes, listedHospitals)
	c.sighted.Begin(classes, listedHospitals)
	for i := range rows {
		r := &rows[i]
		c.contributions[r.site].add(r.generation, r.positives, r.quality)
		c.headcount.Add(r.pool, r.group, r.calibrated, r.positives, r.quality)
		c.sighted.Add(r.pool, r.group, r.calibrated, r.positives, c.unlessBlind(r))
	}
	for class := range classes {
		c.coverage.Voices[shard] = max(c.coverage.Voices[shard], uint32(c.voices(class)))
	}
}

// voices counts as rule 0 does, under which the unskilled sit out only if that leaves enough. So a shortage means that
// sites are absent or abstain, and a class that too few know is reported as that.
func (c *Census) voices(class int) int { return c.headcount.Voices(class, wire.RuleOfLevel0) }

// unlessBlind gives a receipt's quality weights, with 0 where its model is blind. A model that is good in most classes
// has some weight in all. The result is valid until the next call.
func (c *Census) unlessBlind(r *liveRow) []byte {
	if len(r.blind) == 0 {
		return r.quality
	}
	c.quality = append(c.quality[:0], r.quality...)
	for _, class := range r.blind {
		c.quality[class] = 0
	}
	return c.quality
}

// whoKnows names the hospitals on a shard that know a class, and the regions of the clinics that do.
func (c *Census) whoKnows(rows []liveRow, class int) (names []string) {
	for i := range rows {
		r := &rows[i]
		if r.positives[class] == 0 || c.unlessBlind(r)[class] == 0 {
			continue
		}
		site := &c.sites[r.site]
		name := site.name
		if !site.isHospital {
			name = "clinics of " + cmp.Or(site.region, "no region")
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (s *contribution) add(generation uint32, positives, quality []byte) {
	counts := slices.Max(positives) > 0
	if counts {
		s.Shards++
	}
	if generation <= s.generation {
		return
	}
	var positivesSum, qualitySum uint32
	for class := range positives {
		positivesSum += wire.Positives(positives[class])
		if counts {
			qualitySum += uint32(quality[class])
		}
	}
	s.generation = generation
	s.Positives = float64(positivesSum) / float64(len(positives))
	s.Quality = float64(qualitySum) / float64(len(quality))
}

// judge notes what the shard that was just counted is short of. A class is blamed only if the shard itself has enough,
// because the remedies differ: a shard needs more sites to run it, and a class needs more sites to answer it.
func (c *Census) judge(copied copiedShard, rows []liveRow) {
	shard := copied.number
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
		// If no voice knows the class, they are all alike, and outvote one another as usual.
		knowing := c.sighted.SkilledVoices(class)
		switch {
		case fewVoices:
		case c.voices(class) < blend.VoicesForAVote:
			shortage.Classes[class].FewVoices++
		case knowing > 0 && knowing < blend.VoicesForAVote:
			if c.thin[class].shards == 0 {
				c.thin[class].knownBy = c.whoKnows(rows, class)
			}
			c.thin[class].shards++
		}
		// A hospital that sits out is here already, and has nothing to add. It is a shortage only if another could take its place.
		voting, sittingOut := c.headcount.Hospitals(class, copied.rule)
		if !fewHospitals && voting < min(c.hospitals-sittingOut, schedule.GoalHospitals) {
			shortage.Classes[class].FewHospitals++
		}
	}
}

// Result gives the count, once Continue has said that it is done. It does not need the state.
func (c *Census) Result() wire.Coverage {
	c.Count()
	c.coverage.Contributions = map[string]wire.Contribution{}
	for id, site := range c.contributions {
		if site.generation > 0 {
			c.coverage.Contributions[c.sites[id].name] = site.Contribution
		}
	}
	c.coverage.Shortage.Warnings = warnings(&c.coverage.Shortage, c.thin, c.mutedHospitals, c.next)
	// The sentences tell the two causes apart. For the counts, a voice that does not know a class is no voice.
	result := c.coverage
	result.Shortage.Classes = slices.Clone(result.Shortage.Classes)
	for class, thin := range c.thin {
		result.Shortage.Classes[class].FewVoices += thin.shards
	}
	return result
}
