package main

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// missRotation leaves only node3 running. It has not heard that the token in old.json was replaced.
func missRotation(t *testing.T, d desk) {
	nodes := d.foundThree()
	d.write("old.json", d.read("admin.json"))
	d.upload(d.client("site.json"), 2, 7, 1)
	await(t, "node3 to tell of the exchange", func() bool { return len(toldOfTheExchange(t, d)) == 3 })
	end(nodes[2], syscall.SIGTERM)
	d.run("admin rotate --timeout 2m")
	end(nodes[0], syscall.SIGKILL)
	end(nodes[1], syscall.SIGKILL)
	d.serve(3)
	await(t, "node3 to listen", func() bool {
		return d.client("old.json").CallAt(t.Context(), 2, http.MethodGet, "/healthz", nil, nil) == nil
	})
}

// toldOfTheExchange lists the routes by which node3 tells old.json of the exchange or its traffic.
func toldOfTheExchange(t *testing.T, d desk) (routes []string) {
	old := d.client("old.json")
	for route, secret := range map[string]string{"/v1/status": "xray", "/metrics": "xray", "/v1/activity?exchange=xray": "receipts_per_s"} {
		answer := must(old.Send(must(old.NewRequest(t.Context(), 2, http.MethodGet, route, nil))))
		if strings.Contains(string(must(io.ReadAll(answer.Body))), secret) {
			routes = append(routes, route)
		}
		answer.Body.Close()
	}
	return routes
}

func TestANodeWithNoMajorityTellsATokenOnlyWhyItWaits(t *testing.T) {
	d := newDesk(t)
	missRotation(t, d)
	if routes := toldOfTheExchange(t, d); len(routes) > 0 {
		t.Errorf("a token that has ended learns of the exchange from %v", routes)
	}
	// The limit L-26. An operator whose token has not ended looks the same to this node.
	s := must(d.client("old.json").StatusAt(t.Context(), 2))
	d.contains("the status", strings.Join(s.Summary, "\n"), "Not serving", "node1 is unreachable", "node3 is waiting")
}

// It cannot tell whether the token has ended, and the others would later take the report from it.
func TestANodeWithNoMajorityTakesNoReportFromASite(t *testing.T) {
	d := newDesk(t)
	missRotation(t, d)
	site := d.client("site.json")
	err := site.CallAt(t.Context(), 2, http.MethodPut, client.ExchangePath("xray")+"/report", wire.Report{Release: wire.ReleaseNumber}, nil)
	if err == nil || wire.IsFinal(err) {
		t.Errorf("the report gets %v", err)
	}
}
