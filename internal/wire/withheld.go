package wire

import "slices"

// WithheldPool is the pool of a receipt whose pool, group and weights are withheld. The others are then 0.
// The line keeps its form, so every client can parse it.
const WithheldPool = 255

// AdminTokenHeader has the administrator's token beside a site's or a reader's. The list then comes whole, and the
// request still takes the turns and the memory of the other token.
const AdminTokenHeader = "Logitx-Admin-Token"

// A Participant is a site or a reader. Of the other sites' receipts, its lists say nothing that tells their kind,
// their region or their weights. The zero value is a reader.
type Participant struct {
	// Site and Place are those of a site, which sees its own line whole.
	Site  string
	Place uint32
}

// withholdLines changes receipts that lie one after another. A nil participant is the administrator.
func (p *Participant) withholdLines(lines []byte, classes int) {
	for p != nil && len(lines) > 0 {
		var line []byte
		line, lines = cutLine(lines, classes)
		p.withhold(line)
	}
}

// withhold changes a line unless it is the participant's own, and says whether it has.
func (p *Participant) withhold(line []byte) bool {
	name := nameIn(line)
	if string(name) == p.Site {
		return false
	}
	line[poolAt] = WithheldPool
	line[groupAt] = 0
	clear(line[listedHeaderBytes+len(name):])
	return true
}

// Withhold changes the lines of some changes in place. A withheld line does not show a mute, so its change gets the
// receipt's own version. Otherwise the mere change would tell who has been muted.
func (p *Participant) Withhold(changes []Change) {
	for i := 0; p != nil && i < len(changes); i++ {
		if c := &changes[i]; len(c.Line) != 0 && p.withhold(c.Line) {
			c.Version = le.Uint64(c.Line)
		}
	}
}

// NewServedList is the empty list from which a node makes those that it keeps. Only they can answer SinceFor.
func NewServedList() *SharedList { return &SharedList{served: true} }

// SinceFor is Since as a participant sees it, or with nil, the administrator. Its digest is that of the participant's
// own list: one of the whole list would let it test guesses at what is withheld.
func (l *SharedList) SinceFor(p *Participant, base uint64) *ListChanges {
	since := l.Since(base)
	if p == nil {
		return since
	}
	lines := make([]byte, 0, since.encodedBytes())
	for i, c := range since.Changes {
		lines = append(lines, c.Line...)
		since.Changes[i].Line = lines[len(lines)-len(c.Line):]
	}
	p.Withhold(since.Changes)
	since.Changes = slices.DeleteFunc(since.Changes, func(c Change) bool { return c.Version <= base })
	since.Digest = l.withheldDigest
	if own := l.lineOf(p); own != nil {
		var hashes lineHasher
		hashes.add(p.Place, own)
		hashes.toggleIn(&since.Digest)
		hashes.withhold()
		hashes.toggleIn(&since.Digest)
	}
	return since
}

// lineOf is nil if the list has no receipt of the participant.
func (l *SharedList) lineOf(p *Participant) []byte {
	at, found := l.findBlock(p.Place / blockPlaces)
	if !found {
		return nil
	}
	for _, line := range l.blocks[at].Lines() {
		if string(nameIn(line)) == p.Site {
			return line
		}
	}
	return nil
}
