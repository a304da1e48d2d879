package main

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestEachUserDoesItsOwnWork(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	d.run("exchange create xray --classes a,b --shards 2 --items-per-shard 4")
	d.run("site add clinic-8 --exchange xray --out site.json")
	d.upload(d.client("site.json"), 0, 0, 1)
	for name, role := range map[string]string{"lead": "viewer", "ministry": "auditor", "nightly": "backup", "deputy": "admin"} {
		d.run("user add " + name + " --expires 2160h --role " + role + " --out " + name + ".json")
		d.run("status --wait --timeout 2m --credentials " + name + ".json")
	}
	d.run("user add lead --expires 2160h --role viewer --out lead.json")
	d.run("user add lead --expires 90d --role viewer --out lead.json") // the same time, so a repeat
	d.fails("user add lead --role viewer --out lead.json", "already")
	d.fails("user add other --expires -1h --role viewer --out other.json", "such as 14d")
	d.fails("user add other --role viewer --out admin.json", "admin.json exists")
	d.fails("user add other --role owner --out other.json", "admin, auditor, viewer or backup")
	d.fails("user rotate admin --out admin.json", "admin recover")
	if exists(d.file("other.json")) || exists(d.file("admin.json.pending")) {
		t.Error("a token that was refused has been left behind")
	}

	d.run("exchange quality xray --credentials lead.json")
	d.fails("verify --credentials lead.json", "the role viewer may not")
	d.run("verify --credentials ministry.json", "1 version follows")
	d.fails("backup copy --credentials ministry.json", "the role auditor may not")
	d.run("backup copy --credentials nightly.json", "whole backup")

	d.run("site revoke clinic-8 --exchange xray --credentials deputy.json")
	auditEntries := parse[wire.AuditLog](d.run("audit-log --json --credentials ministry.json")).AuditEntries
	for by, what := range map[string]string{"deputy": "site clinic-8: revoked", "nightly": "began a backup", "admin": "added user lead as viewer, until"} {
		if !slices.ContainsFunc(auditEntries, func(a wire.AuditEntry) bool { return a.By == by && strings.HasPrefix(a.What, what) }) {
			t.Errorf("the audit log does not say %q of %s: %v", what, by, auditEntries)
		}
	}

	nodeFile := d.read("node1.json")
	d.run("admin rotate --credentials deputy.json")
	d.run("user rotate deputy --expires 0 --out deputy.json --credentials deputy.json")
	if d.read("node1.json") != nodeFile {
		t.Error("a user's token has got into the nodes' files")
	}
	deputy := d.client("deputy.json")
	d.run("user revoke deputy")
	for node := range 3 {
		_, err := insist(d, func() (any, error) {
			return nil, deputy.CallAt(t.Context(), node, http.MethodGet, "/v1/users", nil, nil)
		})
		if !refused(err, wire.BadToken) {
			t.Errorf("node%d gives a revoked user %v", node+1, err)
		}
	}
	d.contains("the list", strings.Join(strings.Fields(d.run("user list")), " "), "admin admin active never", "deputy admin revoked never", "lead viewer active 2")

	ensure(d.client("admin.json").ChangeUser(t.Context(), "lead", wire.UserChange{TokenHash: wire.Digest{1}, Lifetime: new(wire.Duration(1e9))}))
	await(t, "the token to expire", func() bool { return strings.Contains(d.run("audit-log"), "user lead: the token expired") })
}

func TestTheAuthorityRecoversALostAdministrator(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[0], syscall.SIGTERM)
	ensure(os.Rename(d.file("admin.json"), d.file("stolen.json")))
	d.run("admin rotate --timeout 2m --credentials stolen.json")
	d.run("admin recover --timeout 2m --dir .", "copy them out")
	d.fails("audit-log --timeout 2m --credentials stolen.json", "token")
	d.run("audit-log --timeout 2m", "the authority")
	admin := d.client("admin.json")
	if must(config.Load(d.file("node1.json"))).AdminTokenHash != wire.HashToken(admin.Credentials().Token) {
		t.Error("the nodes' files still have the stolen token")
	}

	var point wire.CommandPoint
	ensure(admin.Call(t.Context(), http.MethodGet, "/v1/admin/point", nil, &point))
	recovery := func(hash wire.Digest, after wire.CommandPoint) *http.Request {
		r := must(admin.NewRequest(t.Context(), 1, http.MethodPut, wire.RecoveryPath+hash.String(), nil))
		r.Header.Set(wire.AfterHeader, after.String())
		return r
	}
	signed := wire.WholeRequest(recovery(wire.Digest{1}, point), admin.Credentials().Token, nil)
	d.run("admin rotate --timeout 2m")
	d.run("init --dir other https://127.0.0.1:9443,127.0.0.1:9444")
	later := wire.CommandPoint{Incarnation: point.Incarnation, Commands: point.Commands + 1}
	for name, c := range map[string]struct {
		authority string
		hash      wire.Digest
		after     wire.CommandPoint
		want      wire.Reason
	}{
		"from before a rotation": {d.dir, wire.Digest{1}, point, wire.Overtaken},
		"with another point":     {d.dir, wire.Digest{1}, later, wire.Forbidden},
		"with another token":     {d.dir, wire.Digest{2}, point, wire.Forbidden},
		"by another authority":   {d.file("other"), wire.Digest{1}, point, wire.Forbidden},
	} {
		var err error
		await(t, "an answer", func() bool {
			r := recovery(c.hash, c.after)
			r.Header.Set(wire.SignatureHeader, must(must(config.LoadSigner(c.authority)).Sign(signed)))
			_, err = admin.Send(r)
			return err == nil || wire.IsFinal(err) || wire.IsRefusal(err, wire.Overtaken)
		})
		if !wire.IsRefusal(err, c.want) {
			t.Errorf("a recovery %s got %v", name, err)
		}
	}
}

// A node with an empty disk would show its status to that token even after the user's revocation.
func TestAUserWhoChangesNodesLeavesItsTokenOutOfTheirFiles(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	d.run("admin rotate --timeout 2m")
	d.run("user add deputy --role admin --out deputy.json --timeout 2m")
	d.run("node replace node3 https://127.0.0.1:9443,127.0.0.1:9444 --dir . --data-dir fresh --timeout 2m --credentials deputy.json")
	for node := 1; node <= 3; node++ {
		if must(config.Load(d.file("node%d.json", node))).AdminTokenHash != wire.HashToken(d.client("admin.json").Credentials().Token) {
			t.Errorf("the file of node%d has another token than the built-in administrator's", node)
		}
	}
}
