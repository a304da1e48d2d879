package payload

import "github.com/lanternway/logitx/internal/wire"

// ForgetAllBut does at once what a Recount and a Collect with this cutoff would lead to, and must be followed by that Recount.
// It is for a node that has been away for long. Most of its payloads have been replaced, and it has no memory for their
// entries beside those of the ones that it lacks. If each returns false it may have left some out, and nothing is forgotten.
func (s *Store) ForgetAllBut(cutoff uint64, each func(needed func(wire.Digest)) (complete bool)) {
	s.dropReferences(s.keptUntil.Load())
	complete := each(func(d wire.Digest) {
		p := s.table.lock(&d)
		defer p.mu.Unlock()
		if e := p.entries.find(&d); e != nil && e.segment != 0 {
			s.addReference(e)
		}
	})
	if !complete {
		return
	}
	limited := func() uint64 { return min(cutoff, s.postponed.limit()) }
	s.table.each(func(p *part) {
		for d, e := range p.entries.all() {
			if e.references == 0 {
				s.forgetLocked(p, limited, s.segments.get(e.segment), &d)
			}
		}
	})
}
