package exchange

// AuditMutes counts, for each class, the sites that the audit has muted in it now. It is nil if there is none.
//
// A class loses a teacher by such a mute, and its labels get better. An agent must tell that from a teacher who is away.
func (e *Exchange) AuditMutes() (counts []uint32) {
	for id := range e.EverMuted() {
		for _, m := range e.TestedSite(id).Mutes {
			if e.Generation >= m.Until || int(m.Class) >= len(e.Classes) {
				continue
			}
			if counts == nil {
				counts = make([]uint32, len(e.Classes))
			}
			counts[m.Class]++
		}
	}
	return counts
}
