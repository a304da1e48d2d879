package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// inspect puts a proxy that inspects TLS in front of node1, and copies the set-up directory to "far", with the proxy's address.
// Each request waits until see has returned.
func (d desk) inspect(see func(r *http.Request, body []byte)) {
	node := must(config.Load(d.file("node1.json")))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node.Self().Public)))
	proxy.Transport = &http.Transport{TLSClientConfig: must(client.TLSConfig(d.client("admin.json").Credentials()))}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		if r.Method != http.MethodGet {
			see(r, body)
		}
		proxy.ServeHTTP(w, r)
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*must(node.Public.TLS())}}
	server.StartTLS()
	d.Cleanup(server.Close)
	d.copySetUp("far")
	for _, file := range []string{"node1.json", "admin.json"} {
		d.write("far/"+file, strings.ReplaceAll(d.read(file), node.Self().Public, server.URL))
	}
}

// tokenThief has an administrator's token.
type tokenThief struct {
	mu          sync.Mutex
	credentials wire.Credentials
	// move is made before each of the operator's tries.
	move func(*client.Client)
}

func (t *tokenThief) play() {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := must(client.New(t.credentials, client.Options{}))
	defer c.Close()
	t.move(c)
}

func (t *tokenThief) begin(credentials wire.Credentials, move func(*client.Client)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.credentials, t.move = credentials, move
}

// rotateOnce names no point, so nothing overtakes it. It does not wait for a reservation to end, since the operator's try is held meanwhile.
func rotateOnce(c *client.Client, token string) error {
	return c.CallAt(context.Background(), 0, http.MethodPut, "/v1/admin/token", map[string]wire.Digest{"token_hash": wire.HashToken(token)}, nil)
}

func (t *tokenThief) rotate(c *client.Client) {
	if token := wire.NewToken(); rotateOnce(c, token) == nil {
		t.credentials.Token = token
	}
}

func (t *tokenThief) isLockedOut() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := must(client.New(t.credentials, client.Options{}))
	defer c.Close()
	_, err := c.Users(context.Background())
	return wire.IsRefusal(err, wire.BadToken)
}

func TestATokenEndsAlthoughItsHolderOvertakesEveryTry(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.withSite()
	d.run("site add leaky --exchange xray --out leaky.json")
	d.run("user add deputy --role admin --out deputy.json")
	var thief tokenThief
	d.inspect(func(*http.Request, []byte) { thief.play() })

	thief.begin(d.client("deputy.json").Credentials(), func(c *client.Client) { _ = c.AmendSite(t.Context(), "xray", "leaky", wire.Amendment{}) })
	d.run("site rotate leaky --exchange xray --out new.json --credentials far/admin.json")
	d.run("site revoke leaky --exchange xray --credentials far/admin.json")

	for _, c := range []struct{ stolen, command string }{
		{"deputy.json", "user rotate deputy --out rotated.json --credentials far/admin.json"},
		{"rotated.json", "user revoke deputy --credentials far/admin.json"},
		{"admin.json", "admin recover --dir far"},
	} {
		stolen := d.client("admin.json").Credentials()
		stolen.Token = d.client(c.stolen).Credentials().Token
		thief.begin(stolen, thief.rotate)
		d.run(c.command)
		if !thief.isLockedOut() {
			t.Errorf("the thief still has a token after %s", c.command)
		}
		if thief.credentials.Token == stolen.Token {
			t.Errorf("the thief has not overtaken %s even once, so this shows nothing", c.command)
		}
	}

	stolen := d.client("admin.json").Credentials()
	stolen.Token = d.client("far/admin.json").Credentials().Token
	thief.begin(stolen, func(c *client.Client) { _ = rotateOnce(c, stolen.Token) })
	d.run("admin rotate --credentials far/admin.json")
	if !thief.isLockedOut() {
		t.Error("the thief still has a token after admin rotate")
	}

	stolen.Token = d.client("far/admin.json").Credentials().Token
	thief.begin(stolen, func(c *client.Client) {
		token := wire.NewToken()
		if hash := wire.HashToken(token); c.AddUser(t.Context(), wire.NewUser{Name: "heir" + hash.String()[:12], Role: wire.RoleAdmin, TokenHash: hash}) == nil {
			thief.credentials.Token = token
		}
	})
	d.run("admin recover --dir far --revoke-admins")
	if !thief.isLockedOut() {
		t.Error("the thief, who keeps adding administrators, still has a token")
	}
	d.run("audit-log --credentials far/admin.json", "replaced the token; user heir")
}

func TestTheAuthoritysSignatureFitsNoOtherRequest(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	type request struct {
		method, uri, body string
		header            http.Header
	}
	var last sync.Map
	d.inspect(func(r *http.Request, body []byte) {
		last.Store(r.URL.Path, request{r.Method, r.RequestURI, string(body), r.Header.Clone()})
	})
	admin := d.client("admin.json")
	repeat := func(path string, change func(*request)) error {
		seen, _ := last.Load(path)
		r := seen.(request)
		r.header = r.header.Clone()
		change(&r)
		again := must(admin.NewRequest(t.Context(), 0, r.method, r.uri, strings.NewReader(r.body)))
		again.Header = r.header
		answer, err := admin.Send(again)
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}

	d.run("node add node2 " + unusedHost() + " --dir . --credentials far/admin.json")
	for what, change := range map[string]func(*request){
		"another body":             func(r *request) { r.body = `{"public":"https://127.0.0.1:1","peer":"127.0.0.1:2","replace":true}` },
		"another query":            func(r *request) { r.uri = "/v1/nodes/node2" },
		"another number":           func(r *request) { r.header.Set(wire.RequestHeader, "7") },
		"no point":                 func(r *request) { r.header.Del(wire.AfterHeader) },
		"only the older signature": func(r *request) { r.header.Del("Logitx-Signature") },
	} {
		if err := repeat("/v1/nodes/node2", change); !wire.IsRefusal(err, wire.Forbidden) {
			t.Errorf("the request with %s gave %v", what, err)
		}
	}

	d.fails("node override node1 --confirm --credentials far/admin.json")
	d.run("node remove node2 --timeout 2m")
	if err := repeat("/v1/override", func(*request) {}); !wire.IsRefusal(err, wire.Overtaken) {
		t.Error("a later copy of the override gave", err)
	}
	if err := repeat("/v1/nodes/node2", func(*request) {}); err == nil || len(d.status().Nodes) != 1 {
		t.Error("after the node's removal, a copy of its addition gave", err)
	}
}

func TestRecoveriesSideBySideLeaveATokenThatWorks(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	var first atomic.Bool
	d.inspect(func(*http.Request, []byte) {
		if first.CompareAndSwap(false, true) {
			if _, stderr, _ := d.try("admin recover --dir far --timeout 1s"); !strings.Contains(stderr, errLocked.Error()) {
				t.Error("the second recovery did not wait for the first:", stderr)
			}
		}
	})
	d.run("admin recover --dir far")
	d.run("user list --credentials far/admin.json")

	// An interrupted run has left its token, which has been replaced since.
	d.write("far/admin.json.recovered", d.read("far/admin.json"))
	d.run("admin rotate --credentials far/admin.json")
	d.run("admin recover --dir far")
	d.run("user list --credentials far/admin.json")
}
