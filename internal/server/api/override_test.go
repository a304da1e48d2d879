package api_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// rotateAdmin replaces the administrator's token, and returns a client for the new one.
func rotateAdmin(ctx context.Context, old *client.Client, at int) *client.Client {
	next := old.Credentials()
	next.Token = wire.NewToken()
	body := map[string]wire.Digest{"token_hash": wire.HashToken(next.Token)}
	fresh := need(client.New(next, client.Options{}))
	for fresh.CallAt(ctx, at, http.MethodGet, "/v1/exchanges", nil, nil) != nil {
		need(0, ctx.Err())
		_ = old.CallAt(ctx, at, http.MethodPut, "/v1/admin/token", body, nil)
		time.Sleep(100 * time.Millisecond)
	}
	return fresh
}

// The administrator's file has leaked and is rotated, while node 3 cannot reach the other nodes.
func TestAReplacedAdministratorsTokenCannotTakeTheClusterOver(t *testing.T) {
	isolate := cluster.Fault{Do: cluster.Isolate, Target: "3"}
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, Plan: []cluster.Fault{isolate}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	site := newUploadRig(t, c.Admin(), "x")
	need(0, c.WaitHealthy(ctx))
	thief := need(c.Operator()) // even with the authority
	cut := need(c.Begin(ctx, isolate))
	operator := rotateAdmin(ctx, thief, 0)
	for site.upload(0, frame(0, 1, rigShape, 0, wire.Plain))[0] != "1" {
		need(0, ctx.Err())
	}

	// The dry run shows when node 3 has given the others up, so that only the proof stands in the thief's way.
	for plan := (wire.OverridePlan{}); !plan.Possible; time.Sleep(100 * time.Millisecond) {
		need(0, ctx.Err())
		plan, _ = thief.OverrideAt(ctx, 2, wire.Override{})
	}
	forAnotherToken := need(config.Load(config.NodeFile(c.Dir(), "node3"))).OverrideProof(wire.HashToken(operator.Credentials().Token))
	for what, request := range map[string]wire.Override{
		"no proof":                  {Confirm: true},
		"another node's file":       c.ConfirmedOverride(1),
		"a proof for another token": {Confirm: true, Proof: forAnotherToken},
	} {
		if _, err := thief.OverrideAt(ctx, 2, request); !wire.IsRefusal(err, wire.Forbidden) {
			t.Fatalf("node 3 answered an override from the token that had been replaced, and %s, with: %v", what, err)
		}
	}

	need(0, cut.End())
	for operator.CallAt(ctx, 2, http.MethodGet, "/v1/exchanges", nil, nil) != nil {
		need(0, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	if _, err := thief.StatusAt(ctx, 2); err == nil {
		t.Error("node 3 has caught up, and still answers the token that was replaced")
	}
}
