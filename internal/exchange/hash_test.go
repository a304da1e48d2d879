package exchange

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/canonical"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// hashedState has been through most kinds of command. Every setting is given, since a later release may have other defaults.
func hashedState(sites, shards uint32) *State {
	s := enrolledState(sites, shards, []string{"a", "b"})
	for revision := uint64(1); revision <= 2; revision++ {
		record := new(Record)
		for i := range sites * shards {
			record.Uploads = append(record.Uploads, Upload{
				Site: i % sites, Shard: i / sites, Revision: revision, Generation: 1,
				Digest: wire.HashToken(fmt.Sprint(i, revision)), Positives: []byte{1, 2},
			})
		}
		s.Apply(Command{Record: record})
		s.Apply(Command{Tick: &Tick{FromMs: s.ClockMs, StepMs: 1000}})
	}
	return s
}

// enrolledState has one exchange, with its sites and a reader, and no upload.
func enrolledState(sites, shards uint32, classes []string) *State {
	s := New()
	s.Found(Genesis{AdminTokenHash: wire.HashToken("admin")})
	settings := wire.Settings{
		Name: "x", Classes: classes, Shards: shards, ItemsPerShard: 1, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(2)), HalfLife: new(uint32(4)), ParticipationPercent: new(uint32(0)), PositivesCap: 1024,
		ReceiptRetention: wire.Duration(time.Hour), PayloadRetention: wire.Duration(time.Minute), SiteQuotaBytes: 1 << 30,
	}
	enrol := &Enrol{Role: wire.RoleSite}
	for site := range sites {
		name := fmt.Sprint("site-", site)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name), Kind: wire.Clinic})
	}
	reader := &Enrol{Role: wire.RoleReader, List: []wire.Enrolment{{Name: "reader", TokenHash: wire.HashToken("reader")}}}
	for i, a := range []AdminOp{{Create: &wire.NewExchange{Settings: settings}}, {Enrol: enrol}, {Enrol: reader}} {
		a.By, _ = s.Principal(wire.HashToken("admin"))
		a.Exchange = "x"
		a.Nonce = uint64(i)
		s.Apply(Command{AdminOp: &a})
	}
	return s
}

// passOver makes checks until one whole pass over the state has been made, and returns how many that took.
func passOver(s *State) (checks int) {
	for s.Hashes.Next != (Cursor{}) {
		s.check()
	}
	for checks = 1; ; checks++ {
		s.check()
		if s.Hashes.Next == (Cursor{}) {
			return checks
		}
	}
}

// Nodes of different releases compare these numbers. If this test fails, a rolling upgrade would stop the nodes as
// diverged: do not update the numbers, but keep the old encoding. test/compat/README.md says how.
func TestTheStateHashIsTheSameInEveryRelease(t *testing.T) {
	small := hashedState(2, 3)
	large := hashedState(700, 3) // a portion ends in the middle of a shard
	checks := passOver(large)
	got := fmt.Sprintf("%016x %016x %016x %d", small.Hashes.State, small.Hashes.Archive[0].Sum, large.Hashes.State, checks)
	if want := "a10bee897b30085d 0880eeac2e26d6a6 6d416e24dcbb5818 4"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// eachChange alters, one at a time, every saved value within v, calls visit, and puts the value back.
func eachChange(path string, v reflect.Value, visit func(path string)) {
	if v.Kind() == reflect.Struct {
		for field, value := range v.Fields() {
			if field.IsExported() {
				eachChange(path+"."+field.Name, value, visit)
			}
		}
		return
	}
	before := reflect.New(v.Type()).Elem()
	before.Set(v)
	defer v.Set(before)
	switch {
	case v.CanUint():
		v.SetUint(v.Uint() ^ 1)
	case v.CanInt():
		v.SetInt(v.Int() ^ 1)
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "x")
	case v.Kind() == reflect.Array:
		eachChange(path, v.Index(v.Len()-1), visit)
		return
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		if !before.IsNil() {
			v.SetZero()
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
		visit(path)
		eachChange(path+"[]", v.Index(v.Len()-1), func(path string) { visit(path) })
		return
	default:
		panic(fmt.Sprintf("%s is a %v, which this test cannot change", path, v.Type()))
	}
	visit(path)
}

// wantAllDifferent fails unless each change to a row gives a hash that the row has not had before.
func wantAllDifferent[T any, H comparable](t *testing.T, row *T, hash func() H) {
	seen := map[H]bool{hash(): true}
	eachChange(reflect.TypeFor[T]().Name(), reflect.ValueOf(row).Elem(), func(path string) {
		if h := hash(); seen[h] {
			t.Errorf("a change to %s does not change the hash", path)
		} else {
			seen[h] = true
		}
	})
}

func TestTheHashOfARowCoversEveryField(t *testing.T) {
	row := new(Row)
	wantAllDifferent(t, row, row.Hash)
}

func TestTheStateHashCoversEverySavedField(t *testing.T) {
	s := hashedState(2, 3)
	e := s.Exchanges[0]
	hash := func() uint64 {
		before := s.Hashes
		defer func() { s.Hashes = before }()
		s.check()
		return s.Hashes.State
	}
	wantAllDifferent(t, &e.Progress, hash)
	wantAllDifferent(t, &e.Sites[1].Profile, hash)
	e.Sites[1].predictions = &prediction.Predictions{Revision: 1}
	wantAllDifferent(t, e.Sites[1].predictions, hash)
	e.Trend.Points = []Figures{{Generation: 1}}
	wantAllDifferent(t, &e.Trend, hash)
	wantAllDifferent(t, &e.Readers[0], hash)
	wantAllDifferent(t, e.shards[2].receipt(1), hash)
	latest := e.windows[len(e.windows)-1].runs[0].payloads
	wantAllDifferent(t, &latest[len(latest)-1], hash)
	e.setValidation(&wire.ValidationSet{Name: "set", Labels: []byte{0, 1}}, false, nil)
	wantAllDifferent(t, e.Validation, hash)
	e.audit = &AuditSet{Items: []uint64{1}}
	wantAllDifferent(t, e.audit, hash)
	calibration := e.findCalibration(e.internCalibration(1, []uint8{2, 3}, []int8{4, 5}))
	wantAllDifferent(t, calibration.row.Calibration, hash)
	wantAllDifferent(t, &calibration.row, hash)
	// A change to these two could lead a check out of bounds, so only their encodings are looked at.
	wantAllDifferent(t, &e.Config, func() string { return string(canonical.Append(nil, &e.Config)) })
	wantAllDifferent(t, &s.Meta, func() string { return string(canonical.Append(nil, &s.Meta)) })
}

func TestOnePassFindsAnyChangedSlot(t *testing.T) {
	const sites, shards = 700, 3
	intact := hashedState(sites, shards)
	passOver(intact)
	for _, slot := range []int{0, sites - 1, sites, 3 * sites / 2, sites*shards - 1} {
		s := hashedState(sites, shards)
		s.Exchanges[0].shards[slot/sites].weights(slot%sites, 4)[3]++
		passOver(s)
		if s.Hashes.Checks != intact.Hashes.Checks || s.Hashes.State == intact.Hashes.State {
			t.Errorf("a change to slot %d goes unnoticed", slot)
		}
	}
}

// A new field of a row is hashed without being listed, but a new kind of row is not.
func TestEveryKindOfRowIsHashed(t *testing.T) {
	hashed := []string{
		"Meta", "Configs", "Progress", "Sites", "Readers", "Slots", "Archived", "Forgotten", "Windows", "Closed", "Predictions", "Samples", "Trends",
		"Validations", "Audits", "Calibrations", "DroppedCalibrations",
		"Freed", "Deleted",
		"EndedTokens",            // by their sum in Meta
		"Expired", "ReadExpired", // these give slots
	}
	// The audit log's wording may change with the release, so only Meta's count of its lines is hashed. Uses are not saved.
	// Meta has the digest of what Pieces make up, and they are checked against it before they take any effect. Checksum is no row.
	leftOut := []string{"AuditEntries", "Uses", "Pieces", "Checksum"}
	for field := range reflect.TypeFor[Changes]().Fields() {
		if field.IsExported() && !slices.Contains(hashed, field.Name) && !slices.Contains(leftOut, field.Name) {
			t.Errorf("Changes.%s is new: hash its rows in check, only where there are any, and then list it here", field.Name)
		}
	}
}

// BenchmarkRowHash times all that hashing adds to the rules for one upload, which is paid only if it replaces another.
func BenchmarkRowHash(b *testing.B) {
	var hashes Hashes
	row := Row{Weights: make([]byte, 2*14)}
	for b.Loop() {
		row.Revision++
		hashes.archived(0, 0, row.Hash())
	}
}
