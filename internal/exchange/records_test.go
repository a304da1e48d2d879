package exchange

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// leftOut has the saved fields that a list of revocations does not carry, under the reason why a restore can do without each.
var leftOut = map[string][]string{
	"it is secret": {"Progress.Key"},
	"it says how one cluster has filed or numbered its rows": {
		"Config.ID", "Config.Buckets", "Config.FirstPayloadRetention", "Config.ClosedBeforeMs", "Config.VersionFloor",
		"Progress.FirstBucket", "Progress.NextToFree", "Progress.LastCalibration", "Progress.QualityRecords",
		"Profile.Forgotten", "Profile.EarlierRows", "Profile.ArchiveTotals", "Profile.ErasedWindowsBeforeMs", "Profile.Freed", "Profile.LostReceipts",
		"Meta.UntrimmedBelow", "Meta.Hashes", "Meta.VoidLevel",
	},
	"it belongs to one incarnation": {
		"Meta.ClockMs", "Meta.IncarnationRaisedBy", "Meta.IncarnationIsProvisional", "Meta.BackedUpUnixMs", "Meta.ClockMarks", "Meta.Losses",
		"Meta.Closed", "Meta.BackupNotedMs", "Meta.PendingList", "Meta.PendingAccess", "Meta.PendingChanges",
		"Progress.StartedMs", "Progress.CrowdedIn", "Progress.CrowdedFor", "Progress.GivenBack", "Profile.ScoresTakenBack",
		"Progress.Unsettled", "Progress.LapsedBelow", "Progress.FirstVersions", "Progress.KeptShards", "Profile.Heard",
	},
	"it only orders the commands that are under way": {
		"Meta.RecentAdminOps", "Meta.Requests", "Meta.Decided", "Meta.Reservations", "Meta.Stagings", "Profile.Serial", "Profile.Declined", "Profile.Plans",
	},
	"a restore ends it": {"Meta.Admin", "Meta.LogBackup", "Profile.Invitation"},
	"the sites bring it back": {
		"Profile.Scores", "Profile.FormerLosses", "Profile.LastScoredIn", "Profile.ScoredCount", "Profile.Plan", "Profile.Models", "Profile.ClaimedGeneration", "Profile.Triage", "Profile.Alone",
	},
	"it is worked out again": {"Progress.Protected", "Progress.DoubtedAudit", "Profile.Findings"},
	"it is carried in another form, which TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster tries": {
		"Meta.EndedTokens", "Meta.EndedTokensSum", "Config.DeletedShards", "Profile.Place",
	},
}

// alter gives v another value, in all its parts.
func alter(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanUint():
		v.SetUint(v.Uint() + 1)
	case v.CanInt():
		v.SetInt(v.Int() + 1)
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case kind == reflect.String:
		v.SetString(v.String() + "x")
	case kind == reflect.Array:
		alter(v.Index(0))
	case kind == reflect.Slice:
		v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
	case kind == reflect.Pointer && v.IsNil():
		v.Set(reflect.New(v.Type().Elem()))
	case kind == reflect.Pointer:
		v.SetZero()
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			alter(field)
		}
	}
}

func TestAListOfRevocationsCarriesEveryFieldThatIsNotNamedAsLeftOut(t *testing.T) {
	s := newFlipScript().State
	s.Apply(Command{SetLevel: &SetLevel{Level: wire.Level2}})
	e := s.Exchanges[0]
	// There must be room for a higher ID, and for one more shard.
	s.Exchanges = append(s.Exchanges, e)
	e.shards = append(e.shards, shard{})
	listed := func() []byte {
		var list wire.Revocations
		_ = ListRevocations(&list, func(read func(*State) error) error { return read(s) })
		return encodeRecord(list)
	}
	unused := map[string]bool{}
	for _, names := range leftOut {
		for _, name := range names {
			unused[name] = true
		}
	}
	whole := listed()
	var visit func(record string, v reflect.Value)
	visit = func(record string, v reflect.Value) {
		for field, value := range v.Fields() {
			name := record + "." + field.Name
			if field.Anonymous && !unused[name] {
				visit(record, value)
				continue
			}
			before := reflect.ValueOf(value.Interface())
			alter(value)
			if isCarried := !bytes.Equal(listed(), whole); isCarried == unused[name] {
				t.Errorf("%s: carried %t, and named as left out %[2]t. Carry it in records.go and merge it, or name it here", name, isCarried)
			}
			value.Set(before)
			delete(unused, name)
		}
	}
	for _, record := range []any{&s.Meta, &e.Config, &e.Progress, &e.Sites[0].Profile} {
		v := reflect.ValueOf(record).Elem()
		visit(v.Type().Name(), v)
	}
	if len(unused) > 0 {
		t.Errorf("there are no such fields as %v", unused)
	}
}
