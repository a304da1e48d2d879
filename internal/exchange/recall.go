package exchange

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sort"

	"github.com/lanternway/logitx/internal/wire"
)

// A backup has an earlier generation than the sites have seen, and so may the survivor of an override. To count on from
// there would use numbers again: waiting uploads would be from the future, and stale ones fresh. No clock can say how far
// the lost incarnation got, because a generation can be held up for any time. Only the sites know.
//
// So every generation is given out with a proof, under a key that a backup has too. One caller that shows a proof takes
// the exchange straight back to that generation. It cannot go any further than the exchange has really been.
//
// A client that keeps no proofs can only claim a generation. Claims move the exchange if enough sites make them, and no
// further than the time since the backup allows.

// RecallGeneration says that the exchange had reached a generation before a restore or an override.
type RecallGeneration struct {
	By Principal
	// Seen has no proof if this is only a site's claim.
	Seen wire.Seen
}

// Resumed is the point from which an exchange went on at the last restore or override.
type Resumed struct {
	// Generation is the highest that any incarnation can have reached by then.
	Generation uint32
	// AtS is when the old incarnation was at that point, on the scale of the incarnations' numbers.
	AtS uint32
}

// drawKey gives an exchange a secret of its own. No site knows the hash of the administrator's token, and no two
// clusters share one. With no further terms, a backup from level 0 comes to the key that the upgrade gave the exchange,
// unless that token was replaced in between.
func (e *Exchange) drawKey(terms ...uint64) {
	s := e.state
	b := append(s.Admin.TokenHash[:len(s.Admin.TokenHash):len(s.Admin.TokenHash)], e.Name...)
	for _, n := range terms {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	e.Key = sha256.Sum256(b)
	e.saveProgress()
}

// proofOf is 0 at level 0. Otherwise it is below 2^53, which every JSON reader holds exactly.
// The input has a fixed length, so a plain hash serves as a MAC.
func (e *Exchange) proofOf(generation uint32) uint64 {
	if e.Key == (wire.Digest{}) {
		return 0
	}
	var input [len(e.Key) + 4]byte
	copy(input[:], e.Key[:])
	binary.LittleEndian.PutUint32(input[len(e.Key):], generation)
	sum := sha256.Sum256(input[:])
	return binary.LittleEndian.Uint64(sum[:])>>12 + 1
}

// noteResumption bounds the claims in the incarnation that begins. What an earlier restore had undone may not have been recalled yet.
func (s *State) noteResumption(g *Genesis) {
	if s.Level < wire.Level1 {
		return
	}
	atS := g.Incarnation
	if !g.BackupTime.IsZero() {
		atS, _ = wire.IncarnationAt(g.BackupTime, 0)
	}
	for _, e := range s.Exchanges {
		e.Resumed = Resumed{Generation: max(e.Generation, e.mostReached()), AtS: atS}
		e.saveProgress()
	}
}

// MayHaveReached says whether a generation is in the future, and yet may have begun in the incarnation that was lost.
func (e *Exchange) MayHaveReached(generation uint32) bool {
	return generation > e.Generation && generation <= e.mostReached()
}

// mostReached bounds the generations of the lost incarnations, and is 0 if there are none.
// An incarnation's number is the second at which it began. If a clock was wrong, only claims suffer or gain.
func (e *Exchange) mostReached() uint32 {
	if e.Resumed.Generation == 0 {
		return 0
	}
	const roundingS = 1
	lostMs := 1000 * (uint64(e.state.Incarnation-min(e.state.Incarnation, e.Resumed.AtS)) + roundingS)
	return uint32(min(uint64(e.Resumed.Generation)+1+lostMs/ms(e.GenerationPeriod), math.MaxUint32))
}

// WouldRecall says whether the command would change anything. It is never true at level 0, which has no keys.
func (s *State) WouldRecall(c *RecallGeneration) bool {
	isMember := c.By.Role == wire.RoleSite || c.By.Role == wire.RoleReader
	if s.Incarnation == 0 || !isMember || s.Recognise(c.By) != nil {
		return false
	}
	e := s.Exchanges[c.By.Exchange]
	if c.Seen.Proof != 0 {
		return c.Seen.Generation > e.Generation && c.Seen.Proof == e.proofOf(c.Seen.Generation)
	}
	return c.By.Role == wire.RoleSite && e.MayHaveReached(c.Seen.Generation) && c.Seen.Generation > e.Sites[c.By.ID].ClaimedGeneration
}

func (s *State) recallGeneration(c *RecallGeneration) {
	if !s.WouldRecall(c) {
		return
	}
	e, generation := s.Exchanges[c.By.Exchange], c.Seen.Generation
	if c.Seen.Proof == 0 {
		e.Sites[c.By.ID].ClaimedGeneration = generation
		e.saveSite(c.By.ID)
		generation = e.highestBacked(generation)
	}
	if generation > e.Generation {
		e.beginGeneration(generation)
		e.saveProgress()
	}
}

// highestBacked is the highest generation, up to limit, that enough sites claim to have seen or passed.
// That takes those that could end a generation, and besides three sites or most of them, whatever the settings say.
func (e *Exchange) highestBacked(limit uint32) uint32 {
	e.testSites()
	backed := sort.Search(int(limit-e.Generation), func(steps int) bool {
		t := e.turnoutOf(func(s *Site) bool { return s.ClaimedGeneration > e.Generation+uint32(steps) })
		return !e.suffices(t) || t.uploaded < fewestToAgeOthers && 2*t.uploaded <= t.sites
	})
	return e.Generation + uint32(backed)
}
