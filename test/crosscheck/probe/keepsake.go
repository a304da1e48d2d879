package probe

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// A Keepsake is an exchange with scored models, assignments and a manifest.
// It is made before the faults and left alone, so that afterwards only disks, snapshots and backups can have carried it.
type Keepsake struct {
	t            *trial
	answers      map[string]any
	auditEntries []any // the audit log
	weights      []byte
	calibration  rule.Calibration
	shard        int
	number       int // of the version that it was left with
}

// NewKeepsake makes one. What goes wrong in that is reported by Check.
func NewKeepsake(ctx context.Context, admin *api.Client) *Keepsake {
	k := &Keepsake{t: newTrial(ctx, admin)}
	k.t.run(func(t *trial) {
		t.create(api.Object{"shards": 100, "validation_labels": validationTruth()})
		t.want("pinning", t.ask(admin, "PUT", "/manifest", api.Object{"digest": api.Digest(nil)}, nil), "yes")
		t.score(t.a, frame(0, 7, 1), 30)
		t.score(t.b, frame(0, 7, 1), 20)
		t.amend("a", api.Object{"positives_cap": 4})
		t.send(t.a, frame(0, 7, 1))
		t.send(t.b, frame(0, 7, 1))
		t.want("assignments", t.ask(t.a, "POST", "/assignments", api.Object{"shards": 5, "held": []int{3, 14, 15, 26, 53, 58, 97}}, nil), "yes")
		k.number = t.newest(0).Number
		k.answers, k.auditEntries, k.weights = k.look(), k.auditLog(), t.newest(0).List[1].Quality
		k.calibration = t.calibration(t.newest(0).List[1].Calibration)
		// Otherwise a score that was lost could pass for one that was kept.
		t.want("the weaker model has no weight or the full one", slices.Contains(k.weights, 0) || slices.Contains(k.weights, 128), false)
		t.want("its calibration is the identity", slices.Equal(k.calibration, rule.Identity(classes)), false)
	})
	return k
}

// Check adds an operation to the record: whether every node still says the same of it.
func (k *Keepsake) Check(ctx context.Context, admin *api.Client, r *record.Record) {
	k.t.ctx, k.t.admin = ctx, admin
	k.t.report(r, "scores, assignments, the manifest and the audit log outlast the faults", func(t *trial) {
		for node := range admin.Addresses {
			for what, answer := range k.look() {
				t.want(fmt.Sprint(what, " in turn ", node), answer, k.answers[what])
			}
			auditEntries := k.auditLog()
			t.want("the start of the audit log", auditEntries[:min(len(auditEntries), len(k.auditEntries))], k.auditEntries)
		}
		k.shard++
		t.send(t.b, frame(k.shard, 7, 1))
		for _, e := range t.newest(k.shard).List {
			t.want("the weights of a model that was scored before", e.Quality, k.weights)
			t.want("its calibration", t.calibration(e.Calibration), k.calibration)
		}
	})
}

// look asks its questions at one node, and the next look at the next.
func (k *Keepsake) look() map[string]any {
	t, answers := k.t, map[string]any{}
	turn := t.turn
	ask := func(who *api.Client, method, route string, in any) (answer api.Object) {
		t.turn = turn
		t.want(route, t.ask(who, method, route, in, &answer), "yes")
		delete(answer, "history")
		return answer
	}
	answers["the exchange"], answers["the manifest"] = ask(t.reader, "GET", "", nil), ask(t.reader, "GET", "/manifest", nil)
	var now struct{ History int }
	t.turn = turn
	t.want("the generation", t.ask(t.reader, "GET", "/generation", nil, &now), "yes")
	for what, who := range map[string]*api.Client{"a version": t.admin, "a reader's version": t.reader} {
		version := ask(who, "GET", "/shards/0?list=true", nil)
		t.want("the number of "+what, version["number"], float64(max(k.number, now.History*record.IncarnationSpan)))
		delete(version, "number") // a new incarnation changes that, and nothing else
		answers[what] = version
	}
	siteStatus := ask(t.b, "GET", "/site", nil)
	// Each Check adds one live upload, and a restore can take those away again. So the site's figures must follow the shards.
	live := float64(k.liveUploads(turn))
	usedBytes, _ := siteStatus["used_bytes"].(float64)
	receipts, _ := siteStatus["receipts"].(float64)
	answers["a site's bytes for each upload"] = usedBytes / live
	answers["a site's receipts for each upload"] = receipts / live
	for _, changing := range []string{"addresses", "ended", "idle_s", "receipts", "used_bytes"} {
		delete(siteStatus, changing)
	}
	answers["a site's standing"] = siteStatus
	var plan struct{ Shards []int }
	t.turn = turn
	t.want("assignments", t.ask(t.a, "POST", "/assignments", api.Object{}, &plan), "yes")
	answers["the assignments"] = slices.Sorted(slices.Values(plan.Shards))
	return answers
}

// liveUploads counts site b's uploads in the newest versions, at the node of a turn: its first, and those that Check added.
func (k *Keepsake) liveUploads(turn int) int {
	count := 1
	for shard := 1; shard <= k.shard; shard++ {
		var version struct {
			Receipts int `json:"receipt_count"`
		}
		k.t.turn = turn
		k.t.want("a shard that a check added to", k.t.ask(k.t.reader, "GET", fmt.Sprint("/shards/", shard), nil, &version), "yes", "no_version")
		count += version.Receipts
	}
	return count
}

func (k *Keepsake) auditLog() []any {
	var out struct {
		AuditEntries []any `json:"Acts"`
	}
	k.t.turn--
	k.t.want("the audit log", k.t.ask(k.t.admin, "GET", "/v1/audit-log", nil, &out), "yes")
	return out.AuditEntries
}
