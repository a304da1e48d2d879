package exchange

import (
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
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
		told = append(told, s.Hashes.State, c.Checksum, c.Windows, c.Expired, s.TakeUses())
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
	if knownbug.Expect(t, "L-55", "slots were rewritten before every shard had given a receipt") {
		return
	}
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
		return s.TakeChanges().ExpiredSlots()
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
