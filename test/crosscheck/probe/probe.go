// Package probe tries the edges of what the docs say, one at a time, on a cluster with no faults.
package probe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

var probes = map[string]func(*trial){
	"the bound is exact, and one site is enough":            exactBound,
	"an idle network ages nobody":                           idleNetwork,
	"past the horizon a retry is too old, never refused":    pastReceiptRetention,
	"past the horizon a refused upload stays out":           refusedStaysOut,
	"lists and labels last from when a version ends":        lasting,
	"a withdrawn receipt never returns":                     withdrawal,
	"a withdrawal makes no stale upload look fresh":         withdrawalAmongStale,
	"only an erasure releases content, and only its site's": withdrawalReleases,
	"the quota is exact, and spares retries":                exactQuota,
	"malformed frames are refused and change nothing":       malformedFrames,
	"a half-sent upload delays nobody and never counts":     halfSent,
	"labels are right with quality weights, caps, and JSON": weights,
	"each role may do only its own part":                    roles,
	"a list withholds the other sites' pools and weights":   withheldLists,
	"models are numbered by the written rules":              numbering,
	"what was made for something else is refused":           madeFor,
	"two exports may be slow, and stay whole":               slowExports,
	"every node names the same shards and holders":          advice,
	"a revoked token ends a request that is open":           revokedWhileOpen,
	"HTTP/2 is not offered":                                 onlyHTTP1,
}

// Run adds an operation to the record for each probe.
func Run(ctx context.Context, admin *api.Client, r *record.Record) {
	runEach(ctx, admin, r, probes)
	RunRule(ctx, admin, r)
}

// RunRule runs only the probes of the consensus rule, which a busy machine cannot upset.
func RunRule(ctx context.Context, admin *api.Client, r *record.Record) {
	runEach(ctx, admin, r, ruleProbes)
}

func runEach(ctx context.Context, admin *api.Client, r *record.Record, probes map[string]func(*trial)) {
	var work sync.WaitGroup
	for name, probe := range probes {
		work.Go(func() { newTrial(ctx, admin).report(r, name, probe) })
	}
	work.Wait()
}

// A trial is one probe, with an exchange of its own. Each of its calls goes to the next node.
type trial struct {
	ctx          context.Context
	admin        *api.Client
	a, b, reader *api.Client
	name         string
	turn         int
	failures     []string
}

func newTrial(ctx context.Context, admin *api.Client) *trial {
	return &trial{ctx: ctx, admin: admin, name: fmt.Sprintf("probe-%x", rand.Uint32())}
}

// run gives a probe a goroutine of its own, so that a failure can end it.
func (t *trial) run(probe func(*trial)) {
	var work sync.WaitGroup
	work.Go(func() { probe(t) })
	work.Wait()
}

func (t *trial) report(r *record.Record, name string, probe func(*trial)) {
	op := &record.Op{Kind: record.Probe, Node: -1, Start: record.Now(), ID: name}
	t.run(probe)
	if op.Detail, t.failures = strings.Join(t.failures, "; "), nil; op.Detail != "" {
		op.Reason = "failed"
	}
	r.Add(op)
}

const classes, items = 3, 5

func (t *trial) create(settings api.Object) {
	all := api.Object{"name": t.name, "classes": []string{"x", "y", "z"}, "shards": 4, "items_per_shard": items}
	maps.Copy(all, settings)
	t.must(t.call(func(node int) error {
		return errors.Join(t.admin.JSON(node, "POST", "/v1/exchanges", all, nil),
			t.admin.Enrol(node, t.name, "site", "a", "b"), t.admin.Enrol(node, t.name, "reader", "reader"))
	}))
	as := func(name string) *api.Client { return t.admin.As(t.admin.TokenOf(t.name, name)) }
	t.a, t.b, t.reader = as("a"), as("b"), as("reader")
}

func (t *trial) node() int { t.turn++; return t.turn % len(t.admin.Addresses) }

// call tries again only while nodes cannot answer.
func (t *trial) call(do func(node int) error) (err error) {
	t.admin.Insist(t.ctx, t.node(), func(node int) error {
		err = do(node)
		if refusal, ok := errors.AsType[*api.Refusal](err); ok && (refusal.Status == 503 || refusal.Status == 429) {
			return err
		}
		return nil
	})
	return err
}

func (t *trial) must(err error) {
	if err != nil {
		t.failures = append(t.failures, err.Error())
		runtime.Goexit()
	}
}

// want notes a failure unless got is one of the allowed values.
func (t *trial) want(what string, got any, allowed ...any) {
	if !slices.ContainsFunc(allowed, func(a any) bool { return reflect.DeepEqual(got, a) }) {
		t.failures = append(t.failures, fmt.Sprintf("%s: got %v, want %v", what, got, allowed))
	}
}

func (t *trial) await(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.must(errors.New("waited in vain for " + what))
		}
	}
}

func frame(shard, revision, generation int) api.Frame {
	f := api.Frame{Shard: shard, Revision: revision, Generation: generation, Positives: []byte{1, 11, 6}}
	for i := range classes * items {
		f.Values = append(f.Values, byte(i*37+revision*11+generation))
	}
	return f
}

// outcome is a receipt's id without the exchange, or a refusal's reason.
func (t *trial) outcome(a api.Answer) string {
	if a.Receipt != nil {
		return strings.TrimPrefix(a.Receipt.ID, t.name+":")
	}
	return a.Refusal.Reason
}

func reason(err error) string {
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		return refusal.Reason
	} else if err != nil {
		return err.Error()
	}
	return "yes"
}

// post gives the outcomes of a request's frames, with spaces between.
func (t *trial) post(site *api.Client, frames ...[]byte) string {
	var outcomes []string
	err := t.call(func(node int) (busy error) {
		outcomes = nil
		err := site.Upload(node, t.name, bytes.NewReader(slices.Concat(frames...)), func(a api.Answer) {
			if outcomes = append(outcomes, t.outcome(a)); a.Refusal != nil && a.Refusal.Status == 503 {
				busy = a.Refusal
			}
		})
		return errors.Join(err, busy)
	})
	if err != nil {
		outcomes = append(outcomes, reason(err))
	}
	return strings.Join(outcomes, " ")
}

func (t *trial) send(site *api.Client, f api.Frame) string { return t.post(site, f.Plain()) }

func (t *trial) lookUp(site *api.Client, f api.Frame) string {
	var answers []api.Answer
	t.must(t.call(func(node int) (err error) { answers, err = site.LookUp(node, t.name, f); return err }))
	return t.outcome(answers[0])
}

// ask gives "yes", or the reason of the refusal.
func (t *trial) ask(who *api.Client, method, route string, in, out any) string {
	if !strings.HasPrefix(route, "/v1/") {
		route = api.Path(t.name, "%s", route)
	}
	return reason(t.call(func(node int) error { return who.JSON(node, method, route, in, out) }))
}

func (t *trial) amend(site string, change api.Object) {
	t.want("amending "+site, t.ask(t.admin, "PATCH", "/sites/"+site, change, nil), "yes")
}

func (t *trial) generation() int {
	var out struct{ Generation int }
	t.want("the generation", t.ask(t.reader, "GET", "/generation", nil, &out), "yes")
	return out.Generation
}

// receiptStatus is like "replaced 2", or the reason of a refusal.
func (t *trial) receiptStatus(site *api.Client, id string) string {
	var receiptStatus api.ReceiptStatus
	if answer := t.ask(site, "GET", "/receipts/"+t.name+":"+id, nil, &receiptStatus); answer != "yes" {
		return answer
	}
	return fmt.Sprint(receiptStatus.Status, " ", receiptStatus.EndVersion)
}

func (t *trial) newest(shard int) api.Version {
	return t.newestFor(t.admin, shard)
}

func (t *trial) newestFor(caller *api.Client, shard int) (v api.Version) {
	t.must(t.call(func(node int) (err error) { v, err = caller.Version(node, t.name, shard, 0, "exact", ""); return err }))
	return v
}

// advance ends one generation by an upload of site b to the last shard. With no further upload, the next one lasts.
func (t *trial) advance() {
	g := t.generation()
	t.send(t.b, frame(3, g, g))
	t.await("the next generation", func() bool { return t.generation() > g })
}
