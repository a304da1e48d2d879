package exchange

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// playExpiries gives all that the state tells of some generations of random uploads, and of the ends of their windows.
func playExpiries(t *testing.T) (told []any) {
	const sites, shards = 90, 60
	s, random := hashedState(sites, shards), rand.New(rand.NewPCG(1, 2))
	e, expired := s.Exchanges[0], 0
	for second := range uint64(75) {
		record := &Record{StampMs: s.ClockMs}
		for i := 0; second < 10 && i < 1500; i++ {
			record.Uploads = append(record.Uploads, flipUpload(random.Uint32N(sites), random.Uint32N(shards), 3+second, e.Generation-random.Uint32N(2)))
		}
		s.Apply(Command{Record: record})
		s.Apply(Command{Tick: &Tick{FromMs: s.ClockMs, StepMs: 1000}})
		c := s.TakeChanges()
		expired += c.ExpiredSlots()
		told = append(told, s.Hashes.State, c.Checksum, c.Windows, c.Expired, s.TakeUses().All())
		for _, site := range e.Sites {
			told = append(told, site.Usage)
		}
	}
	if refusal := s.TestEveryChecksum(); refusal != nil || expired < sites*shards {
		t.Fatalf("%d receipts have expired: %v", expired, refusal)
	}
	passOver(s)
	return append(told, s.Hashes.State)
}

func TestAnExpiryOnManyProcessorsLeavesTheStateOfOne(t *testing.T) {
	defer func(was int) { fewestInParallel = was }(fewestInParallel)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	fewestInParallel = math.MaxInt
	want := playExpiries(t)
	fewestInParallel = 0
	for _, processors := range []int{2, 7} {
		runtime.GOMAXPROCS(processors)
		if !reflect.DeepEqual(playExpiries(t), want) {
			t.Errorf("%d processors give other hashes, rows or uses than one", processors)
		}
	}
}

// Every node pauses for half a microsecond of one core for each slot that is rewritten.
func TestTheSlotsThatReceiptsWaitForAfterAnExpiryDoNotGrowWithTheSites(t *testing.T) {
	const shards = 20
	rewritten := func(sites uint32) int {
		s := hashedState(sites, shards)
		s.Apply(Command{SetLevel: &SetLevel{Level: wire.NewestLevel}})
		e := s.Exchanges[0]
		for e.oldestAccepted() == 1 {
			s.Apply(Command{Tick: &Tick{FromMs: s.ClockMs, StepMs: 1000}})
		}
		record := &Record{StampMs: s.ClockMs}
		for shard := range uint32(shards) {
			record.Uploads = append(record.Uploads, flipUpload(0, shard, 3, e.Generation))
		}
		s.Apply(Command{Record: record})
		if expired := s.UnsavedExpired(); expired != int(sites-1)*shards && expired != int(sites)*shards {
			t.Fatalf("%d receipts of %d sites have expired", expired, sites)
		}
		return s.UnsavedExpired() - s.DueSlots()
	}
	if few, many := rewritten(50), rewritten(500); many > 2*few {
		t.Errorf("%d slots were rewritten before every shard had given a receipt, and %d with a tenth of the sites", many, few)
	}
}

func TestASaveGetsTheExpiredRowOfASlotThatHasSinceBeenTaken(t *testing.T) {
	s := &flipScript{State: hashedState(3, 1)}
	s.clockMs = s.ClockMs
	s.wait(1)
	s.upload(0, 0, 3, 3)
	s.wait(1)
	c := s.TakeChanges()
	want, _ := c.ReadExpired(c.Expired[0], nil)
	s.upload(1, 0, 3, 4)
	s.upload(1, 0, 4, 4)
	if got, err := c.ReadExpired(c.Expired[0], nil); err != nil || len(want) != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("the rows are %v (%v), and were %v", got, err, want)
	}
}

func TestPastTheLimitOfSlotsOnlyUploadsThatNeedANewOneAreRefused(t *testing.T) {
	defer func(was int) { mostSlots = was }(mostSlots)
	s := newFlipScript()
	mostSlots = s.Slots() + 1
	if v := s.upload(0, 1, 3, 3).Verdicts[0]; v.Refusal != nil {
		t.Errorf("the last slot: %v", v.Refusal)
	}
	beyond := flipUpload(2, 1, 3, 3)
	if v := s.upload(2, 1, 3, 3).Verdicts[0]; v.Refusal == nil || v.Refusal.Reason != wire.OverQuota || s.FitsQuota(&beyond, 0) {
		t.Errorf("one slot more gets %+v", v)
	}
	if v := s.upload(2, 0, 3, 3).Verdicts[0]; v.Refusal != nil {
		t.Errorf("an upload that has its slot: %v", v.Refusal)
	}
	if hashedState(3, 3).Slots() != 9 {
		t.Error("level 0 has a limit")
	}
}

// An upload tests only a part of its site's profile.
func TestNoBitThatFlipsInASiteReachesAnUploadsReceipt(t *testing.T) {
	fresh := func() *State {
		s := scoredState()
		s.Apply(scoreOfSite(s, 6))
		s.Submit(s.ClockMs, []Upload{{Site: 1, Revision: 3, Generation: 1, Positives: []byte{0, 9}}})
		return s
	}
	for _, revisions := range [][2]uint64{{4, 5}, {6, 7}} {
		submit := func(s *State, revision uint64) []Verdict {
			return s.Submit(s.ClockMs, []Upload{{Site: 1, Revision: revision, Generation: 1, Positives: []byte{0, 9}}})
		}
		play := func(flip int) (*State, any) {
			s := fresh()
			submit(s, revisions[0]) // so that the site remembers its weights
			if flip >= 0 {
				settingsAndSite(s)[flip].Flip()
			}
			return s, []any{submit(s, revisions[1]), s.Exchanges[0].row(0, 1)}
		}
		right, want := play(-1)
		for i, place := range settingsAndSite(right) {
			if s, got := play(i); s.CheckIntact() == nil && !reflect.DeepEqual(got, want) {
				t.Errorf("after a flip in %s, the receipt is wrong and nothing has noticed", place.Path)
			}
		}
	}
}

// With equal retentions, one step can free a slot and close the window of its payload, in that order.
func TestASlotThatIsFreedWhileItIsDueEndsItsPayloadsUse(t *testing.T) {
	defer func(was int) { FewestSlotsToFree = was }(FewestSlotsToFree)
	FewestSlotsToFree = 0
	s := newRotatingScript()
	s.adminOp(AdminOp{Change: &wire.ExchangeChange{PayloadRetention: wire.Duration(4 * time.Second)}})
	s.upload(0, 0, 1, 1)
	s.wait(2)
	s.upload(1, 0, 1, 2)
	var uses []Use
	for range 20 {
		wasDue := s.DueSlots() == 1
		if uses = s.wait(1).([]Use); s.Slots() == 1 {
			if !wasDue {
				t.Fatal("the slot was not due when it was freed")
			}
			break
		}
	}
	if refusal := s.TestEveryChecksum(); refusal != nil || len(uses) != 1 || uses[0].Digest != flipUpload(0, 0, 1, 1).Digest {
		t.Errorf("the step has ended the uses %v: %v", uses, refusal)
	}
}

func TestAPayloadThatIsAddedAfterAnErasureLeavesTheRowsOfASaveAlone(t *testing.T) {
	s := newRotatingScript()
	e := s.Exchanges[0]
	w := e.window(e.keptUntilMs(&Receipt{}))
	w.spare = make([]Payload, 0, 4)
	e.addPayload(w, Payload{Site: 1})
	expiry := newRun(0)
	expiry.fill([]Payload{{Site: 2}})
	e.addRun(w, expiry, 1)
	e.addPayload(w, Payload{Site: 2})
	saving := s.TakeChanges().Windows
	e.releasePayloads(2)
	e.addPayload(w, Payload{Site: 3})
	if len(saving) != 3 || saving[2].Payloads[0].Site != 2 {
		t.Errorf("the save has %+v", saving)
	}
}

// The sites and the calibrations are several workers' shares, and each site's rows are archived and forgotten.
func TestReplicasAgreeHoweverTheyShareStepsOverManySites(t *testing.T) {
	defer func(was int) { fewestInParallel = was }(fewestInParallel)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	play := func(fewest int) (told []any) {
		const sites = 600
		fewestInParallel = fewest
		s := newFlipScript()
		for site := 3; site < sites; site++ {
			s.enrol(wire.RoleSite, fmt.Sprint("site-", site), wire.Clinic, "")
		}
		e, dropped := s.Exchanges[0], 0
		for second := range uint64(19) {
			for site := uint32(0); site < sites && second < 11; site++ {
				s.score(site, 3+second, e.Generation, 500+site)
				s.upload(site, 0, 3+second, e.Generation)
			}
			s.wait(1)
			c := s.TakeChanges()
			dropped += len(c.DroppedCalibrations)
			told = append(told, s.Hashes.State, c.Checksum, c.Sites, c.DroppedCalibrations, slices.Clone(e.referenceLoss.thresholds))
		}
		if refusal := s.TestEveryChecksum(); refusal != nil || dropped < 1500 || e.Sites[sites-1].Forgotten == 0 {
			t.Fatalf("%d calibrations were dropped, and %d rows of the last site: %v", dropped, e.Sites[sites-1].Forgotten, refusal)
		}
		return told
	}
	if !reflect.DeepEqual(play(0), play(math.MaxInt)) {
		t.Error("three processors give other hashes or rows than one")
	}
}
