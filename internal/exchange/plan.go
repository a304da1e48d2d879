package exchange

import (
	"github.com/lanternway/logitx/internal/wire"
)

// SetPlan keeps the advice that a site was given, so that every node repeats it and counts on it.
// It is opaque here: no rule depends on it. Of two plans made from the same one, the first stands.
func (s *State) SetPlan(p SetPlan) *wire.Refusal {
	if refusal := s.Recognise(p.By); refusal != nil {
		return refusal
	}
	e := s.Exchanges[p.By.Exchange]
	if p.Shards != 0 && p.Shards != e.Shards { // its node makes another
		return nil
	}
	if site := e.Sites[p.By.ID]; site.Plans == p.After {
		site.Plan, site.Plans = p.Plan, p.After+1
		e.saveSite(p.By.ID)
	}
	return nil
}

// ShardsToState gives SetPlan.Shards for a plan that is made now.
func (e *Exchange) ShardsToState() uint32 {
	if e.state.Level < wire.Level2 {
		return 0
	}
	return e.Shards
}

// Coverage counts a shard's live uploads within the bound, up to limit, and gives the generation of
// the site's own among them, or 0.
func (e *Exchange) Coverage(shard, site uint32, limit int) (live int, own uint32) {
	sh, oldest := &e.shards[shard], e.oldestAccepted()
	for i := 0; i < len(sh.seats) && live < limit; i++ {
		if sh.seats[i].liveGeneration >= oldest {
			live++
		}
	}
	if i, ok := e.findSlot(sh, site); ok && sh.seats[i].liveGeneration >= oldest {
		own = sh.seats[i].liveGeneration
	}
	return live, own
}
