package main

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// refusalOf is empty if node1 describes the exchange xray to the owner of the credentials.
func (d desk) refusalOf(credentials string) wire.Reason {
	err := d.client(credentials).CallAt(d.Context(), 0, http.MethodGet, "/v1/exchanges/xray", nil, nil)
	if refusal := wire.AsRefusal(err); refusal != nil {
		return refusal.Reason
	}
	ensure(err)
	return ""
}

func (d desk) wantRefusals(when string, want map[string]wire.Reason) {
	d.Helper()
	for credentials, reason := range want {
		if got := d.refusalOf(credentials); got != reason {
			d.Errorf("%s, %s gets %q and not %q", when, credentials, got, reason)
		}
	}
}

func TestARestoredClusterIsClosedUntilTheOperatorOpensIt(t *testing.T) {
	old := newDesk(t)
	host := old.backedUpAndGone()
	node := old.serve(1)
	old.run("reader add student --exchange xray --out student.json --timeout 2m")
	old.run("site add leaked --exchange xray --out leaked.json")
	old.run("backup tuesday")
	old.run("site revoke leaked --exchange xray")
	old.run("site add late --exchange xray --out late.json")
	old.run("site add forgotten --exchange xray --out forgotten.json")
	end(node, syscall.SIGKILL)

	d := anotherDesk(t)
	from := " --backup " + old.file("tuesday")
	d.run("restore --dir . --data-dir {name} --authority "+old.file("authority.json")+from+" "+host, "logitx open")
	d.run("create --config node1.json" + from)
	for range 2 { // a restart opens nothing
		node = d.serve(1)
		d.run("status --wait --timeout 2m", "Closed: ", "of the audit log", "logitx open")
		old.wantRefusals("while it is closed", map[string]wire.Reason{
			"site.json": wire.Unavailable, "student.json": wire.Unavailable, "leaked.json": wire.Unavailable, "late.json": wire.Unavailable,
			"admin.json": wire.BadToken,
		})
		end(node, syscall.SIGKILL)
	}
	d.serve(1)
	d.run("status --wait --timeout 2m")
	metrics := func() string {
		return string(must(askNode1(t.Context(), d.client("admin.json"), http.MethodGet, "/metrics", nil)))
	}
	d.fails("status --check", "needs attention")
	d.contains("the metrics", metrics(), "logitx_closed 1")
	d.fails("open --credentials "+old.file("site.json"), "may not")

	d.run("site revoke leaked --exchange xray")
	began := time.Now()
	d.run("site add late --exchange xray --timeout 2m --out " + old.file("late.json"))
	d.run("reader rotate student --exchange xray --timeout 2m --out " + old.file("student.json"))
	if took := time.Since(began); took > 2*time.Minute {
		t.Errorf("the commands that try their new tokens have waited %s for the opening", took)
	}
	d.fails("site add leaked --exchange xray --out "+old.file("leaked.json"), "revoked")
	d.run("open", "is open")
	d.run("open", "is open")
	old.wantRefusals("once it is open", map[string]wire.Reason{
		"site.json": "", "student.json": "", "late.json": "", "leaked.json": wire.BadToken, "forgotten.json": wire.BadToken,
	})
	d.upload(old.client("late.json"), 0, 0, 1)
	d.run("status --check", "Serving: ")
	d.run("audit-log", "opened the cluster")
	d.contains("the metrics", metrics(), "logitx_closed 0")
}

func TestAnOverrideClosesTheClusterAlsoDuringAnUpgrade(t *testing.T) {
	for _, level := range []wire.Level{wire.Level2, wire.NewestLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			d := newDesk(t)
			nodes := d.foundThreeAt(level)
			if got := d.status().Level; got != level {
				t.Fatalf("the cluster is at level %d", got)
			}
			end(nodes[1], syscall.SIGKILL)
			end(nodes[2], syscall.SIGKILL)
			d.contains("the plan", d.overrideAndStayClosedAt(1), "logitx open")
			d.run("exchange list --timeout 2m")
			d.wantRefusals("while it is closed", map[string]wire.Reason{"site.json": wire.Unavailable})
			d.run("open")
			d.upload(d.client("site.json"), 0, 0, 1)
		})
	}
}
