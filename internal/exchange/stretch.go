package exchange

import "iter"

// A Stretch is the sites with the IDs from From up to, but not including, To. To describe all the sites of a country would
// hold the state's lock, and so every receipt, for a quarter of a second. So they are described a stretch at a time.
type Stretch struct{ From, To int }

// stretchSites take a few milliseconds.
const stretchSites = 1024

// AllSites is for a caller that holds up nobody.
var AllSites = Stretch{0, MaxSites}

// InStretches calls read for each stretch in turn, until that says how many sites there are and they have all been read.
func InStretches(read func(Stretch) (sites int)) {
	for from := 0; read(Stretch{from, from + stretchSites}) > from+stretchSites; from += stretchSites {
	}
}

// SitesIn yields the sites of a stretch with their IDs. It has not tested them.
func (e *Exchange) SitesIn(s Stretch) iter.Seq2[int, *Site] {
	return func(yield func(int, *Site) bool) {
		for id := s.From; id < min(s.To, len(e.Sites)) && yield(id, e.Sites[id]); id++ {
		}
	}
}

// searchesToList is how many times listedRecordOf goes through all the shards for a site.
func (e *Exchange) searchesToList(s *Site) int {
	forHeirs := s.Live > 0 && len(e.lapsedWithHeirs(s)) > 0
	forWeights := s.Live > 0 && e.Validation.AddedLater
	return int(oneIf(forHeirs) + oneIf(forWeights) + oneIf(len(s.Mutes) > 0))
}
