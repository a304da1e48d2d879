package quality

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/node/census"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// After each random command, the Inspector and every other reader run, and a snapshot must give all of them the same answers.
// Half of the seeds begin at level 1, and finalize the upgrade on the way.
func TestEveryReaderAndSnapshotFollowsRandomChanges(t *testing.T) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			task := &qualitytest.Task{Classes: 2, Shards: 4, Items: 80, ValidationItems: 200, Spread: 2, Seed: seed}
			n := &changingNetwork{newNetworkAt(t, task, wire.Level1+wire.Level(seed%2)), rand.New(rand.NewPCG(seed, 0))}
			saved, restored := n.openStore(), n.openStore()
			for step := range 100 {
				n.change(step)
				n.now = n.now.Add(openInterval)
				n.wait(RoundEvery)

				n.require(saved.Save(n.state.TakeChanges(), state.Position{Index: uint64(step + 1)}))
				_, snapshot, err := saved.Snapshot()
				n.require(err)
				reloaded, _, err := restored.Restore(snapshot)
				n.require(err)
				n.require(snapshot.Close())
				want := n.readAll(n.state, saved)
				for i, got := range n.readAll(reloaded, restored) {
					if !reflect.DeepEqual(got, want[i]) {
						t.Fatalf("after step %d a snapshot gives %+v for %+v", step, got, want[i])
					}
				}
			}
		})
	}
}

type changingNetwork struct {
	*network
	random *rand.Rand
}

func (n *changingNetwork) require(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *changingNetwork) openStore() *state.Store {
	store, err := state.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	n.require(err)
	n.Cleanup(func() { n.require(store.Close()) })
	return store
}

func (n *changingNetwork) change(step int) {
	name := fmt.Sprint([]string{"h0-", "h1-", "h2-", "c0-", "c1-"}[n.random.IntN(5)], n.exchange().ID) // it is the token too
	site, e := n.site(name), n.exchange()
	amend := func(a wire.Amendment) {
		n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: a}})
	}
	switch draw := n.random.IntN(100); {
	case draw < 45:
		if e.Sites[site.ID].Withdrawn {
			amend(wire.Amendment{Withdraw: new(false)})
		}
		n.sendModel(name, uint64(step))
	case draw < 60:
		n.apply(exchange.Command{Tick: &exchange.Tick{FromMs: n.state.ClockMs, StepMs: 1000}})
	case draw < 66:
		n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{fmt.Sprint("class", n.Classes)}}})
		n.Classes++
	case draw < 70:
		n.Shards++
		n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{Shards: uint32(n.Shards)}})
	case draw < 78:
		n.administer(exchange.AdminOp{Audit: n.Audit(1 + n.random.IntN(n.Items))})
	case draw < 80:
		n.administer(exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}})
	case draw < 86:
		amend(wire.Amendment{Mute: &wire.MuteChange{Class: e.Classes[n.random.IntN(n.Classes)], Undo: n.random.IntN(2) == 0}})
	case draw < 89:
		amend(wire.Amendment{Withdraw: new(true), Erase: n.random.IntN(2) == 0})
	case draw < 92:
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: fmt.Sprint("set", step), Labels: n.Labels()}})
	case draw < 96:
		n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{
			StalenessBound: new(1 + n.random.Uint32N(4)), ReceiptRetention: wire.Duration(1+n.random.IntN(4)) * e.GenerationPeriod,
		}})
	case draw < 99:
		n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.NewestLevel}})
	default:
		n.administer(exchange.AdminOp{Delete: new(struct{})})
		n.Classes = 2
		n.create()
	}
}

// sendModel uploads some shards, from a model that may lie, may go unscored, and may have any of the exchange's earlier classes.
func (n *changingNetwork) sendModel(name string, id uint64) {
	defer func(classes int) { n.Classes = classes }(n.Classes)
	if counts := n.exchange().ClassCounts; len(counts) > 0 && n.random.IntN(3) == 0 {
		n.Classes = int(counts[n.random.IntN(len(counts))])
	}
	model := n.Honest(id, 0.6)
	if n.random.IntN(6) == 0 {
		model = n.crude(model)
	}
	if n.Classes == len(n.exchange().Classes) && n.random.IntN(4) > 0 {
		n.score(name, model)
	} else {
		n.revisions[name]++
	}
	first := n.random.IntN(n.Shards)
	n.upload(name, model, first, first+1+n.random.IntN(n.Shards-first))
}

// readAll gives all that the state tells anybody.
func (n *changingNetwork) readAll(s *exchange.State, archive exchange.Archive) []any {
	told := []any{s.Checksum(), s.CheckIntact()}
	for _, e := range s.Existing() {
		count, quality := census.New(e), wording.Quality(e)
		for !count.Continue(e) {
		}
		e.DescribeLearners(&quality)
		told = append(told, count.Result(), quality, e.Describe(), e.DescribeTriage(), e.AuditMutes(), e.WithdrawnSites(), e.Silence(e.Totals()), e.Totals().PayloadBytes, e.Totals().NearQuota)
		for id := range uint32(len(e.Sites)) {
			told = append(told, e.DescribeSite(id), wording.SiteStatus(e, id))
		}
		for shard := range e.Shards {
			var newest exchange.Version
			if e.Newest(shard, &newest) != nil {
				continue
			}
			told = append(told, newest.List, n.labelsOf(e, &newest))
			past, _ := e.Past(shard)
			if earlier, err := past.Version(archive, max(newest.Number-1, 1)); err == nil {
				told = append(told, earlier.List, n.labelsOf(e, earlier))
			} else if !wire.IsFinal(err) {
				n.Fatal(err)
			}
		}
	}
	return told
}

func (n *changingNetwork) labelsOf(e *exchange.Exchange, v *exchange.Version) []byte {
	if refusal := e.FindCalibrations(v); refusal != nil {
		n.Fatal(refusal)
	}
	var uploads []blend.Upload
	for i, l := range v.List {
		uploads = append(uploads, blend.Upload{
			Site: v.Sites[i], Version: l.Version, Digest: v.Digests[i], Generation: l.Generation,
			Pool: l.Pool, Group: l.Group, Calibration: v.Calibrations[i], Positives: l.Positives, Quality: l.Quality,
		})
	}
	labels, err := blend.Blend(e.ShapeWith(v.Classes), e.HalfLifeOf(v), v.Rule, uploads, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
		for i, digest := range digests {
			use(i, n.payloads[digest])
		}
		return nil
	})
	n.require(err)
	return labels.Exact
}
