package check

import (
	"bytes"
	"slices"

	"github.com/lanternway/logitx/test/lab/history"
)

// withoutMutable gives positives codes with 0 in each class in which anyone has ever asked to mute the site.
func (c *run) withoutMutable(site uint32, positives []byte) []byte {
	if len(c.mutes[site]) > 0 {
		positives = slices.Clone(positives)
	}
	for _, m := range c.mutes[site] {
		positives[m.Class] = 0
	}
	return positives
}

// allowMutes lowers the codes that a line should have, where it has 0 in a class that can have been muted.
func (c *run) allowMutes(site uint32, want, listed []byte) {
	for _, m := range c.mutes[site] {
		if listed[m.Class] == 0 {
			want[m.Class] = 0
		}
	}
}

func (c *run) mayBeMuted(u *upload) bool { return len(c.mutes[u.Site]) > 0 }

// followMutes holds a version's line for an upload against "Mutes" in docs/reference/consensus.md, and makes it the upload's line.
// The versions must come in rising order. It reports whether the line differs from the one before.
func (s *shard) followMutes(v *version, u *upload, index uint32) (changed bool) {
	before, _ := s.WeightsOf(u.entry-1, s.shape.Classes)
	now, _ := s.WeightsOf(index, s.shape.Classes)
	declared := make([]byte, s.shape.Classes)
	s.cappedPositives(declared, u.Upload)
	for _, m := range s.mutes[u.Site] {
		inTime := func(other history.Mute) bool { return other.Class == m.Class && other.Sent <= v.reads[0].Done+s.Slack }
		confirmedBy := func(call *history.Call) bool {
			return m.Outcome == history.OK && call != nil && m.Done+s.Slack < call.Sent
		}
		newestAfterwards := func(r history.Read) bool { return r.Asked == 0 && confirmedBy(&r.Call) }
		switch {
		case declared[m.Class] == 0:
		case now[m.Class] == 0 && !slices.ContainsFunc(s.mutes[u.Site], inTime):
			s.violate(ruleMutes, "version %d has %v muted in class %d %v, before anyone asked for that", v.number, u, m.Class, when(v.reads[0].Call))
		case now[m.Class] != 0 && u.mark != nil && before[m.Class] == 0:
			s.violate(ruleMutes, "version %d counts %v in class %d, from which version %d had muted it", v.number, u, m.Class, u.mark.number)
		case now[m.Class] != 0 && (confirmedBy(u.first) || slices.ContainsFunc(v.reads, newestAfterwards)):
			s.violate(ruleMutes, "version %d counts %v in class %d, after the mute that was confirmed %v", v.number, u, m.Class, when(m.Call))
		}
	}
	u.entry = index + 1
	return !bytes.Equal(before, now)
}
