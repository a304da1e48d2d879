package quality

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
)

// auditedNetwork has 100 shards with four audit items each, and three sound hospitals.
func auditedNetwork(t *testing.T) *network {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 100, Items: 20, ValidationItems: 2000, Spread: 2})
	n.publishHonest(3, 0)
	n.administer(exchange.AdminOp{Audit: n.Audit(4)})
	return n
}

// crude is sure of the opposite of a model in the first class.
func (n *network) crude(m qualitytest.Model) qualitytest.Model {
	lie := qualitytest.Mapped(m, func(logit float64) float64 { return -100 * (logit + 3) })
	return qualitytest.OnShards(m, n.InFirstClass(lie, m))
}

// wantMuted lets the Inspector work, and then fails unless exactly these are muted, each as site/class.
func (n *network) wantMuted(want ...string) {
	n.Helper()
	n.wait(2 * time.Second)
	var got []string
	for _, site := range wording.Quality(n.exchange()).Sites {
		for _, m := range site.Mutes {
			got = append(got, site.Name+"/"+m.Class)
		}
	}
	if !slices.Equal(got, want) {
		n.Fatalf("%v are muted, want %v", got, want)
	}
}

func TestTheAuditMutesALiarInItsClassAlone(t *testing.T) {
	for name, lie := range map[string]func(*network, qualitytest.Model) qualitytest.Model{
		"crude": (*network).crude,
		"shuffled": func(n *network, m qualitytest.Model) qualitytest.Model {
			return qualitytest.OnShards(m, n.InFirstClass(n.Shuffled(m), m))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := auditedNetwork(t)
			n.wantMuted()
			n.publish("c0", lie(n, n.Honest(9, 0.5)))
			n.wantMuted("c0/class0")
			for shard := range uint32(n.Shards) {
				var v exchange.Version
				n.exchange().Newest(shard, &v)
				if p := v.List[3].Positives; p[0] != 0 || p[1] == 0 {
					t.Fatalf("shard %d lists the liar with %v", shard, p)
				}
			}
		})
	}
}

func TestASiteThatTurnsCrudeIsMutedWithinFiveUploads(t *testing.T) {
	n := auditedNetwork(t)
	n.wantMuted()
	n.revisions["h0"]++
	n.upload("h0", n.crude(n.Honest(0, 0.5)), 0, 5)
	n.wantMuted("h0/class0")
}

func TestAMendedSiteCountsAgainAndIsNotHeldToItsOldUploads(t *testing.T) {
	n := auditedNetwork(t)
	sound := n.Honest(9, 0.5)
	n.publish("c0", n.crude(sound))
	n.wantMuted("c0/class0")
	n.nextGeneration()
	n.wantMuted("c0/class0")
	n.nextGeneration()
	n.wantMuted()
	n.score("c0", sound)
	n.upload("c0", sound, 0, 50)
	n.wantMuted()
	n.inspector = NewInspector(n)
	n.wantMuted()
}

func TestANewLeaderFindsTheLiarOnceItsUploadsCanBeRead(t *testing.T) {
	n := auditedNetwork(t)
	n.publish("c0", n.crude(n.Honest(9, 0.5)))
	n.inspector = NewInspector(n)
	n.unreachable = true
	n.wantMuted()
	n.unreachable = false
	n.wantMuted("c0/class0")
	n.administer(exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}})
	n.wantMuted()
}

func TestTheAuditReadsEachUploadOnceAndKeepsToItsBudget(t *testing.T) {
	n := auditedNetwork(t)
	a := auditOf(n.exchange(), nil)
	for range 400 {
		before := n.reads.Load()
		a.round(t.Context(), n, n.exchange(), new(2), sched.Unlimited, nil) // less than one shard has
		if read := n.reads.Load() - before; read > 2 {
			t.Fatalf("a round has read %d uploads", read)
		}
	}
	if n.reads.Load() != 300 || a.sites[0].counted != 100 || a.sites[0].balances[0] <= 0 {
		t.Errorf("%d of 300 uploads were read, and the first site has %+v", n.reads.Load(), a.sites[0])
	}
	n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "h0", Amendment: wire.Amendment{Withdraw: new(true)}}})
	a.round(t.Context(), n, n.exchange(), new(roundBudget), sched.Unlimited, nil)
	if site := a.sites[0]; site.counted != 0 || site.balances[0] != 0 {
		t.Errorf("a site with no live upload has %+v", site)
	}
}

func TestManyMutesAreSpreadOverReports(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: mutedShardsPerReport / 2, Items: 4, ValidationItems: 2000, Spread: 2})
	n.administer(exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{0}, Labels: []byte{0, 0, 0}}})
	n.revisions["c0"]++
	n.upload("c0", func(int) []byte { return slices.Concat([]byte{100, 0, 0, 0}, slices.Repeat([]byte{120}, 8)) }, 0, 1)
	n.wait(RoundEvery)
	if mutes := wording.SiteStatus(n.exchange(), 0).Mutes; len(mutes) != 2 || mutes[0].Class != "class1" {
		t.Errorf("the first report has muted %v", mutes)
	}
	n.wantMuted("c0/class0", "c0/class1", "c0/class2")
}

func TestWhatAllSitesLoseAlikeMutesNoneOfThem(t *testing.T) {
	task := func() *qualitytest.Task {
		return &qualitytest.Task{Classes: 3, Shards: 100, Items: 20, ValidationItems: 2000, Spread: 2}
	}
	t.Run("labels of a class that no model knows as well as its score claims", func(t *testing.T) {
		n := newNetwork(t, task())
		for i := range uint64(5) {
			sound := n.Honest(i, 0.5)
			n.publish(fmt.Sprint("h", i), qualitytest.OnShards(sound, n.InFirstClass(n.Shuffled(sound), sound)))
		}
		n.load(n.Audit(4))
		n.wantMuted()
	})
	t.Run("shifted models that have no score yet", func(t *testing.T) {
		n := newNetwork(t, task())
		for i := range uint64(5) {
			n.inherit(fmt.Sprint("h", i), qualitytest.Shifted(n.Honest(i, 0.6), 3))
		}
		n.administer(exchange.AdminOp{Audit: n.Audit(4)})
		n.wantMuted()
	})
}

// Half of the known cases are still marked, which is far beyond luck, so the table is taken.
func TestATableOfWhichHalfIsARowOffMutesNoSoundSite(t *testing.T) {
	if knownbug.Expect(t, "L-13", "some sound sites are muted") {
		return
	}
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 100, Items: 20, ValidationItems: 2000, Spread: 2})
	n.publishHonest(5, 3)
	labels := n.Audit(4)
	for class := range slices.Chunk(labels.Labels, len(labels.Items)) {
		copy(class[:len(class)/2], class[1:])
	}
	n.administer(exchange.AdminOp{Audit: labels})
	n.wait(promised)
	var muted []uint32
	for _, class := range wording.Quality(n.exchange()).Classes {
		muted = append(muted, class.MutedSites)
	}
	if most := slices.Max(muted); most > 4 {
		t.Errorf("of eight sound sites, the classes have %v muted; the ceiling is half", muted)
	} else if most > 0 {
		t.Errorf("some sound sites are muted: %v of eight in each class", muted)
	}
}

func TestTheAuditGoesOnOnceItHasLabelsOfAnAppendedClass(t *testing.T) {
	n := auditedNetwork(t)
	n.publish("c0", n.crude(n.Honest(9, 0.5)))
	n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{"new"}}})
	labels := n.Audit(4)
	labels.Labels = append(labels.Labels, make([]byte, len(labels.Items))...)
	n.administer(exchange.AdminOp{Audit: labels})
	n.wantMuted("c0/class0")
}
