package client

import (
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

var testShape = wire.Shape{Classes: 2, Items: 50}

// fakeCluster is three nodes that answer any request with an empty object, or misbehave as a test tells them to.
type fakeCluster struct {
	// onRequest may refuse a request, or hold it up.
	onRequest func(node int, r *http.Request) *wire.Refusal
	// saysSlow gives a node's advice.
	saysSlow func(node int) bool
}

func (c *fakeCluster) start(t *testing.T) *Client {
	credentials := wire.Credentials{Token: "token"}
	for node := range 3 {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.serve(node, w, r) }))
		t.Cleanup(server.Close)
		credentials.Addresses = append(credentials.Addresses, server.URL)
		credentials.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	}
	client, err := New(credentials, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func (c *fakeCluster) serve(node int, w http.ResponseWriter, r *http.Request) {
	if c.saysSlow != nil && c.saysSlow(node) {
		w.Header().Set(wire.SlowHeader, "true")
	}
	body := []byte("{}")
	if c.onRequest != nil {
		if refusal := c.onRequest(node, r); refusal != nil {
			w.WriteHeader(refusal.Status)
			body, _ = json.Marshal(refusal)
		}
	}
	_, _ = w.Write(body)
}
