package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestEveryRouteAgainstEveryRole(test *testing.T) {
	t := newTour(test)
	for _, role := range []string{"viewer", "auditor", "backup", "admin"} {
		t.run(fmt.Sprintf("user add a-%s --role %[1]s --expires 24h --out a-%[1]s.json", role))
	}
	t.run("user add former --role admin --out former.json")
	t.run("user revoke former")
	callers := []struct{ who, token, role string }{
		{"nobody", "", ""},
		{"a guess", wire.NewToken(), ""},
		{"a token's hash", wire.HashToken(t.token("admin.json")).String(), ""},
		{"a revoked site", t.token("revoked.json"), ""},
		{"another exchange's site of the same name", t.token("outside-site.json"), "outsider"},
		{"another exchange's reader", t.token("outside-reader.json"), "outsider"},
		{"a reader", t.token("reader.json"), "reader"},
		{"a site", t.token("site.json"), "site"},
		{"a revoked administrator", t.token("former.json"), ""},
		{"a viewer", t.token("a-viewer.json"), "viewer"},
		{"an auditor", t.token("a-auditor.json"), "auditor"},
		{"a backup job", t.token("a-backup.json"), "backup"},
		{"a second administrator", t.token("a-admin.json"), "admin"},
		{"the administrator", t.token("admin.json"), "admin"},
	}
	for _, route := range t.routes() {
		roles := route.Operation.Extensions["x-roles"].([]any)
		for _, c := range callers {
			var want int
			r := t.example(route, c.token)
			if route.Operation.OperationID == "rotateAdminToken" { // two callers cannot both have the example's token
				own := fmt.Sprintf(`{"token_hash":"%s"}`, wire.HashToken(c.who))
				r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(own)), nil }
			}
			resp, body := t.send(route, r)
			got := resp.StatusCode
			if route.Operation.OperationID == "deleteExchange" && got == http.StatusNoContent { // the next caller needs one too
				t.run("exchange create xray --classes a,b,c --shards 51 --items-per-shard 4")
			}
			switch {
			case route.Operation.OperationID == "recoverAdminToken": // neither a token nor a signature for something else opens it
				want = http.StatusForbidden
			case route.Operation.OperationID == "join": // no token passes for an invitation
				want = http.StatusUnauthorized
			case route.Operation.OperationID == "setZones" && c.role == "admin": // the leader refuses it, since the cluster has one voter
				want = http.StatusConflict
			case len(roles) == 0 || slices.Contains(roles, any(c.role)):
				got, want = got/100*100, http.StatusOK
			case c.role == "":
				want = http.StatusUnauthorized
			default:
				want = http.StatusForbidden
			}
			if got != want || bytes.Contains(body, []byte("lx_")) {
				t.Errorf("%s %s by %s: want %d, got %d %.300s", route.Method, route.Path, c.who, want, resp.StatusCode, body)
			}
		}
	}
}

func TestASiteNeverReadsAnothersUpload(test *testing.T) {
	t := newTour(test)
	for _, route := range []string{"getFate", "getContent"} {
		// The second id puts the caller's own name on its neighbour's version.
		for _, id := range []string{"xray:0:1:clinic-7", "xray:0:1:clinic-8"} {
			r := t.example(t.route(route), t.token("neighbour.json"))
			r.URL.Path = strings.Replace(r.URL.Path, "xray:0:1:clinic-7", id, 1)
			if resp, body := t.send(t.route(route), r); resp.StatusCode/100 != 4 {
				t.Errorf("%s: %d %q", r.URL.Path, resp.StatusCode, body)
			}
		}
		r := t.example(t.route(route), t.token("outside-site.json"))
		r.URL.Path = strings.Replace(r.URL.Path, "/xray/", "/ct/", 1)
		if resp, body := t.send(t.route(route), r); resp.StatusCode/100 != 4 {
			t.Errorf("%s: %d %q", r.URL.Path, resp.StatusCode, body)
		}
	}
	for _, route := range []string{"listReceipts", "lookUp"} {
		if _, body := t.send(t.route(route), t.example(t.route(route), t.token("neighbour.json"))); bytes.Contains(body, []byte("clinic-7")) {
			t.Errorf("%s: %s", route, body)
		}
	}
}

func TestEveryFormOfAVersionIsAsDescribed(test *testing.T) {
	t := newTour(test)
	route, token := t.route("getNewestVersion"), t.token("reader.json")
	for _, query := range []string{"", "labels=compact&list=true", "labels=none"} {
		for _, media := range []string{"application/json", wire.MediaVersion} {
			r := t.example(route, token)
			r.URL.RawQuery = query
			r.Header.Set("Accept", media)
			first, _ := t.send(route, r)
			r.Header.Set("If-None-Match", first.Header.Get("ETag"))
			if second, _ := t.send(route, r); first.Header.Get("Content-Type") != media || second.StatusCode != http.StatusNotModified {
				t.Errorf("?%s as %s: %s, then %s", query, media, first.Header.Get("Content-Type"), second.Status)
			}
		}
	}
}

func TestAdministrativeRequestsThatMustNotReachTheLedger(test *testing.T) {
	t := newTour(test)
	for _, c := range []struct {
		route, body string
		want        int
	}{
		{"rotateAdminToken", "{}", http.StatusBadRequest},
		// Each of these is several times larger as a command than as a request.
		{"enrolReaders", `{"enrol":[{}` + strings.Repeat(",{}", 1<<16) + `]}`, http.StatusRequestEntityTooLarge},
		{"createExchange", `{"name":"` + strings.Repeat("<", 5<<20) + `"}`, http.StatusRequestEntityTooLarge},
	} {
		r := t.example(t.route(c.route), t.token("admin.json"))
		r.ContentLength = int64(len(c.body))
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(c.body)), nil }
		if resp, body := t.send(t.route(c.route), r); resp.StatusCode != c.want {
			t.Errorf("%s: want %d, got %d %.300s", c.route, c.want, resp.StatusCode, body)
		}
	}
}

func TestLimits(test *testing.T) {
	t := newTour(test)
	site, admin := t.token("site.json"), t.token("admin.json")
	for id, c := range map[string]struct {
		token string
		bytes int
	}{"lookUp": {site, 1 << 20}, "createExchange": {admin, 16 << 20}} {
		r := t.example(t.route(id), c.token)
		r.ContentLength = int64(c.bytes + 1)
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(make([]byte, c.bytes+1))), nil }
		if resp, body := t.send(t.route(id), r); resp.StatusCode != http.StatusRequestEntityTooLarge {
			t.Errorf("%s with an oversized body: %s", id, body)
		}
	}

	// A flood of bad tokens from the site's own address is turned away, and the site is not.
	route := t.route("getGeneration")
	status := func(token string) int {
		resp, err := t.http.Do(t.example(route, token))
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		_, _ = io.Copy(io.Discard, resp.Body)
		return resp.StatusCode
	}
	const flooders = 40
	var flood sync.WaitGroup
	var turnedAway atomic.Int64
	over := make(chan struct{})
	defer flood.Wait()
	defer close(over)
	for range flooders {
		flood.Go(func() {
			for {
				select {
				case <-over:
					return
				default:
					if status(wire.NewToken()) == http.StatusTooManyRequests {
						turnedAway.Add(1)
					}
				}
			}
		})
	}
	// Twenty a second are still looked into. Answers are held for about a second, so any one caller can be among those every time.
	await(test, "the flood to be turned away", func() bool { return turnedAway.Load() >= flooders })
	for range 50 {
		if got := status(site); got/100 == 4 {
			t.Fatalf("a valid token got %d", got)
		}
	}
	if lines := strings.Count(t.read("node1.log"), "unknown token"); lines < 1 || lines > 3 {
		t.Errorf("the flood made %d lines of log", lines)
	}
}

func TestAlertsUseMetricsThatExist(test *testing.T) {
	t := newTour(test)
	t.send(t.route("scoreModel"), t.example(t.route("scoreModel"), t.token("site.json")))
	var body []byte
	await(test, "an AUROC, which is left out until there is one", func() bool {
		_, body = t.send(t.route("getMetrics"), t.example(t.route("getMetrics"), t.token("admin.json")))
		return bytes.Contains(body, []byte("\nlogitx_validation_auroc{"))
	})
	t.contains("/metrics", string(body), "\nlogitx_ready 1\n", "\nlogitx_receipt_wait_seconds_count 1\n", `logitx_sites{exchange="xray"} 3`)
	notInName := func(r rune) bool { return r != '_' && (r < 'a' || r > 'z') }
	for _, word := range strings.FieldsFunc(string(must(os.ReadFile("../../deploy/alerts.yaml"))), notInName) {
		if strings.HasPrefix(word, "logitx_") && !bytes.Contains(body, []byte("\n"+word+" ")) && !bytes.Contains(body, []byte("\n"+word+"{")) {
			t.Errorf("there is no metric %s", word)
		}
	}
}

// TestSchemathesis fuzzes the API from its description. "make fuzz-api" installs the fuzzer and runs this.
func TestSchemathesis(t *testing.T) {
	program := os.Getenv("SCHEMATHESIS")
	if program == "" {
		t.Skip("run by make fuzz-api")
	}
	for _, role := range []string{"site", "admin"} {
		t.Run(role, func(t *testing.T) {
			d := newDesk(t)
			d.withExamples()
			c := d.client(role + ".json").Credentials()
			d.write("ca.pem", c.CA)
			// Most requests must name the real exchange, or they would stop at the door.
			d.write("schemathesis.toml", "[parameters]\nexchange = \"xray\"\n")
			fuzzer := exec.Command(program, "run", must(filepath.Abs(openAPIFile)), "--url", c.Addresses[0], "--tls-verify", "ca.pem",
				"--header", "Authorization: Bearer "+c.Token, "--exclude-operation-id", "rotateAdminToken", "--exclude-operation-id", "placeNode", "--max-examples", "200",
				"--checks", "not_a_server_error,status_code_conformance,content_type_conformance,response_headers_conformance,response_schema_conformance")
			fuzzer.Dir = d.dir
			fuzzer.Env = append(os.Environ(), "SCHEMATHESIS_HOOKS=frames", "PYTHONPATH="+must(filepath.Abs("testdata")))
			out, err := fuzzer.CombinedOutput()
			if t.Logf("%s", out); err != nil {
				t.Error(err)
			}
			t.Log(d.run("site list --exchange xray"))
		})
	}
}
