package fsm

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// The erased upload is a twentieth of its file.
func TestAnErasedUploadLeavesTheDiskHoweverTheNodeLearnsOfIt(t *testing.T) {
	for what, ops := range map[string][]exchange.AdminOp{
		"an erasure":                  {withdrawAnn(true)},
		"an erasure after the window": {withdrawAnn(false), withdrawAnn(true)},
		"a deletion":                  {{Exchange: "x", Delete: &struct{}{}}},
	} {
		for _, level := range []wire.Level{wire.Level1, wire.Level2} {
			for _, from := range []string{"the log", "a state"} { // a start counts from a state, as after a snapshot
				t.Run(fmt.Sprintf("%s at level %d, from %s", what, level, from), func(t *testing.T) {
					t.Parallel()
					node := newErasureRig(t, level)
					applier := node
					if from == "a state" {
						applier = newErasureRig(t, level)
					}
					for _, a := range ops {
						applier.administer(t, a)
						applier.passAMinute()
					}
					if applier != node {
						_, rows, err := applier.Snapshot()
						must(0, err)
						defer rows.Close()
						node.index = must(node.Restore(rows)).Index
						node.passAMinute()
					}
					node.awaitErasure(t)
				})
			}
		}
	}
}

func TestAnErasureReachesPayloadsFromBeforeAnOverridePutTheClockBack(t *testing.T) {
	for _, order := range []string{"erase join", "join erase", "join restart erase"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			r := newErasureRig(t, wire.Level2)
			must(0, r.payloads.Put(r.items, uint64(24*time.Hour.Milliseconds())))
			r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 5}})
			r.restart()
			files := must(filepath.Glob(r.dir + "/*"))
			for step := range strings.FieldsSeq(order) {
				switch step {
				case "erase":
					r.administer(t, withdrawAnn(true))
				case "join":
					r.NoteCaughtUp()
				case "restart":
					for deadline := time.Now().Add(time.Minute); slices.ContainsFunc(files, r.holdsErasedUpload); time.Sleep(10 * time.Millisecond) {
						if time.Now().After(deadline) {
							t.Fatal("the files were not written again")
						}
					}
					r.restart()
				}
				r.passAMinute()
			}
			r.awaitErasure(t)
		})
	}
}

func TestAnErasureReachesANodeThatJoinsOnceTheClockHasPassedItsStampsAgain(t *testing.T) {
	t.Parallel()
	r := newErasureRig(t, wire.Level2)
	r.dir = t.TempDir() // without the copies that have the stamp 0
	r.restart()
	must(0, r.payloads.Put(r.items, 40_000))
	r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 5}})
	r.administer(t, withdrawAnn(true))
	r.passAMinute()
	r.restart()
	r.NoteCaughtUp()
	r.passAMinute()
	r.awaitErasure(t)
}

func TestAnErasureReachesShardsThatWereHandedOver(t *testing.T) {
	r := newErasureRig(t, wire.Level2)
	r.administer(t, exchange.AdminOp{Exchange: "x", Change: &wire.ExchangeChange{PayloadRetention: wire.Duration(time.Hour)}})
	var founders []ledger.Member
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		founders = append(founders, ledger.Member{Name: name, Peer: name, Zone: []string{"x", "y", "z"}[i%3]})
	}
	r.members = must(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: "a"}}.Apply(roster.Found(founders)))
	for range 2 {
		r.members = r.members.Move(func(ledger.Member) bool { return true })
	}
	r.passAMinute()
	r.administer(t, withdrawAnn(true))
	r.passAMinute()
	r.items = r.items[:1]
	r.awaitErasure(t)
}

// erasureRig has one upload in exchange x, and 19 in exchange y.
type erasureRig struct {
	*rig
	dir   string
	items []payload.Item
}

func newErasureRig(t *testing.T, level wire.Level) *erasureRig {
	r := &erasureRig{rig: newRig(t, alone(), wire.Settings{Shards: 1, PayloadRetention: wire.Duration(3 * time.Second)}), dir: t.TempDir()}
	r.payloads = must(payload.Open(vfs.Default, r.dir, payload.Options{Log: slog.New(slog.DiscardHandler)}))
	t.Cleanup(func() { r.payloads.Close() })
	r.uses.payloads = r.payloads
	r.restoreOwnSnapshot()
	r.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
	r.administer(t, exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "y", Classes: []string{"a"}, Shards: 20, ItemsPerShard: 1}}})
	r.administer(t, exchange.AdminOp{Exchange: "y", Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "bob", TokenHash: wire.HashToken("bob")}}}})
	record := &exchange.Record{Epoch: 1, Holders: []uint64{1}}
	for i := range uint32(20) {
		content := wire.NewContent(1, []byte{1}, []byte(wire.HashToken(fmt.Sprint(i)).String()))
		r.items = append(r.items, payload.Item{Digest: content.Digest(), Group: i, Data: content})
		record.Uploads = append(record.Uploads, exchange.Upload{Exchange: min(i, 1), Shard: i, Revision: 1, Generation: 1, Digest: content.Digest(), Positives: []byte{1}})
	}
	must(0, r.payloads.Put(r.items, 0))
	r.apply(exchange.Command{Record: record})
	if !r.hasErasedUpload() {
		t.Fatal("the upload cannot be found in the files")
	}
	return r
}

func (r *erasureRig) administer(t *testing.T, a exchange.AdminOp) {
	r.View(func(s *exchange.State) { a.By, _ = s.Principal(wire.HashToken("admin")) })
	a.AdminOpID = exchange.AdminOpID{StampMs: r.Clock().Ms, Nonce: r.index}
	if refusal := r.apply(exchange.Command{AdminOp: &a}).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
}

func (r *erasureRig) restart() {
	must(0, r.payloads.Close())
	r.payloads = must(payload.Open(vfs.Default, r.dir, payload.Options{Log: slog.New(slog.DiscardHandler)}))
	r.uses.counting.Wait()
	r.uses.payloads = r.payloads
	r.restoreOwnSnapshot()
}

func (r *erasureRig) passAMinute() {
	for range 60 {
		r.apply(exchange.Command{Tick: &exchange.Tick{FromMs: r.Clock().Ms, StepMs: 1000}})
	}
}

func (r *erasureRig) hasErasedUpload() bool {
	return slices.ContainsFunc(must(filepath.Glob(r.dir+"/*")), r.holdsErasedUpload)
}

func (r *erasureRig) holdsErasedUpload(path string) bool {
	content, _ := os.ReadFile(path) // it may have just been removed
	return bytes.Contains(content, r.items[0].Data)
}

func (r *erasureRig) awaitErasure(t *testing.T) {
	for deadline := time.Now().Add(time.Minute); r.hasErasedUpload(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the upload is still on the disk")
		}
	}
	for _, item := range r.items[1:] {
		if !r.payloads.Has(item.Digest) {
			t.Error("an upload of the other exchange has gone too")
		}
	}
}

func TestLevel2DatesADeletionAndLogsALateErasure(t *testing.T) {
	r := newErasureRig(t, wire.Level2)
	for _, erase := range []bool{false, true} {
		r.administer(t, withdrawAnn(erase))
		r.passAMinute()
	}
	if log := must(r.AuditEntries()); log[len(log)-1].What != "site ann: erased its uploads" {
		t.Errorf("the audit log ends with %q", log[len(log)-1].What)
	}
	r.administer(t, exchange.AdminOp{Exchange: "x", Delete: &struct{}{}})
	deletedAtMs := r.Clock().Ms
	r.passAMinute()
	r.restoreOwnSnapshot()
	r.View(func(s *exchange.State) {
		if got := s.ErasedBeforeMs(); got != deletedAtMs+exchange.MaxStepMs {
			t.Errorf("a deletion at %d ms is dated %d ms", deletedAtMs, got)
		}
	})
}

func withdrawAnn(erase bool) exchange.AdminOp {
	return exchange.AdminOp{Exchange: "x", Amend: &exchange.Amend{Role: wire.RoleSite, Name: "ann", Amendment: wire.Amendment{Withdraw: new(true), Erase: erase}}}
}
