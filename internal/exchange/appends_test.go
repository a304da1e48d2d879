package exchange

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// newGrowingScript has two classes, two shards of 100 items and some clinics.
func newGrowingScript(level wire.Level, sites, validationItems int) *flipScript {
	s := &flipScript{State: New()}
	s.Apply(Command{Genesis: &Genesis{AdminTokenHash: wire.HashToken("admin"), Level: level}})
	s.adminOp(AdminOp{Create: &wire.NewExchange{ValidationLabels: bytes.Repeat([]byte{0, 1}, validationItems), Settings: wire.Settings{
		Name: "x", Classes: []string{"0", "1"}, Shards: 2, ItemsPerShard: 100, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(4)), ParticipationPercent: new(uint32(0)), ReceiptRetention: wire.Duration(4 * time.Second),
	}}})
	for site := range sites {
		s.enrol(wire.RoleSite, fmt.Sprint("site-", site), wire.Clinic, "")
	}
	return s
}

func upToClasses(classes int) *wire.ExchangeChange {
	change := new(wire.ExchangeChange)
	for class := range classes {
		change.AddClasses = append(change.AddClasses, fmt.Sprint(class))
	}
	return change
}

func TestEachUploadAndRowIsChargedForTheClassesOfItsTime(t *testing.T) {
	const narrow, wide, narrowRow, wideRow = 4 + 2*101 + 160, 4 + 6*101 + 160, 84 + 3, 84 + 9
	s := newGrowingScript(wire.Level2, 2, 0)
	wantUsed := func(when string, want uint64) {
		t.Helper()
		if used, _ := s.Exchanges[0].UsedBytes(0); used != want {
			t.Fatalf("%s, the site is charged %d bytes, want %d", when, used, want)
		}
	}
	s.upload(0, 0, 1, 1)
	s.upload(0, 0, 2, 1)
	s.upload(0, 1, 2, 1)
	s.adminOp(AdminOp{Change: upToClasses(6)})
	wantUsed("after the append", 3*narrow+narrowRow)
	s.upload(0, 0, 3, 1)
	wantUsed("after one more upload", 3*narrow+narrowRow+wide+wideRow)
	s.wait(10)
	wantUsed("past the horizon", narrow+wide)
	for shard := range uint32(2) {
		s.upload(1, shard, 1, s.Exchanges[0].Generation)
	}
	s.wait(10)
	wantUsed("once its uploads have expired", 0)

	s = newGrowingScript(wire.Level1, 1, 0)
	s.upload(0, 0, 1, 1)
	s.adminOp(AdminOp{Change: upToClasses(6)})
	s.upload(0, 1, 1, 1)
	wantUsed("at level 1", 2*wide)
	s.Apply(Command{SetLevel: &SetLevel{Level: wire.Level2}})
	wantUsed("after the upgrade", narrow+wide)
}

func TestAnAppendKeepsTheValidationSetWithinItsLimit(t *testing.T) {
	e := newGrowingScript(wire.Level1, 0, maxValues/4).Exchanges[0]
	if within, beyond := e.CheckAppend(upToClasses(4)), e.CheckAppend(upToClasses(5)); within != nil || beyond == nil {
		t.Errorf("an append up to the limit gets %v, and one beyond it %v", within, beyond)
	}
}

func TestAppendedClassesKeepThePredictionsWithinTheirBound(t *testing.T) {
	const sites, items = 120, 1000
	values := make([]byte, 2*items)
	for i := range values {
		values[i] = byte(i)
	}
	s := newGrowingScript(wire.Level1, sites, items)
	for site := range uint32(sites) {
		for revision := uint64(1); revision <= 2; revision++ {
			s.Apply(Command{RecordScore: &RecordScore{
				ScoreRequest: ScoreRequest{By: Principal{Role: wire.RoleSite, ID: site}, ValidationSerial: 1, Revision: revision, Generation: 1},
				Scale:        []uint8{16, 16}, Offset: []int8{0, 0}, Losses: []uint32{500, 500},
				Predictions: &prediction.Predictions{Revision: revision, Positives: []byte{1, 1}, Values: values, AUROCs: []AUROC{7000, 8000}},
			}})
		}
	}
	if refusal := s.Exchanges[0].CheckAppend(upToClasses(500)); refusal == nil || refusal.Reason != wire.NeedsUpgrade {
		t.Errorf("at level 1, which would keep them whole, the append gets %v", refusal)
	}
	s.Apply(Command{SetLevel: &SetLevel{Level: wire.Level2}})
	for _, classes := range []int{500, 700} { // the second thins what the first has thinned
		s.adminOp(AdminOp{Change: upToClasses(classes)})
		total := 0
		for _, site := range s.Exchanges[0].Sites {
			for _, kept := range [][]byte{site.predictions.Values, site.predictions.Earlier[0].Values} {
				total += len(kept)
				if want := prediction.Thinned(values, 2, len(kept)/classes); !bytes.HasPrefix(kept, want) {
					t.Fatalf("%s keeps other items than a score with %d classes would", site.Name, classes)
				}
			}
		}
		if most := wholePredictionsBytes + sites*(thinnedPredictionsBytes+fewestEarlierItems*classes); total > most {
			t.Errorf("with %d classes the predictions take %d bytes, want at most %d", classes, total, most)
		}
	}
}

func TestValidationLabelsThatAnAppendOvertakesAreRefused(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		s := newGrowingScript(level, 0, 2)
		sent := wire.ValidationSet{Name: "next", Labels: bytes.Repeat([]byte{0, 1}, 300), Classes: 2}
		proposed := sent
		if refusal := s.Exchanges[0].StateClasses(&proposed); refusal != nil || level == wire.Level1 && proposed.Classes != 0 {
			t.Fatalf("at level %d the set is proposed with %d classes (%v)", level, proposed.Classes, refusal)
		}
		s.adminOp(AdminOp{Change: upToClasses(3)})
		if s.Exchanges[0].StateClasses(&sent) == nil {
			t.Errorf("at level %d, two classes of 300 items are proposed as three of 200", level)
		}
		if level == wire.Level2 && s.adminOp(AdminOp{Validation: &proposed}).Refusal == nil {
			t.Error("two classes of 300 items are taken as three of 200")
		}
	}
}

func TestARecordWithTooManyClassesIsRefused(t *testing.T) {
	s := newGrowingScript(wire.Level2, 1, 0)
	for _, classes := range []int{3, 5} {
		u := flipUpload(0, 0, 1, 1)
		u.Positives = bytes.Repeat([]byte{1}, classes)
		if v := s.Apply(Command{Record: &Record{Uploads: []Upload{u}}}).Verdicts[0]; v.Refusal == nil || !v.Refusal.SetsAside() {
			t.Errorf("%d classes of 2 get %+v", classes, v)
		}
	}
}

func TestWhatAFreedSlotHasReplacedOrSupersededNeverCountsAgain(t *testing.T) {
	defer func(was int) { FewestSlotsToFree = was }(FewestSlotsToFree)
	FewestSlotsToFree = 0
	s := newGrowingScript(wire.Level2, 2, 0)
	waitFor := func(generation uint32) {
		for s.Exchanges[0].Generation < generation {
			s.wait(1)
		}
	}
	waitFor(4)
	s.upload(1, 0, 1, 4)
	s.upload(0, 0, 1, 4)
	s.upload(0, 0, 3, 1) // the site has gone back to an earlier model
	waitFor(6)
	s.adminOp(AdminOp{Change: &wire.ExchangeChange{GenerationPeriod: wire.Duration(time.Hour)}})
	if v := s.upload(0, 0, 2, 6).Verdicts[0]; v.Refusal == nil || v.Refusal.Reason != wire.Superseded {
		t.Fatalf("revision 2 gets %+v", v)
	}
	s.wait(12)
	if s.Exchanges[0].Sites[0].Freed.Slots != 1 {
		t.Fatal("the slot has not been freed")
	}
	for _, next := range []struct {
		shard    uint32
		revision uint64
	}{{1, 2}, {0, 4}} {
		if v := s.upload(0, next.shard, next.revision, 6).Verdicts[0]; v.Refusal != nil {
			t.Errorf("the new upload %+v gets %v", next, v.Refusal)
		}
		for revision, generation := range map[uint64]uint32{1: 4, 2: 6, 3: 6} {
			if v := s.upload(0, 0, revision, generation).Verdicts[0]; v.Refusal == nil || v.Refusal.Reason != wire.TooOld {
				t.Errorf("after the upload %+v, revision %d gets %+v", next, revision, v)
			}
		}
	}
}

func TestAQuotaThatComesWithAnAppendHoldsEvenIfItIsThePresentOne(t *testing.T) {
	s := newGrowingScript(wire.Level2, 1, 0)
	quota := s.Exchanges[0].QuotaBytes(0)
	s.adminOp(AdminOp{Change: &wire.ExchangeChange{Shards: 4000, SiteQuotaBytes: quota}})
	if got := s.Exchanges[0].QuotaBytes(0); got != quota {
		t.Errorf("the quota is %d bytes, want %d", got, quota)
	}
}

func TestASmallAppendKeepsPredictionsThatNoDivisorSuits(t *testing.T) {
	if kept := prediction.ThinnedAgain(make([]byte, 10*409), 10, 10_000, 372); len(kept) != 10*409 {
		t.Errorf("%d of 409 items are kept", len(kept)/10)
	}
}
