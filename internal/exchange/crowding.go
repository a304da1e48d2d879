package exchange

import (
	"slices"
)

// Uploads expire only as generations pass, and a generation passes only once enough sites have taken part in it.
// If full disks could keep the sites from taking part, nothing would ever make room. So a site that was turned
// away for lack of room has taken part. A site that is offline is not turned away, so an outage still ages nobody.
//
// Passing generations do not free a shard whose uploads are all past the bound, since it keeps them until a fresh
// one arrives, for which there is no room. So while sites go on being turned away, such shards give them up.
const (
	// crowdedGenerations in a row include at least one whole period, so a passing shortage costs no labels.
	crowdedGenerations = 3
	// One in so many of the all-stale shards is emptied at each tick, so that most keep their labels if that is enough.
	emptiedShare = 4
)

// TurnedAway says that a site could not upload in a generation because too few nodes had room.
type TurnedAway struct {
	By         Principal
	Generation uint32
}

// RecordTurnedAway is the argument of State.RecordTurnedAway.
type RecordTurnedAway struct {
	Sites []TurnedAway
}

// NoteTurnedAway gives what is to be recorded of a site that has been turned away just now, if anything.
func (s *State) NoteTurnedAway(site Principal) (t TurnedAway, isNews bool) {
	if s.Recognise(site) != nil {
		return TurnedAway{}, false
	}
	e := s.Exchanges[site.Exchange]
	isNews = e.Sites[site.ID].Active() && e.Sites[site.ID].TurnedAwayIn != e.Generation
	return TurnedAway{By: site, Generation: e.Generation}, isNews
}

// RecordTurnedAway counts sites as having taken part. A note that arrives after its generation is ignored.
func (s *State) RecordTurnedAway(r RecordTurnedAway) {
	for _, t := range r.Sites {
		now, isNews := s.NoteTurnedAway(t.By)
		if isNews && now.Generation == t.Generation {
			e := s.Exchanges[t.By.Exchange]
			e.Sites[t.By.ID].TurnedAwayIn = t.Generation
			e.saveSite(t.By.ID)
		}
	}
}

// noteCrowding is called as a generation ends.
func (e *Exchange) noteCrowding() {
	if slices.ContainsFunc(e.Sites, func(s *Site) bool { return s.TurnedAwayIn == e.Generation }) {
		e.CrowdedFor = min(e.CrowdedFor+1, crowdedGenerations)
	} else {
		e.CrowdedFor = 0
	}
}

// toEmpty chooses those of the all-stale shards that give up their uploads at this tick.
func (e *Exchange) toEmpty(allStale []uint32) []uint32 {
	if e.CrowdedFor < crowdedGenerations {
		return nil
	}
	return allStale[:(len(allStale)+emptiedShare-1)/emptiedShare]
}
