package doctor

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// node answers 200, but for the paths that end in a key of odd.
func node(t *testing.T, a pki.Authority, host string, odd map[string]http.HandlerFunc) string {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h := odd[r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]]; h != nil {
			h(w, r)
		}
	}))
	s.Config.ErrorLog = log.New(io.Discard, "", 0)
	s.TLS = &tls.Config{Certificates: []tls.Certificate{*must(must(a.Public("cluster", "node", 0, nil, host)).TLS())}}
	s.StartTLS()
	t.Cleanup(s.Close)
	return s.URL
}

func says(body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) }
}

func refuse(reason wire.Reason) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		refusal := wire.Refuse(reason, "because %s", reason)
		w.WriteHeader(refusal.Status)
		_ = json.NewEncoder(w).Encode(refusal)
	}
}

// proxy answers CONNECT with the status, and tunnels after a 200.
func proxy(t *testing.T, status int) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		near, _, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		if fmt.Fprintf(near, "HTTP/1.1 %d so\r\n\r\n", status); status == http.StatusOK {
			far := must(net.Dial("tcp", r.Host))
			defer far.Close()
			go func() { _, _ = io.Copy(near, far) }()
			_, _ = io.Copy(far, near)
		}
	}))
	t.Cleanup(s.Close)
	return strings.Replace(s.URL, "//", "//user:hunter2@", 1)
}

func TestTheStepThatFailsIsNamed(t *testing.T) {
	ours, theirs := must(pki.NewAuthority("ours")), must(pki.NewAuthority("inspector"))
	with := func(path string, h http.HandlerFunc) string {
		return node(t, ours, "127.0.0.1", map[string]http.HandlerFunc{path: h})
	}
	good := with("", nil)
	mute := must(net.Listen("tcp", "127.0.0.1:0"))
	defer mute.Close()
	for _, c := range []struct {
		address, proxy string
		step           Step
		ok             bool
		says           string
	}{
		{good, "", Link, true, "sending 32 kB"},
		{good, proxy(t, 200), Link, true, "sending 32 kB"},
		{good, "http://127.0.0.1:1", Proxy, false, "cannot be reached"},
		{good, proxy(t, 407), Proxy, false, "wants a valid login"},
		{good, proxy(t, 403), Proxy, false, "refuses: 403"},
		{good, proxy(t, 502), Proxy, false, "cannot reach"},
		{"https://no..such", "", Name, false, "cannot be looked up"},
		{"https://127.0.0.1:1", "", Connection, false, "nothing listens"},
		{"https://" + mute.Addr().String(), "", TLS, false, "did not finish"},
		{node(t, theirs, "127.0.0.1", nil), "", TLS, false, "logitx cluster inspector"},
		{node(t, ours, "elsewhere.example", nil), "", TLS, false, "is for [elsewhere.example]"},
		{with("healthz", http.NotFound), "", Node, false, "not a logitx node"},
		{with("readyz", refuse(wire.NoQuorum)), "", Node, false, "because no_quorum"},
		{with("generation", refuse(wire.BadToken)), "", Token, false, "because bad_token"},
		{with("site", says(`{"withdrawn":true}`)), "", Token, false, "has withdrawn this site"},
		{with("site", says(`{"disk_full":true}`)), "", Node, false, "nearly full"},
		{with("lookups", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }), "", Link, false, "small requests pass"},
	} {
		o := Options{Timeout: time.Minute}
		if c.says == "did not finish" {
			o.Timeout = 2 * time.Second
		}
		if c.proxy != "" {
			o.Proxy = http.ProxyURL(must(url.Parse(c.proxy)))
		}
		site := wire.Credentials{Role: wire.RoleSite, Addresses: []string{c.address}, CA: ours.Certificate, Token: "lx_secret", Exchange: &wire.Exchange{Settings: wire.Settings{Name: "x"}}}
		report := must(Examine(t.Context(), site, o))[0]
		last, all := report.Findings[len(report.Findings)-1], fmt.Sprint(report)
		if last.Step != c.step || report.OK() != c.ok || !strings.Contains(last.Says, c.says) || (last.Next == "") != c.ok {
			t.Errorf("want %s: %s; got %s", c.step, c.says, all)
		}
		if strings.Contains(all, "hunter2") || strings.Contains(all, site.Token) {
			t.Errorf("a secret is shown: %s", all)
		}
	}
}
