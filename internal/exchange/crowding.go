package exchange

// Uploads expire only as generations pass, and ordinarily a generation passes only once enough sites have had an
// upload accepted in it. With full disks none can be, so nothing would ever make room. Therefore a generation is
// crowded once a site has been turned away in it for lack of room, and a crowded generation ends on time.
// One site is enough, because consensus must go on however few sites are online. An outage by itself still ages
// nobody: no generation is crowded while there is room, or while no site tries. Nor does a node record a refusal
// that no expiry could cure, as when something else has filled the disks.
//
// Passing generations do not free a shard whose uploads are all past the bound, since it keeps them until a fresh
// one arrives, for which there is no room. So while generations go on being crowded, such shards give them up.
const (
	// crowdedGenerations must come in a row first, so that a passing shortage costs no shard its labels.
	crowdedGenerations = 3
	// One in so many of the all-stale shards is emptied at each tick, so that most keep their labels if that is enough.
	emptiedShare = 4
)

// RecordTurnedAway says that a site could not upload in a generation because too few nodes had room.
type RecordTurnedAway struct {
	By         Principal
	Generation uint32
}

// NoteTurnedAway gives the command for a site that has been turned away just now, or nil if it would change nothing.
func (s *State) NoteTurnedAway(site Principal) *RecordTurnedAway {
	if s.Recognise(site) != nil {
		return nil
	}
	e := s.Exchanges[site.Exchange]
	if e.crowded() || !e.Sites[site.ID].Active() {
		return nil
	}
	return &RecordTurnedAway{By: site, Generation: e.Generation}
}

// RecordTurnedAway makes a generation crowded. A command that arrives after its generation is ignored.
func (s *State) RecordTurnedAway(r RecordTurnedAway) {
	now := s.NoteTurnedAway(r.By)
	if now == nil || now.Generation != r.Generation {
		return
	}
	e := s.Exchanges[r.By.Exchange]
	if e.CrowdedIn+1 != e.Generation {
		e.CrowdedFor = 0
	}
	e.CrowdedIn = e.Generation
	e.CrowdedFor++
	e.saveProgress()
}

func (e *Exchange) crowded() bool { return e.CrowdedIn == e.Generation }

// toEmpty chooses those of the all-stale shards that give up their uploads as the present generation begins.
func (e *Exchange) toEmpty(allStale []uint32) []uint32 {
	if e.CrowdedIn+1 != e.Generation || e.CrowdedFor < crowdedGenerations {
		return nil
	}
	return allStale[:(len(allStale)+emptiedShare-1)/emptiedShare]
}
