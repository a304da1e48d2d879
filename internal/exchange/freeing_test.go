package exchange

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// unsavedArchive serves a state whose changes are never taken.
type unsavedArchive struct{ *State }

func (a unsavedArchive) Search(ex, shard uint32, searches []Search) error {
	return a.SearchRecent(ex, shard, searches)
}

const rotatingSites, rotatingShards = 90, 3

func newRotatingScript() *flipScript {
	s := &flipScript{State: New()}
	s.Apply(Command{Genesis: &Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.Level1}})
	s.adminOp(AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: rotatingShards, ItemsPerShard: 1, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(1)), ParticipationPercent: new(uint32(0)), ReceiptRetention: wire.Duration(4 * time.Second),
	}}})
	for site := range rotatingSites {
		s.enrol(wire.RoleSite, fmt.Sprint("site-", site), wire.Clinic, "")
	}
	return s
}

// One state frees its slots, and its twin does not.
func TestFreeingSlotsChangesOnlyAnswersPastTheHorizonAndOnlyToTooOld(t *testing.T) {
	defer func(was int) { FewestSlotsToFree = was }(FewestSlotsToFree)
	freeing, keeping, random := newRotatingScript(), newRotatingScript(), rand.New(rand.NewPCG(1, 2))
	var sent []Upload
	var versions []uint64
	tooOld, mostSlots := 0, 0
	// ask gives the answer, and when what it tells of ended, if it has.
	compare := func(what string, ask func(s *State) (answer any, endedAtS uint32, err error)) {
		t.Helper()
		got, _, err := ask(freeing.State)
		want, endedAtS, wantErr := ask(keeping.State)
		if wire.IsRefusal(err, wire.TooOld) && endedAtS != 0 && endedAtS+4 < keeping.clockS() {
			tooOld++
		} else if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(err, wantErr) {
			t.Fatalf("%s is %v (%v), want %v (%v)", what, got, err, want, wantErr)
		}
	}
	lastSeen := map[[2]uint64]uint32{} // by shard and version, a time by which the next had been made
	followed, followedAt := map[uint32]uint64{}, uint64(0)
	for second := range uint64(80) {
		generation := keeping.Exchanges[0].Generation
		for range []int{600, 3, 0, 3}[min(second%20, 1+second%3)] {
			u := flipUpload(random.Uint32N(rotatingSites), random.Uint32N(rotatingShards), 1+second, generation)
			o := keeping.upload(u.Site, u.Shard, u.Revision, generation)
			if other := freeing.upload(u.Site, u.Shard, u.Revision, generation); !reflect.DeepEqual(o, other) {
				t.Fatalf("a new upload gets %v, want %v", other, o)
			}
			sent, versions = append(sent, u), append(versions, o.Verdicts[0].Version)
		}
		FewestSlotsToFree = 0
		freeing.wait(1)
		FewestSlotsToFree = math.MaxInt
		keeping.wait(1)
		mostSlots = max(mostSlots, len(freeing.Exchanges[0].shards[0].seats))
		for shard := range uint64(rotatingShards) {
			for number := keeping.Exchanges[0].NewestNumber(uint32(shard)) - 1; number > 0 && lastSeen[[2]uint64{shard, number}] == 0; number-- {
				lastSeen[[2]uint64{shard, number}] = keeping.clockS()
			}
		}
		for range 30 {
			i := len(sent) - 1 - random.IntN(min(len(sent), 1000))
			u := sent[i]
			trail, _ := keeping.Exchanges[0].Trail(u.Shard, u.Site)
			row, _ := trail.AtRevision(unsavedArchive{keeping.State}, u.Revision)
			compare("a retry", func(s *State) (any, uint32, error) {
				v := s.Judge(&u)
				if v.InDoubt {
					v, _ = Resolve(unsavedArchive{s}, &u, v)
				}
				if v.Refusal != nil {
					return nil, row.EndedAtS, v.Refusal
				}
				return v, row.EndedAtS, nil
			})
			for _, find := range []func(*Trail, Archive) (*Row, error){
				func(t *Trail, a Archive) (*Row, error) { return t.AtRevision(a, u.Revision) },
				func(t *Trail, a Archive) (*Row, error) { return t.AtVersion(a, versions[i]) },
			} {
				compare("a receipt", func(s *State) (any, uint32, error) {
					trail, _ := s.Exchanges[0].Trail(u.Shard, u.Site)
					r, err := find(&trail, unsavedArchive{s})
					if r == nil {
						return nil, 0, err
					}
					return []any{r.Digest, r.Version, r.End, r.Status}, r.EndedAtS, err
				})
			}
			number := versions[i] + random.Uint64N(3)
			compare("a list", func(s *State) (any, uint32, error) {
				past, _ := s.Exchanges[0].Past(u.Shard)
				v, err := past.Version(unsavedArchive{s}, number)
				return v, lastSeen[[2]uint64{uint64(u.Shard), number}], err
			})
		}
		if second%17 == 0 {
			e := freeing.Exchanges[0]
			var v Version
			e.ListedSince(0, followedAt, &v)
			for i, site := range v.Sites {
				followed[site] = v.List[i].Version
			}
			for _, ended := range e.EndedSince(0, followedAt, nil) {
				delete(followed, ended.Place)
			}
			followedAt = v.Number
			want := map[uint32]uint64{}
			for r := range keeping.Exchanges[0].LiveRows(0) {
				want[r.Site] = r.Version
			}
			if !maps.Equal(followed, want) {
				t.Fatalf("the changes lead to the list %v, want %v", followed, want)
			}
		}
	}
	if refusal := freeing.TestEveryChecksum(); refusal != nil || tooOld == 0 || mostSlots <= pageSlots || 4*freeing.Slots() > keeping.Slots() {
		t.Errorf("%d slots of %d are left, and %d answers were too old: %v", freeing.Slots(), keeping.Slots(), tooOld, refusal)
	}
}

// A site with a fixed model keeps its revision, and declares the generation in which it predicts.
func TestAnUploadOfALaterGenerationIsNoRetryOfAFreedOne(t *testing.T) {
	defer func(was int) { FewestSlotsToFree = was }(FewestSlotsToFree)
	FewestSlotsToFree = 0
	for _, revision := range []uint64{5, 3} {
		s := newRotatingScript()
		e := s.Exchanges[0]
		first := flipUpload(0, 0, 5, e.Generation)
		s.upload(0, 0, 5, e.Generation)
		for i := range uint64(15) {
			s.upload(1, 0, i+1, e.Generation)
			s.wait(1)
		}
		if e.Sites[0].Freed.Slots != 1 {
			t.Fatal("the slot has not been freed")
		}
		for shard := range uint32(2) {
			if v := s.upload(0, shard, revision, e.Generation).Verdicts[0]; v.Refusal != nil || v.Retried {
				t.Errorf("revision %d on shard %d gets %+v", revision, shard, v)
			}
		}
		first.Digest[0] ^= 1 // its content is not that of the new upload
		if v := s.Judge(&first); v.Refusal == nil || !wire.IsRefusal(v.Refusal, wire.TooOld) {
			t.Errorf("after revision %d, a retry of the freed upload gets %+v", revision, v)
		}
		trail, _ := e.Trail(0, 0)
		if row, err := trail.AtRevision(unsavedArchive{s.State}, 5); row == nil && !wire.IsRefusal(err, wire.TooOld) {
			t.Errorf("after revision %d, the freed receipt is denied: %v", revision, err)
		}
	}
}
