package exchange_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// mutable is an exchange of three hospitals and the classes a and b, at level 0. A generation lasts a second.
type mutable struct{ *harness }

func newMutable(t *testing.T) mutable {
	m := mutable{newHarness(t)}
	m.must(exchange.AdminOp{Create: &wire.NewExchange{ValidationLabels: bytes.Repeat([]byte{0, 1}, 200), Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: 3, ItemsPerShard: 200, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(2)), ParticipationPercent: new(uint32(0)),
	}}})
	for site := range 3 {
		name := fmt.Sprint("site-", site)
		m.must(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: name, Kind: wire.Hospital, TokenHash: wire.HashToken(name)}}}})
	}
	m.step(1000)
	return m
}

func (m mutable) e() *exchange.Exchange { return m.state.Exchanges[0] }

func (m mutable) try(a exchange.AdminOp) *wire.Refusal { return m.apply(m.adminOp("x", a)).Refusal }

func (m mutable) must(a exchange.AdminOp) {
	m.t.Helper()
	if refusal := m.try(a); refusal != nil {
		m.t.Fatal(refusal)
	}
}

func (m mutable) finalize() {
	m.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
}

func muting(site int, class string, undo bool) exchange.AdminOp {
	change := wire.Amendment{Mute: &wire.MuteChange{Class: class, Undo: undo}}
	return exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint("site-", site), Amendment: change}}
}

// auditing labels the first items, of which every other is positive in both classes.
func auditing(items int) exchange.AdminOp {
	change := &wire.AuditChange{Labels: bytes.Repeat([]byte{0, 1}, items)}
	for item := range items {
		change.Items = append(change.Items, uint64(item))
	}
	return exchange.AdminOp{Audit: change}
}

// upload gives the site's line in the version that it has made.
func (m mutable) upload(site, shard uint32) wire.Listed {
	m.nonce++
	v, _ := m.submit(m.state.ClockMs, exchange.Upload{
		Site: site, Shard: shard, Revision: m.nonce, Generation: m.e().Generation, Digest: digestOf(m.nonce), Positives: []byte{3, 4},
	})
	made, _ := m.version(m.e(), shard, 0)
	return made.List[slices.IndexFunc(made.List, func(l wire.Listed) bool { return l.Version == v.Version })]
}

func (m mutable) fail(site uint32, class uint16) *wire.Refusal {
	report := &exchange.RecordQuality{After: m.e().QualityRecords, Failing: []exchange.SiteClass{{Site: site, Class: class}}}
	return m.apply(exchange.Command{RecordQuality: report}).Refusal
}

func TestEveryVersionIsRebuiltAsItWasPublished(t *testing.T) {
	for seed := range uint64(8) {
		m, random := newMutable(t), rand.New(rand.NewPCG(seed, 0))
		published := map[[2]uint64]*exchange.Version{}
		rules := map[wire.Rule]bool{}
		for step := range 300 {
			site := random.IntN(3)
			switch n := random.IntN(20); {
			case step == 40:
				m.finalize()
			case n < 9 || step < 40:
				m.upload(uint32(site), uint32(random.IntN(1+random.IntN(3))))
			case n < 11:
				m.step(1000)
			case n < 15:
				m.must(muting(site, []string{"a", "b"}[random.IntN(2)], random.IntN(3) > 0))
			case n < 16:
				m.fail(uint32(site), uint16(random.IntN(2)))
			case n < 17:
				m.must(auditing(300))
			case n < 18:
				m.must(exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}})
			default:
				m.restart()
			}
			for shard := range uint32(3) {
				if v, refusal := m.version(m.e(), shard, 0); refusal == nil {
					key := [2]uint64{uint64(shard), v.Number}
					if was := published[key]; was != nil && describe(was) != describe(v) {
						t.Fatalf("seed %d: the newest version was %s, and is %s", seed, describe(was), describe(v))
					}
					published[key], rules[v.Rule] = v, true
				}
			}
		}
		for key, was := range published {
			v, refusal := m.version(m.e(), was.Shard, was.Number)
			if refusal != nil || describe(v) != describe(was) {
				t.Fatalf("seed %d: %s was published, and is rebuilt as %+v, %v", seed, describe(was), v, refusal)
			}
			past, _ := m.e().Past(was.Shard)
			if before, err := past.Before(m, was.Number); err != nil || before != key[1]-1 {
				t.Fatalf("seed %d: version %d follows %d, %v", seed, was.Number, before, err)
			}
		}
		if len(rules) != 3 {
			t.Errorf("seed %d has only the rules %v", seed, rules)
		}
	}
}

func describe(v *exchange.Version) string {
	return fmt.Sprint("version ", v.Number, " of generation ", v.Generation, " and rule ", v.Rule, v.List, v.ChangedIn)
}

func TestLevel0RefusesMutesAndAudits(t *testing.T) {
	m := newMutable(t)
	for _, a := range []exchange.AdminOp{muting(0, "a", false), auditing(2)} {
		if refusal := m.state.CheckLevel(&a); refusal == nil || refusal.Reason != wire.NeedsUpgrade {
			t.Errorf("got %v", refusal)
		}
	}
}

func TestAMuteLeavesAStaleShardItsOtherClasses(t *testing.T) {
	m := newMutable(t)
	m.finalize()
	m.upload(0, 0)
	m.upload(1, 0)
	for range 5 {
		m.step(1000)
	}
	m.must(muting(0, "b", false))
	v, _ := m.version(m.e(), 0, 0)
	if v.Number != 3 || v.Generation != 1 || len(v.List) != 2 || !bytes.Equal(v.List[0].Positives, []byte{3, 0}) {
		t.Errorf("got %s", describe(v))
	}
	if marks := m.e().Describe().WithdrawalMarks; len(marks) != 2 || marks[0] != 0 || marks[1] == 0 {
		t.Errorf("the marks are %v, so sites would keep what they have learnt of b from the muted site", marks)
	}
}

func TestTheAuditsMutesGrowFourfoldAndTheSiteIsTold(t *testing.T) {
	m := newMutable(t)
	m.finalize()
	for _, whole := range []uint32{1, 4, 16} {
		m.upload(0, 0)
		until := m.e().Generation + 1 + whole
		m.fail(0, 1)
		m.fail(0, 1)
		siteStatus := wording.SiteStatus(m.e(), 0)
		if diff := cmp.Diff([]wire.Mute{{Class: "b", By: wire.MutedByAudit, UntilGeneration: until}}, siteStatus.Mutes); diff != "" {
			t.Fatal(diff)
		}
		if len(siteStatus.Warnings) != 1 || !strings.Contains(siteStatus.Weights[1].Why, "muted") || siteStatus.Weights[1].Positives != 0 {
			t.Errorf("the site is told %+v", siteStatus)
		}
		for ; m.e().Generation < until; m.step(1000) {
			if line := m.upload(0, 0); !bytes.Equal(line.Positives, []byte{3, 0}) {
				t.Fatalf("generation %d lists %v", m.e().Generation, line)
			}
		}
		if line := m.upload(0, 0); line.Positives[1] != 4 || wording.SiteStatus(m.e(), 0).Mutes != nil {
			t.Fatalf("after the mute the site is listed as %v", line)
		}
	}
	m.fail(0, 1)
	late := &exchange.RecordQuality{After: m.e().QualityRecords, Failing: []exchange.SiteClass{{Class: 1}}}
	m.must(muting(0, "b", true))
	m.apply(exchange.Command{RecordQuality: late})
	if line := m.upload(0, 0); line.Positives[1] != 4 || m.e().Describe().WithdrawalMarks != nil {
		t.Errorf("after an operator has ended the mute, the site is listed as %v", line)
	}
}

func TestAuditLabelsComeInPartsAndWrongOnesAreRefused(t *testing.T) {
	m := newMutable(t)
	m.finalize()
	for class := range 2 {
		if m.e().Rule() != wire.RuleUnaudited {
			t.Fatalf("with %d of 2 classes labelled, the rule is %d", class, m.e().Rule())
		}
		part := auditing(300)
		for i := range part.Audit.Items { // on all three shards
			part.Audit.Items[i] *= 2
		}
		copy(part.Audit.Labels[300*(1-class):], bytes.Repeat([]byte{wire.NotLabelled}, 300))
		m.must(part)
		m.restart()
		if c := wording.Quality(m.e()).Classes[class]; !c.Protected || c.AuditItems != 300 || c.AuditPositives != 150 {
			t.Errorf("got %+v", c)
		}
	}
	onlyOnes := auditing(600)
	onlyOnes.Audit.Labels = bytes.Repeat([]byte{1}, 1200)
	for _, wrong := range []*wire.AuditChange{
		onlyOnes.Audit, {}, {Items: []uint64{600}, Labels: []byte{0, 0}}, {Items: []uint64{2, 2}, Labels: make([]byte, 4)},
		{Items: []uint64{1}, Labels: []byte{0}}, {Items: []uint64{1}, Labels: []byte{0, 2}}, {Items: []uint64{1}, Labels: []byte{0, 0}, Clear: true},
	} {
		if refusal := m.try(exchange.AdminOp{Audit: wrong}); refusal == nil || m.e().Rule() != wire.RuleAudited {
			t.Errorf("%.60v gave %v", fmt.Sprint(wrong), refusal)
		}
	}
	m.must(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "rare", Labels: append(make([]byte, 399), 1)}})
	if m.e().Rule() != wire.RuleUnaudited || m.e().AuditScales()[0].Usable {
		t.Error("the audit goes on beside a validation set of another prevalence")
	}
}

func TestABlindHospitalIsOutclassedFromLevel1(t *testing.T) {
	m := newMutable(t)
	for site, loss := range []uint32{900, 921, 920} {
		by, _ := m.state.Principal(wire.HashToken(fmt.Sprint("site-", site)))
		m.apply(exchange.Command{RecordScore: &exchange.RecordScore{
			ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: 1, Revision: 1, Generation: 1},
			Scale:        []uint8{8, 8}, Offset: []int8{0, 0}, Losses: []uint32{loss, loss}, Blind: []uint16{1},
		}})
	}
	if line := m.upload(1, 0); !bytes.Equal(line.Quality, []byte{32, 32}) {
		t.Errorf("level 0 gives %v", line)
	}
	m.finalize()
	if outclassed, near := m.upload(1, 0), m.upload(2, 0); !bytes.Equal(outclassed.Quality, []byte{32, 0}) || outclassed.Positives[1] != 4 || near.Quality[1] != 32 {
		t.Errorf("level 1 gives %v and %v", outclassed, near)
	}
}
