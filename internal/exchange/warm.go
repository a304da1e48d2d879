package exchange

import "slices"

// warmTogether is about how many reads from memory a core can have under way.
const warmTogether = 32

// warm brings the uploads' seats and slots into the processor's cache, and changes nothing. Judging one upload
// after another waits for memory at each step of each search; here the searches go in step, so their waits overlap.
func (s *State) warm(uploads []Upload) {
	type search struct {
		sh            *shard
		site, classes uint32
		from, n       int
	}
	var searches [warmTogether]search
	for some := range slices.Chunk(uploads, warmTogether) {
		open, longest := searches[:0], 0
		for i := range some {
			u := &some[i]
			if int(u.Exchange) >= len(s.Exchanges) {
				continue
			}
			if e := s.Exchanges[u.Exchange]; u.Shard < e.Shards && int(u.Site) < len(e.Sites) && len(e.shards[u.Shard].seats) > 0 {
				sh, site := &e.shards[u.Shard], e.Sites[u.Site]
				open, longest = append(open, search{sh, u.Site, uint32(len(e.Classes)), 0, len(sh.seats)}), max(longest, len(sh.seats))
				s.warmed += site.Serial + site.PositivesCap + site.UploadedIn
			}
		}
		for ; longest > 1; longest -= longest / 2 {
			for i := range open {
				q := &open[i]
				half := q.n / 2
				// A branch would be guessed wrongly half of the time, and undo the reads that follow it.
				past := (int64(q.site) - int64(q.sh.seats[q.from+half].site)) >> 63
				q.from, q.n = q.from+half&^int(past), q.n-half
			}
		}
		for i := range open {
			q := &open[i]
			r, weights := q.sh.receipt(q.from), q.sh.weights(q.from, 2*int(q.classes))
			s.warmed += uint32(r.Digest[0]) + uint32(r.End) + uint32(r.Fate) + uint32(weights[0]+weights[len(weights)-1])
		}
	}
}
