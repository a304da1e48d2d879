package exchange

import (
	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// A check comes to a slot only once in a pass, which at full size takes 17 minutes. A wrong value would be served for so
// long, and a shard's generation is overwritten much sooner, without a trace. So each slot, each calibration, and each shard's
// number and generation, also have a checksum. Whoever reads them for a version or a verdict, or changes them, tests it first.
//
// So have an exchange's settings, its validation set, and each site and reader. Whatever saves one of those updates its checksum.
// A command tests each only once, and must do so before it changes it. Recognise tests those of the caller, with which
// each request and most commands begin.
//
// All else that an answer follows from has one too, down to what is only worked out from the rest.
// TestNoBitThatFlipsInTheStateLeadsToAWrongAnswer tries every field.
//
// The rules reach slots and sites through the functions of access.go, which make these tests.
//
// Checksums are no part of the state: they are neither saved nor hashed.

// CheckIntact refuses once a checksum has failed to match, and from then on. It is to be called after a read, under the same lock.
func (s *State) CheckIntact() *wire.Refusal {
	s.testMeta()
	if !s.isCorrupt() {
		return nil
	}
	return wire.Refuse(wire.Unavailable, "this node's state has changed in its memory, so it answers nothing more")
}

// MarkCorrupt is for a checksum mismatch that was found outside the state. The mark should differ between nodes.
// It is safe for concurrent readers.
func (s *State) MarkCorrupt(mark uint32) { s.expect(0, checksum.Sum(mark|1)) }

func (s *State) isCorrupt() bool { return s.corrupt.Load() != 0 }

// expect notes a checksum mismatch. It is safe for concurrent readers.
func (s *State) expect(stored, found checksum.Sum) {
	if stored != found {
		// It depends on the damage, so that two nodes that are both corrupt do not come to agree.
		s.corrupt.CompareAndSwap(0, 1<<32|uint64(stored^found))
	}
}

func (s *State) metaChecksum() checksum.Sum {
	meta := s.Meta
	meta.Requests, meta.Users, meta.Hashes = nil, nil, Hashes{}
	meta.EndedTokens, meta.Ancestors = nil, nil
	return metaLayout.Of(0, &meta)
}

func (s *State) updateMetaChecksum() { s.storedMetaChecksum = s.metaChecksum() }

func (s *State) testMeta() { s.expect(s.storedMetaChecksum, s.metaChecksum()) }

func (s *State) updateRequestsChecksum() {
	s.storedRequestsChecksum = requestsLayout.Of(0, &s.Requests)
}

func (s *State) testRequests() { s.expect(s.storedRequestsChecksum, requestsLayout.Of(0, &s.Requests)) }

// versionChecksum is 0 for a shard that has had no upload.
func (sh *shard) versionChecksum() checksum.Sum {
	return checksum.Sum(0).With(sh.version, uint64(sh.classes)<<40|uint64(sh.generation)<<8|uint64(sh.rule), sh.widenedBy, checksum.Flag(sh.mayHoldStale))
}

func (sh *shard) setVersion(number uint64, generation uint32) {
	sh.version = number
	sh.generation = generation
	sh.storedChecksum = sh.versionChecksum()
}

// setForm takes the rule and the classes of the receipt that made a version. The shard's version has just been tested.
func (e *Exchange) setForm(sh *shard, version uint64, rule wire.Rule, classes int) {
	if classes != int(sh.classes) && len(e.ClassCounts) > 0 {
		sh.widenedBy = version
	}
	if rule != sh.rule || classes != int(sh.classes) {
		sh.rule, sh.classes = rule, uint16(classes)
		sh.storedChecksum = sh.versionChecksum()
	}
}

func (e *Exchange) testVersion(sh *shard) { e.state.expect(sh.storedChecksum, sh.versionChecksum()) }

func (e *Exchange) setMayHoldStale(sh *shard, may bool) {
	e.testVersion(sh)
	sh.mayHoldStale = may
	sh.storedChecksum = sh.versionChecksum()
}

func (sh *shard) setLiveGeneration(i int, generation uint32) {
	sh.liveSum += generation - sh.seats[i].liveGeneration
	sh.seats[i].liveGeneration = generation
}

// testLiveGenerations is for those who pass over most of a shard's seats for what their sites and generations say.
func (e *Exchange) testLiveGenerations(sh *shard) {
	var sum uint32
	for _, s := range sh.seats {
		sum += s.site + s.liveGeneration
	}
	e.state.expect(checksum.Sum(sh.liveSum), checksum.Sum(sum))
}

// slotChecksum covers the receipt at a place in a page, its weights and its mutings.
func (e *Exchange) slotChecksum(p *page, at int) checksum.Sum {
	sum := checksum.Of(checksum.Of(0, p.receipts[at:at+1]), p.weightsAt(at, 2*len(e.Classes)))
	for _, m := range p.mutingsAt(at) {
		sum = sum.With(m.Version, uint64(m.Class), uint64(m.Positives))
	}
	return sum
}

// testSlot tests the slot at a place in a page.
func (e *Exchange) testSlot(p *page, at int) { e.state.expect(p.checksums[at], e.slotChecksum(p, at)) }

// testSeat tests the slot of seat i, and that the seat agrees with it.
func (e *Exchange) testSeat(sh *shard, i int) {
	s, r := sh.seats[i], sh.stored(i)
	e.testDue(sh.due)
	e.testSlot(&sh.pages[s.slot/pageSlots], int(s.slot%pageSlots))
	e.state.expect(checksum.Sum(r.Site), checksum.Sum(s.site))
	if r.Status == Live && !sh.isDue(r) {
		e.state.expect(checksum.Sum(r.Generation), checksum.Sum(s.liveGeneration))
	} else {
		e.state.expect(0, checksum.Sum(s.liveGeneration))
	}
}

// testPage tests the mark by which a search for changes skips a page.
func (e *Exchange) testPage(p *page) {
	e.state.expect(p.storedChecksum, checksum.Sum(0).With(p.changedIn))
}

var (
	configLayout      = checksum.LayoutOf[Config]()
	progressLayout    = checksum.LayoutOf[Progress]()
	validationLayout  = checksum.LayoutOf[ValidationSet]()
	auditLayout       = checksum.LayoutOf[AuditSet]()
	profileLayout     = checksum.LayoutOf[Profile]()
	scoreLayout       = checksum.LayoutOf[Score]()
	accountLayout     = checksum.LayoutOf[Account]()
	metaLayout        = checksum.LayoutOf[Meta]()
	requestsLayout    = checksum.LayoutOf[[]Request]()
	trendLayout       = checksum.LayoutOf[Trend]()
	predictionsLayout = checksum.LayoutOf[prediction.Predictions]()
	summaryLayout     = checksum.LayoutOf[prediction.Summary]()
	earlierLayout     = checksum.LayoutOf[[]prediction.EarlierPredictions]()
	judgesLayout      = checksum.LayoutOf[[]scoring.Judges]()
)

// checksums has those of an exchange's own rows.
type checksums struct {
	config, progress, trend, audit checksum.Sum
	// The labels may be a megabyte, and few need them, so validationHead covers the rest of the set.
	validation, validationHead checksum.Sum
	readers                    []checksum.Sum
	// testedIn is the last command that tested the settings.
	testedIn uint64
}

// isTested says whether the command that is being applied has made a test already, and notes that it has now.
func (s *State) isTested(in *uint64) bool {
	if !s.applying {
		return false
	}
	was := *in == s.commands
	*in = s.commands
	return was
}

func (e *Exchange) updateProgressChecksum() { e.checksums.progress = progressLayout.Of(0, &e.Progress) }

func (e *Exchange) updateValidationChecksums() {
	e.checksums.validation, e.checksums.validationHead = validationLayout.Of(0, e.Validation), e.Validation.headChecksum()
}

func (v *ValidationSet) headChecksum() checksum.Sum {
	return checksum.Sum(0).WithText(v.Name).With(uint64(v.Serial), uint64(len(v.Labels)), v.Mark)
}

// testSettings tests all that Describe gives.
func (e *Exchange) testSettings() {
	if e.state.isTested(&e.checksums.testedIn) {
		return
	}
	e.state.expect(e.checksums.config, configLayout.Of(0, &e.Config))
	e.state.expect(e.checksums.progress, progressLayout.Of(0, &e.Progress))
	e.state.expect(e.checksums.validationHead, e.Validation.headChecksum())
}

// TestedValidation gives the validation set to one who will use its labels.
func (e *Exchange) TestedValidation() *ValidationSet {
	e.state.expect(e.checksums.validation, validationLayout.Of(0, e.Validation))
	return e.Validation
}

func (s *Site) checksum() checksum.Sum {
	return profileLayout.Of(0, &s.Profile).With(uint64(s.pool), uint64(s.group))
}

// briefChecksum covers what is asked of every site by those who go through all of them.
func (s *Site) briefChecksum() checksum.Sum {
	return checksum.Sum(0).WithText(s.Name).WithText(s.Kind).WithText(s.Region).WithText(string(s.Findings.Fault.Kind)).WithText(string(s.Findings.Skill)).With(
		checksum.Flag(s.Revoked), checksum.Flag(s.Withdrawn)|checksum.Flag(s.Models.NewestIsFixed)<<1, uint64(s.pool), uint64(s.PositivesCap), s.OwnQuotaBytes, s.Forgotten, s.LostReceipts, s.Freed.Slots) +
		s.earlierRowsChecksum()
}

// uploadChecksum covers all of the profile that an ordinary upload depends on: see recogniseUploader.
func (s *Site) uploadChecksum() checksum.Sum {
	sum := checksum.Sum(0).With(uint64(s.Serial), uint64(s.PositivesCap), s.OwnQuotaBytes, s.Forgotten, uint64(s.ReleasedBeforeS),
		s.Freed.Activity.HighestRevision, s.Freed.Version,
		uint64(s.pool)|uint64(s.group)<<8|checksum.Flag(s.Withdrawn)<<16|checksum.Flag(s.Models.NewestIsFixed)<<17,
		uint64(len(s.Mutes)), uint64(len(s.Models.Branched)), uint64(len(s.Scores)), uint64(len(s.DroppedClasses)), uint64(len(s.WithdrawnUploads)+len(s.PerhapsErased)))
	if n := len(s.Scores); n > 0 {
		sum = s.Scores[n-1].headChecksum(sum)
	}
	for _, class := range s.DroppedClasses {
		sum = sum.With(uint64(class))
	}
	return sum + s.earlierRowsChecksum()
}

func (s *Site) earlierRowsChecksum() (sum checksum.Sum) {
	for _, rows := range s.EarlierRows {
		sum = sum.With(uint64(rows.Classes), rows.Archived)
	}
	return sum
}

// headChecksum covers what a receipt takes from a score, and what the score is found by.
func (s *Score) headChecksum(sum checksum.Sum) checksum.Sum {
	return sum.With(s.Revision, uint64(s.ScoredIn), uint64(s.Calibration), s.LastHeir)
}

func (s *Site) scoresChecksum() (sum checksum.Sum) {
	for i := range s.Scores {
		sum = s.Scores[i].headChecksum(sum)
	}
	return sum
}

// weighingChecksum covers all that AppendQualityWeights and YieldedClasses read of a site, if they are given its newest score.
func (s *Site) weighingChecksum() checksum.Sum {
	sum := checksum.Sum(0).WithText(s.Kind)
	if n := len(s.Scores); n > 0 {
		sum = scoreLayout.Of(sum, &s.Scores[n-1])
	}
	return sum
}

func (s *Site) updateProfileChecksums() {
	s.storedWeighingChecksum = s.weighingChecksum()
	s.storedChecksum = s.checksum()
	s.storedBriefChecksum = s.briefChecksum()
	s.storedUploadChecksum = s.uploadChecksum()
	s.storedScoresChecksum = s.scoresChecksum()
}

// testBriefly tests what briefChecksum and countChecksum cover. It is not for a site that the present command has changed.
func (e *Exchange) testBriefly(s *Site) {
	e.state.expect(s.storedBriefChecksum, s.briefChecksum())
	e.state.expect(s.storedCountChecksum, s.countChecksum())
}

// testSitesBriefly is for a rule that counts the sites.
func (e *Exchange) testSitesBriefly() {
	e.eachSiteInParallel(func(_ uint32, s *Site) { e.testBriefly(s) })
}

func (s *Site) countChecksum() checksum.Sum {
	return checksum.Sum(0).With(s.HighestRevision, uint64(s.ModelGeneration), uint64(s.UploadedIn), uint64(s.UploadedAtS), s.Receipts,
		s.Live, s.Retained, s.AppendedClasses, s.Archived, s.Calibrations)
}

func (w *weighed) checksum() checksum.Sum {
	return checksum.Of(checksum.Of(0, w.weights), w.yielded).With(w.scoredRevision, w.referenceLossSerial)
}

// testReferenceLoss tests what quality weights are worked out from.
func (e *Exchange) testReferenceLoss() {
	e.state.expect(e.referenceLoss.storedChecksum, e.referenceLoss.checksum())
}

func (b *referenceLoss) checksum() checksum.Sum {
	sum := checksum.Of(0, b.thresholds).With(b.serial, checksum.Flag(b.labelsUnproven))
	if b.labelsFitNobody {
		return ^sum
	}
	return sum
}

// changeReferenceLoss is the only way to change the reference loss.
func (e *Exchange) changeReferenceLoss(change func()) {
	e.testReferenceLoss()
	e.state.expect(e.referenceLoss.storedJudgesChecksum, judgesLayout.Of(0, &e.referenceLoss.judges))
	change()
	e.referenceLoss.storedChecksum = e.referenceLoss.checksum()
	e.referenceLoss.storedJudgesChecksum = judgesLayout.Of(0, &e.referenceLoss.judges)
}

func (e *Exchange) holdTrend(trend Trend) {
	e.Trend = trend
	e.checksums.trend = trendLayout.Of(0, &e.Trend)
}

// TestedTrend gives the trend.
func (e *Exchange) TestedTrend() Trend {
	e.state.expect(e.checksums.trend, trendLayout.Of(0, &e.Trend))
	return e.Trend
}

// checksum leaves out the earlier predictions, which are larger and seldom needed. It is 0 for nil.
func newestChecksum(p *prediction.Predictions) checksum.Sum {
	if p == nil {
		return 0
	}
	newest := *p
	newest.Earlier = nil
	return predictionsLayout.Of(0, &newest)
}

func (s *Site) holdPredictions(p *prediction.Predictions) {
	s.predictions = p
	s.summary = p.Summary()
	s.storedPredictionsChecksum = newestChecksum(p)
	s.storedSummaryChecksum = summaryChecksum(&s.summary)
	if p != nil {
		s.storedEarlierChecksum = earlierLayout.Of(0, &p.Earlier)
	}
}

// testedPredictions gives a site's predictions, or nil. It has not tested their Earlier.
func (e *Exchange) testedPredictions(s *Site) *prediction.Predictions {
	e.state.expect(s.storedPredictionsChecksum, newestChecksum(s.predictions))
	return s.predictions
}

// summaryChecksum is 0 for a site that has no predictions.
func summaryChecksum(s *prediction.Summary) checksum.Sum {
	if s.Items == 0 {
		return 0
	}
	return summaryLayout.Of(0, s)
}

// testedSummary is nil for a site that has no predictions.
func (e *Exchange) testedSummary(s *Site) *prediction.Summary {
	e.state.expect(s.storedSummaryChecksum, summaryChecksum(&s.summary))
	if s.summary.Items == 0 {
		return nil
	}
	return &s.summary
}

// testedEarlier is for a site that has predictions.
func (e *Exchange) testedEarlier(s *Site) []prediction.EarlierPredictions {
	e.state.expect(s.storedEarlierChecksum, earlierLayout.Of(0, &s.predictions.Earlier))
	return s.predictions.Earlier
}

// TestedSite is for whoever is about to change a site, or to answer from it.
func (e *Exchange) TestedSite(id uint32) *Site {
	s := e.Sites[id]
	if !e.state.isTested(&s.testedIn) {
		e.state.expect(s.storedChecksum, s.checksum())
		e.state.expect(s.storedCountChecksum, s.countChecksum())
	}
	return s
}

// testSites is for a rule that depends on all of them.
func (e *Exchange) testSites() {
	e.eachSiteInParallel(func(id uint32, _ *Site) { e.TestedSite(id) })
}

// TestedName is for lists, which would take too long if they tested the whole of each site.
func (e *Exchange) TestedName(site uint32) string {
	s := e.Sites[site]
	e.state.expect(s.storedNameChecksum, checksum.Sum(0).WithText(s.Name))
	return s.Name
}

// TestedReader gives a reader's account.
func (e *Exchange) TestedReader(id uint32) *Account {
	e.state.expect(e.checksums.readers[id], accountLayout.Of(0, &e.Readers[id]))
	return &e.Readers[id]
}
