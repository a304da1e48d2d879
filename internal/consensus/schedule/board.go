package schedule

import "bytes"

// Site is what the board knows of a site.
type Site struct {
	// ID is small and unique in the exchange.
	ID       uint32
	Hospital bool
	Region   string
	// Present is false for a site that has vanished; its shards then go to others.
	Present bool
	Plan    Plan
}

// Board counts, for each shard, the present sites that are advised to run it. The counts depend on the last Put of
// each site and not on their order, so nodes that know the same plans give the same advice.
// It is not safe for concurrent use.
type Board struct {
	shards    uint32
	counted   []Site // by ID
	sites     []int32
	hospitals []int32
	regions   []int32 // how many regions have a site on the shard
	byRegion  map[string][]int32
}

// NewBoard makes the board of an exchange with no sites.
func NewBoard(shards uint32) *Board {
	return &Board{
		shards:    shards,
		sites:     make([]int32, shards),
		hospitals: make([]int32, shards),
		regions:   make([]int32, shards),
		byRegion:  map[string][]int32{},
	}
}

// Put adds a site, or replaces what was known of it. It is cheap if nothing has changed.
func (b *Board) Put(site Site) {
	if grow := int(site.ID) + 1 - len(b.counted); grow > 0 {
		b.counted = append(b.counted, make([]Site, grow)...)
	}
	old := &b.counted[site.ID]
	if old.Present != site.Present || old.Hospital != site.Hospital || old.Region != site.Region ||
		!bytes.Equal(old.Plan.Shards, site.Plan.Shards) {
		b.count(old, -1)
		b.count(&site, +1)
	}
	*old = site
}

func (b *Board) count(site *Site, by int32) {
	if !site.Present {
		return
	}
	region := b.region(site.Region)
	for shard := range site.Plan.Shards.All() {
		b.sites[shard] += by
		if site.Hospital {
			b.hospitals[shard] += by
		}
		before := region[shard]
		region[shard] += by
		if before == 0 || region[shard] == 0 {
			b.regions[shard] += by
		}
	}
}

func (b *Board) region(name string) []int32 {
	if b.byRegion[name] == nil {
		b.byRegion[name] = make([]int32, b.shards)
	}
	return b.byRegion[name]
}

// company is who else is advised to run a shard, as one site sees it.
type company struct{ sites, hospitals, regions, neighbours int32 }

// companyOf leaves out the site itself, which must have been Put.
func (b *Board) companyOf(site *Site, region []int32, shard uint32) company {
	c := company{b.sites[shard], b.hospitals[shard], b.regions[shard], region[shard]}
	if site.Present && site.Plan.Shards.Has(shard) {
		c.sites--
		if site.Hospital {
			c.hospitals--
		}
		if c.neighbours--; c.neighbours == 0 {
			c.regions--
		}
	}
	return c
}
