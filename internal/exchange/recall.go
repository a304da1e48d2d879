package exchange

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A backup has an earlier generation than the sites have seen, and so may the survivor of an override. To count on from
// there would use numbers again: waiting uploads would be from the future, and stale ones fresh. No clock can say how far
// the lost incarnation got, because a generation can be held up for any time. Only the sites know.
//
// So every generation is given out with a proof, under a key that a backup has too. One caller that shows a proof takes
// the exchange straight back to that generation. Whoever has a backup can forge one, so it goes no further than the lost time allows.
// The period may have been shortened in that time, and the clocks that measure it may be wrong. So from level 2 a site's proof
// beyond that is a claim, and the site waits for others.
// They seldom saw the same last generation, so it is enough that they back the proof halfway.
//
// A client that keeps no proofs can only claim a generation. Claims move the exchange if enough sites make them, and no
// further than the time since the backup allows.

// RecallGeneration says that the exchange had reached a generation before a restore or an override.
type RecallGeneration struct {
	By Principal
	// Seen has no proof if this is only a site's claim.
	Seen wire.Seen
	// Time is for the audit log, from level 2.
	Time time.Time `json:",omitzero"`
	// HalfwaySuffices lets a proof count once isBackedHalfway. It is set only at level 2.
	HalfwaySuffices bool `json:",omitempty"`
}

// Resumed is the point from which an exchange went on at the last restore or override.
type Resumed struct {
	// Generation is the highest that any incarnation can have reached by then.
	Generation uint32
	// AtS is when the old incarnation was at that point, on the scale of the incarnations' numbers.
	AtS uint32
	// The rest is empty below level 2. Bound is the staleness bound at that point, which the undone generations are taken to have had.
	// From level 4 it is the lowest of that and those that the operator has repeated since.
	Bound *uint32 `json:",omitempty"`
	// ValidationSerial is that of the set at that point.
	ValidationSerial uint32 `json:",omitempty"`
	// LostNoSet says that the operator has confirmed that no later set is missing.
	LostNoSet bool `json:",omitempty"`
	// EarlierPeriod is the shortest generation period that has been replaced since, or 0.
	EarlierPeriod wire.Duration `json:",omitzero"`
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
		e.KeptShards = e.keptShardsAtEnd()
		e.resume(max(e.Generation, e.mostReached()), atS)
		if g.LacksRecords && s.Level >= wire.Level2 && !e.Deleted {
			if g.Provisional { // an override cannot tell how much time it has lost, and mostly it is none
				e.unsettle(g.Incarnation)
			}
			e.Unconfirmed = cmp.Or(e.Unconfirmed, e.presentCounts())
			e.saveProgress()
		}
	}
}

func (e *Exchange) resume(generation, atS uint32) {
	earlierBound := e.Resumed.Bound
	e.Resumed = Resumed{Generation: generation, AtS: atS}
	if e.state.Level >= wire.Level2 {
		e.Resumed.Bound, e.Resumed.ValidationSerial = e.StalenessBound, e.Validation.Serial
	}
	if e.Unsettled.From != 0 && earlierBound != nil { // the generations that an earlier restore undid have yet to return
		e.noteRepeatedBound(earlierBound)
	}
	e.saveProgress()
}

// noteRepeatedBound is for a bound that the lost incarnation may have had in any of the undone generations, even if it is raised again.
func (e *Exchange) noteRepeatedBound(bound *uint32) {
	if e.mayRepeatBound() && e.Resumed.Bound != nil && *bound < *e.Resumed.Bound {
		e.Resumed.Bound = bound
		e.saveProgress()
	}
}

func (e *Exchange) mayRepeatBound() bool {
	return e.state.Level >= wire.Level4 && (e.state.IsClosed() || e.Unsettled.From != 0)
}

// MayHaveReached says whether a generation is in the future, and yet may have begun in the incarnation that was lost.
func (e *Exchange) MayHaveReached(generation uint32) bool {
	return generation > e.Generation && generation <= e.mostReached()
}

// mostReached bounds the generations of the lost incarnations, and is 0 if there are none.
// An incarnation's number is the second at which it began. If a clock was wrong, only claims suffer or gain.
func (e *Exchange) mostReached() uint32 { return e.mostReachedAt(ms(e.shortestPeriod())) }

// quickestGenerationMs is less than a step of the ledger's clock, which can end only one generation whatever the period.
const quickestGenerationMs = 100

// needsBacking is true of a proof for which the lost time has no room. An undone period may have been shorter, or a wrong
// clock may have dated the backup. Level 2 allows only for the first.
func (e *Exchange) needsBacking(seen wire.Seen) bool {
	if e.state.Level < wire.Level2 || seen.Generation <= max(e.Generation, e.mostReached()) {
		return false
	}
	return (e.state.Level >= wire.Level3 || seen.Generation <= e.mostReachedAt(quickestGenerationMs)) && e.Proves(seen)
}

// isBackedHalfway is true if enough sites have shown that there was a shorter period, and half of the way to a generation.
// Only their claims count, so one forger can at most double the generations that were undone, however often it tries.
func (e *Exchange) isBackedHalfway(c *RecallGeneration) bool {
	if !c.HalfwaySuffices || !e.needsBacking(c.Seen) {
		return false
	}
	halfway := c.Seen.Generation - (c.Seen.Generation-e.Resumed.Generation)/2
	return e.isBacked(max(halfway, e.mostReached()+1))
}

// CheckBacked refuses a caller with such a proof, for whom the generation would otherwise fall.
func (s *State) CheckBacked(by Principal, seen wire.Seen) *wire.Refusal {
	e := s.recallingExchange(by)
	if e == nil || !e.needsBacking(seen) {
		return nil
	}
	refusal := wire.Refuse(wire.Unavailable, "a restore has put exchange %s back to generation %d, and at its period there was no time to reach %d", e.Name, e.Generation, seen.Generation)
	refusal.Next = "wait until other sites have confirmed that generation, or the operator has repeated a shorter period"
	return refusal
}

// AwaitingBacking counts the sites that CheckBacked refuses, and gives the highest generation that they have proved.
func (e *Exchange) AwaitingBacking() (sites int, highest uint32) {
	if e.state.Level < wire.Level2 {
		return 0, 0
	}
	explained := max(e.Generation, e.mostReached())
	for _, s := range e.Sites {
		if s.Active() && s.ClaimedGeneration > explained {
			sites, highest = sites+1, max(highest, s.ClaimedGeneration)
		}
	}
	return sites, highest
}

func (e *Exchange) mostReachedAt(periodMs uint64) uint32 {
	if e.Resumed.Generation == 0 {
		return 0
	}
	return uint32(min(uint64(e.Resumed.Generation)+1+e.lostMs(e.state.Incarnation)/periodMs, math.MaxUint32))
}

func (e *Exchange) lostMs(incarnation uint32) uint64 {
	const roundingS = 1
	return 1000 * (uint64(incarnation-min(incarnation, e.Resumed.AtS)) + roundingS)
}

// shortestPeriod is the shortest since the exchange was resumed. Nothing says for how long the lost incarnation had which.
func (e *Exchange) shortestPeriod() wire.Duration {
	return min(e.GenerationPeriod, cmp.Or(e.Resumed.EarlierPeriod, e.GenerationPeriod))
}

// Proves says whether a proof is this exchange's.
func (e *Exchange) Proves(seen wire.Seen) bool {
	return seen.Proof != 0 && seen.Proof == e.proofOf(seen.Generation)
}

// HasLostItsKey is true of an exchange that a restore has created again. The proofs that its sites had kept count for nothing.
func (e *Exchange) HasLostItsKey() bool { return e.Identity != 0 && e.Identity != e.markOfKey() }

// RecallFor gives the command to propose for what a caller has seen, or nil if that would change nothing.
// Below level 3, a proof that is beyond what the lost time allows is cut down to that, unless others may back it.
func (s *State) RecallFor(by Principal, seen wire.Seen, clock func() time.Time) *RecallGeneration {
	e := s.recallingExchange(by)
	if e == nil || seen.Generation <= e.Generation {
		return nil
	}
	c := &RecallGeneration{By: by, Seen: seen, HalfwaySuffices: e.needsBacking(seen)}
	if most := e.mostReached(); seen.Generation > most && e.Proves(seen) && !e.needsBacking(seen) {
		c.Seen = wire.Seen{Generation: most, Proof: e.proofOf(most)}
	}
	if !s.WouldRecall(c) {
		return nil
	}
	if s.Level >= wire.Level2 {
		c.Time = clock().UTC()
	}
	return c
}

// recallingExchange is nil unless the caller is a member of an exchange that may have lost generations.
func (s *State) recallingExchange(by Principal) *Exchange {
	isMember := by.Role == wire.RoleSite || by.Role == wire.RoleReader
	if s.Incarnation == 0 || !isMember || s.Recognise(by) != nil {
		return nil
	}
	return s.Exchanges[by.Exchange]
}

// WouldRecall says whether the command would change anything. It is never true at level 0, which has no keys.
func (s *State) WouldRecall(c *RecallGeneration) bool {
	e := s.recallingExchange(c.By)
	if e == nil {
		return false
	}
	if e.isBackedHalfway(c) {
		return true
	}
	if !e.isClaim(c.Seen) {
		return c.Seen.Generation > e.Generation && e.Proves(c.Seen) && (s.Level < wire.Level2 || e.MayHaveReached(c.Seen.Generation))
	}
	isPossible := c.Seen.Proof != 0 || e.MayHaveReached(c.Seen.Generation)
	return c.By.Role == wire.RoleSite && isPossible && c.Seen.Generation > e.Sites[c.By.ID].ClaimedGeneration
}

func (e *Exchange) isClaim(seen wire.Seen) bool { return seen.Proof == 0 || e.needsBacking(seen) }

func (s *State) recallGeneration(c *RecallGeneration) {
	if !s.WouldRecall(c) {
		return
	}
	e, generation := s.Exchanges[c.By.Exchange], c.Seen.Generation
	isClaim := e.isClaim(c.Seen)
	if isClaim && c.By.Role == wire.RoleSite {
		e.Sites[c.By.ID].ClaimedGeneration = generation
		e.saveSite(c.By.ID)
	}
	if isClaim && !e.isBackedHalfway(c) {
		generation = e.highestBacked(generation)
	}
	if generation <= e.Generation {
		return
	}
	e.returnTo(generation)
	if s.Level >= wire.Level2 {
		s.log(&AdminOp{Time: c.Time, By: Principal{Name: "the cluster"}, Exchange: e.Name},
			fmt.Sprintf("returned to generation %d, which %s %s had seen", generation, c.By.Role, s.account(c.By).Name))
	}
	if bound := e.Resumed.Bound; bound != nil { // the operator may have raised it meanwhile
		e.keepStale(generation - min(generation, *bound))
	}
}

// returnTo skips the generations that a restore has undone.
func (e *Exchange) returnTo(generation uint32) {
	if e.state.Level >= wire.Level2 {
		// An upload that is still fresh can have inherited a score that was a whole bound older.
		undone := min(generation-e.Generation, 2**e.StalenessBound+1)
		e.GivenBack = GivenBack{Scores: e.GivenBack.Scores + uint64(undone)*ScoresPerGeneration, Below: generation, ExpectedSince: e.expectedSince()}
	}
	e.beginGeneration(generation)
	e.saveProgress()
}

// keepStale is for a bound that was raised in a later generation than the backup's. e must not be used again.
func (e *Exchange) keepStale(below uint32) {
	if below <= max(e.StaleBelow, e.oldestAccepted()) {
		return
	}
	next := new(*e)
	next.StaleBelow = below
	next.succeed(e)
	next.followConfig(e)
}

// highestBacked is the highest generation, up to limit, that is backed.
func (e *Exchange) highestBacked(limit uint32) uint32 {
	e.testSites()
	backed := sort.Search(int(limit-e.Generation), func(steps int) bool { return !e.isBacked(e.Generation + uint32(steps) + 1) })
	return e.Generation + uint32(backed)
}

// isBacked says whether enough sites claim to have seen or passed a generation.
// That takes those that could end a generation, and besides three sites or most of them, whatever the settings say.
func (e *Exchange) isBacked(generation uint32) bool {
	t := e.turnoutOf(func(s *Site) bool { return s.ClaimedGeneration >= generation })
	return e.suffices(t) && (t.uploaded >= fewestToAgeOthers || 2*t.uploaded > t.enrolled)
}
