package exchange

import (
	"errors"
	"math"
	"reflect"
	"testing"
	"unsafe"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

// A pass over this state takes several checks, and the shard gets its next upload before the pass has come to it.
func TestAWrongVersionThatWasServedIsFoundEvenOnceItIsOverwritten(t *testing.T) {
	const sites, shards, last = 100, 100, 99
	right, wrong := hashedState(sites, shards), hashedState(sites, shards)
	wrong.Exchanges[0].shards[last].generation ^= 4
	both := func(c func() Command) {
		right.Apply(c())
		wrong.Apply(c())
	}
	step := func() Command { return Command{Tick: &Tick{FromMs: wrong.ClockMs, StepMs: 1}} }

	both(step)
	both(func() Command {
		u := Upload{Shard: last, Revision: 3, Generation: right.Exchanges[0].Generation, Digest: wire.HashToken("next"), Positives: []byte{1, 2}}
		return Command{Record: &Record{StampMs: right.ClockMs, Uploads: []Upload{u}}}
	})
	for range 2 {
		passOver(right)
		passOver(wrong)
	}
	if right.Hashes.State == wrong.Hashes.State {
		t.Error("a version had another generation on one node, and two whole passes later the hashes agree")
	}
}

// Each number of a shard is corrupted in turn, long before a pass would come to it.
func TestAShardInWhichABitHasFlippedGivesNoWrongList(t *testing.T) {
	reads := map[string]func(e *Exchange) any{
		"the newest number": func(e *Exchange) any { return e.NewestNumber(0) },
		"the newest version": func(e *Exchange) any {
			var v Version
			return []any{e.Newest(0, &v), &v}
		},
		"the changes": func(e *Exchange) any {
			var v Version
			e.ListedSince(0, 4, &v)
			return []any{v, e.EndedSince(0, 4, nil)}
		},
		"the past": func(e *Exchange) any {
			past, _ := e.Past(0)
			return past.trails
		},
	}
	newState := func() *State {
		s := hashedState(3, 1)
		s.Exchanges[0].withdraw(1)
		return s
	}
	right := newState()
	// A seat's wrong slot may be out of bounds, which ends the process.
	placesOf := func(s *State) []bitflip.Place { return bitflip.Places(&s.Exchanges[0].shards[0], "slot") }
	for name, read := range reads {
		want := read(right.Exchanges[0])
		for i := range placesOf(right) {
			s := newState()
			place := placesOf(s)[i]
			place.Flip()
			if got := read(s.Exchanges[0]); !reflect.DeepEqual(got, want) && s.CheckIntact() == nil {
				t.Errorf("after a flip in %s, %s is wrong and nothing has noticed", place.Path, name)
			}
		}
	}
	if refusal := right.CheckIntact(); refusal != nil {
		t.Error(refusal)
	}
}

// Labels that are blended with a wrong calibration are kept with a checksum that matches them, so nothing later notices.
func TestACalibrationInWhichABitHasFlippedIsNotUsedForLabels(t *testing.T) {
	s := hashedState(3, 1)
	e := s.Exchanges[0]
	id := e.internCalibration(0, []uint8{12, 12}, []int8{1, 1})
	e.useCalibration(id)
	e.Calibration(id).Offset[0] ^= 64
	v := Version{List: []wire.Listed{{Calibration: id}}}
	if e.FindCalibrations(&v) == nil && s.CheckIntact() == nil {
		t.Errorf("a version is blended with the offset %d in place of 1, and nothing has noticed", v.Calibrations[0].Offset[0])
	}
}

func TestASitesNameInWhichABitHasFlippedIsNotServed(t *testing.T) {
	s := hashedState(3, 1)
	e := s.Exchanges[0]
	e.Sites[1].Name = "site-5"
	if name := Words.SiteStatus(e, 1).Name; name != "site-1" && s.CheckIntact() == nil {
		t.Errorf("site-1 is served as %s, and nothing has noticed", name)
	}
}

// TestEveryChecksum lets the tests of the rules show that no command breaks one.
func (s *State) TestEveryChecksum() *wire.Refusal {
	s.testRequests()
	for hash := range s.tokens.first {
		s.Principal(hash)
	}
	for _, e := range s.Exchanges {
		e.testSettings()
		e.TestedValidation()
		e.TestedAudit()
		e.changeReferenceLoss(func() {})
		e.TestedTrend()
		e.testSitesBriefly()
		e.state.expect(e.pools.storedChecksum, e.pools.checksum())
		for i := range e.windows {
			for range e.payloadsIn(&e.windows[i], func(uint32) bool { return true }) {
			}
			e.isSaved(&e.windows[i])
		}
		for i := range e.calibrations {
			e.testCalibration(&e.calibrations[i])
		}
		for i := range e.shards {
			e.testVersion(&e.shards[i])
			e.testLiveGenerations(&e.shards[i])
		}
		for id := range uint32(len(e.Sites)) {
			e.TestedSite(id)
			e.TestedName(id)
			e.testedRecent(id)
			if e.testedPredictions(e.Sites[id]) != nil {
				e.testedEarlier(e.Sites[id])
			}
		}
		for id := range uint32(len(e.Readers)) {
			e.TestedReader(id)
		}
	}
	return s.CheckIntact()
}

// scoredState has a validation set, and site 1 has a score, a plan and a model.
func scoredState() *State {
	s := hashedState(3, 1)
	s.Apply(actOn(s, AdminOp{Validation: &wire.ValidationSet{Name: "set", Labels: []byte{0, 1, 1, 0}}}))
	s.Apply(scoreOfSite(s, 3))
	s.Apply(Command{SetPlan: &SetPlan{By: siteOne, Plan: []byte{1}}})
	s.Apply(Command{RegisterModels: &RegisterModels{By: siteOne, Models: wire.Models{Models: []wire.Model{{Revision: 9, Generation: 1}}}}})
	return s
}

var siteOne = Principal{Role: wire.RoleSite, ID: 1}

func actOn(s *State, a AdminOp) Command {
	a.By, _ = s.Principal(wire.HashToken("admin"))
	a.Exchange, a.AdminOpID = "x", AdminOpID{StampMs: s.ClockMs, Nonce: 100 + s.AuditEntries}
	return Command{AdminOp: &a}
}

func scoreOfSite(s *State, revision uint64) Command {
	request := ScoreRequest{By: siteOne, ValidationSerial: 1, Revision: revision, Generation: 1}
	return Command{RecordScore: &RecordScore{ScoreRequest: request, Scale: []uint8{12, 12}, Offset: []int8{1, 1}, Losses: []uint32{500, 600}}}
}

func settingsAndSite(s *State) []bitflip.Place {
	e := s.Exchanges[0]
	var places []bitflip.Place
	site := e.Sites[1]
	for _, root := range []any{&e.Config, &e.Progress, e.Validation, &e.referenceLoss.thresholds, &site.Profile, &site.Activity, &site.Usage, &site.pool, &e.Readers[0]} {
		places = append(places, bitflip.Places(root)...)
	}
	return places
}

// Each value of the settings, a site and a reader is corrupted in turn, long before a pass would come to it.
func TestSettingsAndSitesInWhichABitHasFlippedGiveNoWrongAnswer(t *testing.T) {
	reads := map[string]func(s *State, e *Exchange) any{
		"the description":    func(_ *State, e *Exchange) any { return e.Describe() },
		"the validation set": func(_ *State, e *Exchange) any { return e.TestedValidation() },
		"the site":           func(_ *State, e *Exchange) any { return e.DescribeSite(1) },
		"the standing":       func(_ *State, e *Exchange) any { return Words.SiteStatus(e, 1) },
		"the reader":         func(_ *State, e *Exchange) any { return e.TestedReader(0) },
		"the site's token": func(s *State, _ *Exchange) any {
			p, _ := s.Principal(wire.HashToken("site-1"))
			return []any{p, s.Recognise(p)}
		},
		"a verdict": func(s *State, _ *Exchange) any { return s.Admit(&Upload{Site: 1, Revision: 4, Generation: 1}) },
		"the list": func(_ *State, e *Exchange) any {
			var v Version
			return []any{e.Newest(0, &v), &v}
		},
		"the changes": func(_ *State, e *Exchange) any {
			var v Version
			e.ListedSince(0, 0, &v)
			return &v
		},
		"the past": func(_ *State, e *Exchange) any {
			past, _ := e.Past(0)
			return past.trails
		},
	}
	right := scoredState()
	if site := right.Exchanges[0].Sites[1]; len(site.Scores) == 0 || len(site.Models.Asked) == 0 {
		t.Fatalf("the site is not as the test needs it: %+v", site.Profile)
	}
	for name, read := range reads {
		want := read(right, right.Exchanges[0])
		for i := range settingsAndSite(right) {
			s := scoredState()
			place := settingsAndSite(s)[i]
			place.Flip()
			e, _ := s.Exchange("x") // as every request does
			if s.CheckIntact() == nil && !reflect.DeepEqual(read(s, e), want) && s.CheckIntact() == nil {
				t.Errorf("after a flip in %s, %s is wrong and nothing has noticed", place.Path, name)
			}
		}
	}
	if refusal := right.TestEveryChecksum(); refusal != nil {
		t.Error(refusal)
	}
}

// A command that changes a site or the settings updates their checksums, and must not make a wrong value pass for a right one.
func TestNoCommandSealsAValueInWhichABitHasFlipped(t *testing.T) {
	commands := map[string]func(s *State) Command{
		"a score": func(s *State) Command { return scoreOfSite(s, 4) },
		"a plan":  func(*State) Command { return Command{SetPlan: &SetPlan{By: siteOne, After: 1}} },
		"an upload that drops a class": func(s *State) Command {
			return Command{Record: &Record{StampMs: s.ClockMs, Uploads: []Upload{{Site: 1, Revision: 4, Generation: 1, Positives: []byte{0, 1}}}}}
		},
		"a withdrawal": func(s *State) Command {
			return actOn(s, AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "site-1", Amendment: wire.Amendment{Withdraw: new(true)}}})
		},
		"a new set": func(s *State) Command {
			return actOn(s, AdminOp{Validation: &wire.ValidationSet{Name: "next", Labels: []byte{1, 0, 1, 0}}})
		},
		"a report": func(s *State) Command {
			findings := []SiteFindings{{Site: 1, Findings: Findings{DisagreementThousandths: 1}}}
			return Command{RecordQuality: &RecordQuality{After: s.Exchanges[0].QualityRecords, Sites: findings}}
		},
		"the end of an era": func(s *State) Command {
			s.ClockMs = bucketMs(s.Exchanges[0].ReceiptRetention) - 1
			s.updateMetaChecksum()
			return Command{Tick: &Tick{FromMs: s.ClockMs, StepMs: 1}}
		},
	}
	flips := map[string]func(e *Exchange){
		"the site":     func(e *Exchange) { e.Sites[1].OwnQuotaBytes ^= 1 << 40 },
		"its counts":   func(e *Exchange) { e.Sites[1].Receipts ^= 1 << 40 },
		"the settings": func(e *Exchange) { e.Manifest[0] ^= 1 },
	}
	for name, command := range commands {
		for where, flip := range flips {
			s := scoredState()
			flip(s.Exchanges[0])
			s.Apply(command(s))
			if s.TestEveryChecksum() == nil {
				t.Errorf("after a flip in %s and %s, nothing has noticed", where, name)
			}
		}
	}
}

func TestRememberedWeightsInWhichABitHasFlippedReachNoReceipt(t *testing.T) {
	s := scoredState()
	s.Submit(s.ClockMs, []Upload{{Site: 1, Revision: 4, Generation: 1, Positives: []byte{1, 1}}})
	s.Exchanges[0].Sites[1].weighed.weights[0] ^= 4
	s.Submit(s.ClockMs, []Upload{{Site: 1, Revision: 5, Generation: 1, Positives: []byte{1, 1}}})
	if s.CheckIntact() == nil {
		t.Error("an upload has been given a wrong weight, and nothing has noticed")
	}
}

func TestAScoreInWhichABitHasFlippedWeighsNoUpload(t *testing.T) {
	for score, revision := range []uint64{3, 5} { // an earlier score, and the newest
		newState := func() (*State, []bitflip.Place) {
			s := scoredState()
			s.Apply(scoreOfSite(s, 5))
			site := s.Exchanges[0].Sites[1]
			return s, append(bitflip.Places(&site.Scores[score]), bitflip.Places(&site.Kind)...)
		}
		_, places := newState()
		for i := range places {
			s, places := newState()
			places[i].Flip()
			func() {
				defer func() { _ = recover() }() // a wrong calibration is not found, which stops the node
				s.Submit(s.ClockMs, []Upload{{Site: 1, Revision: revision, Generation: 1, Positives: []byte{1, 1}}})
			}()
			if s.CheckIntact() == nil {
				t.Errorf("revision %d was weighed after a flip in %s, and nothing has noticed", revision, places[i].Path)
			}
		}
	}
}

func TestATokenInWhoseIndexABitHasFlippedIsNotRefused(t *testing.T) {
	s := hashedState(3, 1)
	hash := wire.HashToken("site-1")
	astray := hash
	astray[0] ^= 1
	s.tokens.first[astray] = s.tokens.first[hash]
	delete(s.tokens.first, hash)
	if _, known := s.Principal(hash); !known && s.CheckIntact() == nil {
		t.Error("a valid token is unknown, and nothing has noticed")
	}
}

// The bit flips in the bytes of the name, which the site shares with whatever else has not copied them.
func TestANameInWhoseIndexABitHasFlippedIsNotCalledUnknown(t *testing.T) {
	s := hashedState(3, 1)
	e := s.Exchanges[0]
	*unsafe.StringData(e.Sites[1].Name) ^= 1
	if _, refusal := e.SiteID("site-1"); refusal != nil && s.CheckIntact() == nil {
		t.Error("an enrolled site is unknown, and nothing has noticed")
	}
}

func TestAnUnsavedRowOfTheArchiveInWhichABitHasFlippedIsNotServed(t *testing.T) {
	placesOf := func(s *State) []bitflip.Place { return bitflip.Places(&s.changes.Archived.At(0).Row) }
	for i := range placesOf(hashedState(1, 1)) {
		s := hashedState(1, 1)
		place := placesOf(s)[i]
		place.Flip()
		if err := s.SearchRecent(0, 0, []Search{{MaxRevision: 1, MaxVersion: math.MaxUint64}}); !errors.Is(err, ErrRowChanged) {
			t.Errorf("after a flip in %s, the search gives %v", place.Path, err)
		}
	}
}

// An administrator's request tests the exchange's settings, but no site.
func TestAReportOfQualityInWhichABitHasFlippedIsNotServed(t *testing.T) {
	want := Words.Quality(scoredState().Exchanges[0])
	for where, flip := range map[string]func(e *Exchange){
		"a site's name":         func(e *Exchange) { e.Sites[1].Name = "site-5" },
		"a site's findings":     func(e *Exchange) { e.Sites[1].Findings.DisagreementThousandths ^= 1 << 12 },
		"the validation labels": func(e *Exchange) { e.Validation.Labels[0] ^= 1 },
	} {
		s := scoredState()
		flip(s.Exchanges[0])
		e, _ := s.Exchange("x")
		if !reflect.DeepEqual(Words.Quality(e), want) && s.CheckIntact() == nil {
			t.Errorf("after a flip in %s, the report is wrong and nothing has noticed", where)
		}
	}
}

func TestACopyOfTheSlotsInWhichABitHasFlippedGivesNoEarlierVersion(t *testing.T) {
	e := hashedState(2, 1).Exchanges[0]
	past, _ := e.Past(0)
	past.trails[0].Weights[0] ^= 1
	if v, err := past.Version(nil, e.NewestNumber(0)); err == nil {
		t.Errorf("a receipt is listed with %v, and nothing has noticed", v.List[0].Positives)
	}
}
