package schedule

import (
	"bytes"
	"cmp"
	"slices"
)

// Request is what a site says when it asks. Zero values repeat what it said last.
type Request struct {
	Capacity uint32
	Held     Set
}

// What a shard is worth to a site. Meeting any part of a goal beats staying put, and one site more or less on
// two short shards does not, so plans settle.
const (
	worthHospital = 100 // the only hospital on it, which matters more than any number of clinics
	worthRegion   = 4   // a further region, short of GoalRegions
	worthShort    = 2   // short of GoalSites, and as much again for each site that it lacks
	worthAdvised  = 3   // the site runs it now
	worthAtHand   = 2   // the site has its images
)

// moveShare bounds the images that a settled site is asked to fetch in a generation, to one in so many of
// its shards. It spreads a vanished site's work over many.
const moveShare = 16

// Advise gives the site's plan for this generation. The caller remembers it, and Puts it.
//
// A site that has said what it holds is sent beyond that only as far as its capacity is larger.
// A site that asks again in the generation of its last change, and says nothing new, gets the same plan.
func (b *Board) Advise(site Site, ask Request, generation uint32) Plan {
	b.Put(site)
	old, plan := site.Plan, site.Plan
	plan.Capacity = cmp.Or(ask.Capacity, old.Capacity)
	if ask.Held != nil {
		plan.Held = ask.Held
	}
	// A returning site first shows that it is back: until then it is not counted, so neither would its moves be.
	settled := old.Changed == generation || !site.Present
	asBefore := old.First != 0 && plan.Equal(old)
	if settled && asBefore {
		return old
	}
	plan.First = cmp.Or(old.First, generation)
	plan.Shards = b.choose(&site, plan, settled, asBefore)
	if !bytes.Equal(plan.Shards, old.Shards) {
		plan.Changed = generation
		plan.Past = union(b.shards, old.Past, plan.Shards)
	}
	return plan
}

func (b *Board) capacity(hospital bool, plan Plan) int {
	n := int(plan.Capacity)
	if n == 0 {
		n = DefaultClinicShards
		if hospital {
			n = int(b.shards)
		}
		if plan.Held != nil { // an empty set is a statement too: the site holds nothing
			n = min(n, plan.Held.Len())
		}
	}
	return min(n, int(b.shards))
}

// choose takes the shards that are worth most, within what the site can run and may be asked to fetch.
func (b *Board) choose(site *Site, plan Plan, settled, asBefore bool) Set {
	room := b.capacity(site.Hospital, plan)
	beyondHeld, atHand := room, plan.Past
	if plan.Held != nil {
		beyondHeld, atHand = max(0, room-plan.Held.Len()), union(b.shards, plan.Held, plan.Shards)
	}
	fetches := max(0, room-atHand.Len())
	if !settled {
		fetches += max(1, room/moveShare)
	}

	least := int32(0)
	if asBefore { // its shards fill its room, so those worth less need not be sorted
		least = worthAdvised
	}
	chosen := NewSet(b.shards)
	for _, c := range b.rank(site, atHand, least) {
		held, fetch := plan.Held.Has(c.shard), !atHand.Has(c.shard)
		if !held && beyondHeld == 0 || fetch && fetches == 0 {
			continue
		}
		if !held {
			beyondHeld--
		}
		if fetch {
			fetches--
		}
		chosen.add(c.shard)
		if room--; room == 0 {
			break
		}
	}
	return chosen
}

// rank lists the shards of at least some worth to the site, the most first. Among equals it prefers little company,
// above all of the site's own kind and region, since those fail together; that alone never moves a site.
func (b *Board) rank(site *Site, atHand Set, least int32) []candidate {
	region := b.region(site.Region)
	var ranked []candidate
	for shard := range b.shards {
		c := b.companyOf(site, region, shard)
		worth, crowd := int32(0), c.sites+c.neighbours
		if site.Hospital {
			crowd += GoalSites * c.hospitals
			if c.hospitals == 0 {
				worth += worthHospital
			}
		}
		if c.sites < GoalSites {
			worth += worthShort * (1 + GoalSites - c.sites)
		}
		if c.neighbours == 0 && c.regions < GoalRegions {
			worth += worthRegion
		}
		if site.Plan.Shards.Has(shard) {
			worth += worthAdvised
		} else if atHand.Has(shard) {
			worth += worthAtHand
		}
		if worth >= least {
			ranked = append(ranked, candidate{uint64(255-worth)<<56 | uint64(crowd)<<32 | uint64(draw(site.ID, shard)), shard})
		}
	}
	sortCandidates(ranked)
	return ranked
}

// candidate is a shard with its place in a list: the lowest key comes first.
type candidate struct {
	key   uint64
	shard uint32
}

func sortCandidates(cs []candidate) {
	slices.SortFunc(cs, func(a, b candidate) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Compare(a.shard, b.shard)
	})
}
