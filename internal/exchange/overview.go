package exchange

import "github.com/lanternway/logitx/internal/wire"

// Overview counts who is on each shard, for an operator.
func (e *Exchange) Overview() wire.Coverage {
	c := wire.Coverage{
		Generation: e.Clock(), Voices: map[string]wire.Voice{},
		Sites: make([]uint32, e.Shards), Hospitals: make([]uint32, e.Shards), Newest: make([]uint32, e.Shards),
	}
	// This visits every live receipt, so it keeps to the seats and to one small array.
	type tally struct {
		shards, hospital        uint32
		generation, shard, seat uint32
	}
	tallies := make([]tally, len(e.Sites))
	for id, site := range e.Sites {
		if site.Kind == wire.Hospital {
			tallies[id].hospital = 1
		}
	}
	for shard := range e.Shards {
		for i, s := range e.shards[shard].seats {
			if s.liveGeneration == 0 {
				continue
			}
			t := &tallies[s.site]
			if t.shards++; s.liveGeneration > t.generation {
				t.generation, t.shard, t.seat = s.liveGeneration, shard, uint32(i)
			}
			c.Sites[shard]++
			c.Hospitals[shard] += t.hospital
			c.Newest[shard] = max(c.Newest[shard], s.liveGeneration)
		}
	}
	classes := len(e.Classes)
	for id, t := range tallies {
		if t.shards == 0 {
			continue
		}
		var positives, quality uint32
		weights := e.row(t.shard, int(t.seat)).Weights
		for class := range classes {
			positives, quality = positives+wire.Positives(weights[class]), quality+uint32(weights[classes+class])
		}
		c.Voices[e.Sites[id].Name] = wire.Voice{Shards: t.shards, Positives: float64(positives) / float64(classes), Quality: float64(quality) / float64(classes)}
	}
	return c
}
