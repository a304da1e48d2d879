package schedule

// Need is how one of a site's shards stands now.
type Need struct {
	Shard uint32
	// Live counts the uploads in its newest version that are within the staleness bound.
	Live int
	// Own is the generation of the site's live upload there; 0 if it has none.
	Own uint32
}

// Order lists a site's shards, neediest first: where its own upload is missing or oldest, so that a slow site gets
// round them all, and among those, where the fewest others are live.
//
// A short shard is hurried for only about as many of its sites as it lacks. The others meet it in an order of their own,
// so that sites which return together do not all start on it.
func (b *Board) Order(site uint32, needs []Need) []uint32 {
	ranked := make([]candidate, len(needs))
	for i, n := range needs {
		// Not the draw that chose the shard, which is low for most of those chosen.
		lot := draw(^site, n.Shard)
		live := GoalSites
		if lacks, awaited := GoalSites-n.Live, max(1, int(b.sites[n.Shard])-n.Live); int(lot%uint32(awaited)) < lacks {
			live = n.Live
		}
		ranked[i] = candidate{uint64(n.Own)<<32 | uint64(live)<<24 | uint64(lot>>8), n.Shard}
	}
	sortCandidates(ranked)
	order := make([]uint32, len(ranked))
	for i, c := range ranked {
		order[i] = c.shard
	}
	return order
}
