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
//
// A hospital that a shard lacks outweighs all the other terms together, which come to at most 29. So a hospital moves
// to any short shard that has at least two hospitals fewer than one of its own, and the hospitals end up evenly spread.
const (
	worthHospital = 32 // to a hospital, for each hospital that the shard is short of GoalHospitals
	worthRegion   = 4  // a further region, short of GoalRegions
	worthShort    = 2  // short of GoalSites, and as much again for each site that it lacks
	worthAdvised  = 3  // the site runs it now
	worthAtHand   = 2  // the site has its images
)

// moveShare bounds the images that a settled site is asked to fetch in a generation, to one in so many of
// its shards. It spreads a vanished site's work over many.
const moveShare = 16

// Advise gives the site's plan for this generation. The caller remembers it, and Puts it.
//
// A site that has said what it holds is sent beyond that only as far as its capacity is larger.
// A site that asks again in the generation of its last change, and says nothing new, gets the same plan, if that still fills its capacity.
func (b *Board) Advise(site Site, ask Request, generation uint32) Plan {
	b.Put(site)
	old, plan := site.Plan, site.Plan
	plan.Capacity = cmp.Or(ask.Capacity, old.Capacity)
	if ask.Held != nil {
		plan.Held = ask.Held
	}
	// A returning site first shows that it is back: until then it is not counted, so neither would its moves be.
	settled := old.Changed == generation || !site.Present
	// Appended shards can give a site more room although it says nothing new.
	asBefore := old.First != 0 && plan.Equal(old) && old.Shards.Len() == b.capacity(site.Hospital, plan)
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
	var spokenFor Set
	if site.Hospital && atHand.Len() < int(b.shards) {
		spokenFor = b.spokenFor(site)
	}
	var ranked []candidate
	for shard := range b.shards {
		c := b.companyOf(site, region, shard)
		if spokenFor.Has(shard) && !atHand.Has(shard) {
			c.hospitals++
		}
		worth, crowd := int32(0), c.sites+c.neighbours
		if site.Hospital {
			crowd += GoalSites * c.hospitals
			worth += worthHospital * max(0, GoalHospitals-c.hospitals)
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
			ranked = append(ranked, candidate{rankKey(worth, crowd, draw(site.ID, shard)), shard})
		}
	}
	sortCandidates(ranked)
	return ranked
}

// spokenFor gives the shards to which some other hospital can move without fetching anything: it has their images,
// and runs a shard with at least two hospitals more. The asking hospital leaves these to it. That matters when hospitals
// return from an absence: those that covered for them go back, and nobody fetches.
func (b *Board) spokenFor(asking *Site) Set {
	shards := NewSet(b.shards)
	for i := range b.counted {
		other := &b.counted[i]
		if !other.Hospital || !other.Present || other.ID == asking.ID {
			continue
		}
		images := other.Plan.Past
		if other.Plan.Held != nil {
			images = other.Plan.Held
		}
		if bytes.Equal(images, other.Plan.Shards) {
			continue
		}
		var fullest int32
		for shard := range other.Plan.Shards.All() {
			fullest = max(fullest, b.hospitals[shard])
		}
		for shard := range images.All() {
			if !other.Plan.Shards.Has(shard) && b.hospitals[shard]+2 <= fullest {
				shards.add(shard)
			}
		}
	}
	return shards
}

// rankKey orders shards by falling worth, then by rising crowd, and then by lot. A worth needs 9 bits,
// and the crowd of the largest exchange needs 20.
func rankKey(worth, crowd int32, lot uint32) uint64 {
	const maxWorth = 1<<10 - 1
	return uint64(maxWorth-worth)<<54 | uint64(crowd)<<32 | uint64(lot)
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
