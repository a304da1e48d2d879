package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

func TestWhichCertificatesHaveEnded(t *testing.T) {
	authority, err := pki.NewAuthority("one")
	if err != nil {
		t.Fatal(err)
	}
	shows := func(pair pki.Pair, err error) tls.ConnectionState {
		c, parseErr := pair.TLS()
		if err != nil || parseErr != nil {
			t.Fatal(err, parseErr)
		}
		return tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.Leaf}}
	}
	path := filepath.Join(t.TempDir(), "ended")
	if err := LoadRevoked(path).check(shows(authority.Public("one", "a", 0, map[string]uint64{"b": 7, "c": 7}, "host"))); err != nil {
		t.Fatal(err)
	}
	revoked := LoadRevoked(path)
	revoked.Excuse("c", 3)
	for what, c := range map[string]struct {
		state   tls.ConnectionState
		refused bool
	}{
		"the removed machine":               {shows(authority.Public("one", "b", 6, nil, "host")), true},
		"its certificate for other nodes":   {shows(authority.Peer("one", "b", 6)), true},
		"its successor":                     {shows(authority.Public("one", "b", 7, nil, "host")), false},
		"a restored cluster's of that name": {shows(authority.Public("two", "b", 0, nil, "host")), false},
		"the one chosen for an override":    {shows(authority.Public("one", "c", 3, nil, "host")), false},
		"the machine that it replaced":      {shows(authority.Public("one", "c", 2, nil, "host")), true},
	} {
		if err := revoked.check(c.state); (err != nil) != c.refused {
			t.Errorf("%s: got %v", what, err)
		}
	}
}

func TestOnlyALaterRemovalCountsAgainstTheSurvivorOfAnOverride(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ended")
	if err := LoadRevoked(path).Overridden(Survivor{Cluster: "one", Name: "a", Succession: 3, GivenUpBelow: 10}); err != nil {
		t.Fatal(err)
	}
	revoked := LoadRevoked(path)
	revoked.Learn("one", map[string]uint64{"a": 7, "b": 7})
	if revoked.refuses("one", "a", 3) || !revoked.refuses("one", "a", 2) || !revoked.refuses("one", "b", 3) {
		t.Error("the survivor, and nobody else, must be accepted")
	}
	revoked.Learn("one", map[string]uint64{"a": 11})
	if !revoked.refuses("one", "a", 3) {
		t.Error("a later removal does not count")
	}
}

// Two of the three addresses lead to removed machines, which answer first.
func TestTheNodesAreAskedOfRemovalsBeforeAnyGetsTheToken(t *testing.T) {
	askLimit, stragglerLimit = time.Minute, time.Minute
	authority, err := pki.NewAuthority("one")
	if err != nil {
		t.Fatal(err)
	}
	credentials := wire.Credentials{CA: authority.Certificate, Token: "secret"}
	for _, node := range []string{"a", "b", "member"} {
		retired, delay := map[string]uint64(nil), time.Duration(0)
		if node == "member" {
			retired, delay = map[string]uint64{"a": 1, "b": 1}, 200*time.Millisecond
		}
		pair, _ := authority.Public("one", node, 0, retired, "127.0.0.1")
		shown, err := pair.TLS()
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				t.Error(node, "has been sent the token")
			}
		}))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*shown}, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(delay)
			return nil, nil
		}}
		server.StartTLS()
		defer server.Close()
		credentials.Addresses = append(credentials.Addresses, server.URL)
	}
	revoked := LoadRevoked(filepath.Join(t.TempDir(), "ended"))
	revoked.Ask(t.Context(), credentials)
	c, err := New(credentials, Options{Revoked: revoked})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if c.CallAt(t.Context(), 0, http.MethodGet, "/v1/status", nil, nil) == nil {
		t.Error("the removed machine's answer was taken")
	}
}

func TestAMemberThatShowsAnEndedCertificateIsDistrusted(t *testing.T) {
	authority, err := pki.NewAuthority("one")
	if err != nil {
		t.Fatal(err)
	}
	pair, _ := authority.Public("one", "a", 0, nil, "127.0.0.1")
	shown, err := pair.TLS()
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*shown}}
	server.StartTLS()
	defer server.Close()
	revoked := LoadRevoked(filepath.Join(t.TempDir(), "ended"))
	revoked.Learn("one", map[string]uint64{"a": 7})
	c, err := New(wire.Credentials{Addresses: []string{server.URL}, CA: authority.Certificate}, Options{Revoked: revoked})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if c.CannotUse(t.Context(), server.URL) == nil {
		t.Error("status would count on a node that this client refuses")
	}
}
