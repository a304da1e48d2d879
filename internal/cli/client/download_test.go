package client

import (
	"context"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// The first node to be asked has answered the probe, and freezes before it begins the long answer.
func TestADownloadGoesOnAtAnotherNodeIfItsAnswerNeverBegins(t *testing.T) {
	const path = "/v1/backup"
	var frozen atomic.Bool
	cluster := &fakeCluster{onRequest: func(_ int, r *http.Request) *wire.Refusal {
		if r.URL.Path == path && frozen.CompareAndSwap(false, true) {
			<-r.Context().Done()
		}
		return nil
	}}
	c := cluster.start(t)
	defer c.Close()
	err := c.Download(t.Context(), path, 2*time.Second, func(r io.Reader) error {
		_, err := io.ReadAll(r)
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestADownloadLeavesAFrozenNodeLongBeforeItsTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a frozen node")
	}
	t.Parallel()
	const path = "/v1/backup"
	var frozen atomic.Int32
	frozen.Store(-1)
	cluster := &fakeCluster{onRequest: func(node int, r *http.Request) *wire.Refusal {
		if r.URL.Path == path {
			frozen.CompareAndSwap(-1, int32(node))
		}
		if frozen.Load() == int32(node) {
			<-r.Context().Done()
		}
		return nil
	}}
	c := cluster.start(t)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := c.Download(ctx, path, time.Hour, func(io.Reader) error { return nil }); err != nil {
		t.Error(err)
	}
}

// The link drops as the answer is asked for, and comes back just as another node is asked whether it is alive.
func TestADownloadDoesNotBeginAgainWhenItsLinkComesBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a link that is down")
	}
	t.Parallel()
	const path = "/v1/backup"
	var server, begun atomic.Int32
	linkUp, restoreLink := context.WithCancel(t.Context())
	defer restoreLink()
	flowing, flow := context.WithCancel(t.Context())
	defer flow()
	cluster := &fakeCluster{onRequest: func(node int, r *http.Request) *wire.Refusal {
		switch {
		case r.URL.Path == path && begun.Add(1) == 1:
			server.Store(int32(node))
			select {
			case <-flowing.Done():
			case <-r.Context().Done():
			}
		case r.URL.Path != "/healthz":
		case int32(node) != server.Load():
			restoreLink()
		case linkUp.Err() == nil:
			<-r.Context().Done()
		default:
			flow()
		}
		return nil
	}}
	c := cluster.start(t)
	defer c.Close()
	if err := c.Download(t.Context(), path, time.Hour, func(io.Reader) error { return nil }); err != nil || begun.Load() != 1 {
		t.Errorf("it began %d times: %v", begun.Load(), err)
	}
}

func TestADownloadBeginsAtASlowNodeOnlyIfThereIsNoOther(t *testing.T) {
	const path = "/v1/backup"
	for _, slow := range [][]bool{{true, false, true}, {true, true, true}} {
		var servedBy atomic.Int32
		credentials := wire.Credentials{Role: wire.RoleAdmin}
		for node := range slow {
			server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if slow[node] {
					w.Header().Set(wire.SlowHeader, "true")
				}
				if r.URL.Path == path {
					servedBy.Store(int32(node))
				}
			}))
			defer server.Close()
			credentials.Addresses = append(credentials.Addresses, server.URL)
			credentials.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
		}
		c, err := New(credentials, Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.preferred.Store(2)
		if err := c.Download(t.Context(), path, time.Minute, func(io.Reader) error { return nil }); err != nil || !slow[1] && servedBy.Load() != 1 {
			t.Errorf("with %v slow, node %d served it: %v", slow, servedBy.Load(), err)
		}
	}
}

func TestADownloadReportsWhatTheNodeSaysOfItsProgress(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(wire.HeaderProgress) != "" {
			w.Header().Set(wire.HeaderProgress, "40")
			w.WriteHeader(http.StatusProcessing)
		}
		io.WriteString(w, "{}")
	}))
	defer server.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	c, err := New(wire.Credentials{Role: wire.RoleAdmin, Addresses: []string{server.URL}, CA: string(ca)}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	var prepared int
	var received int64
	ctx := WithProgress(t.Context(), Progress{Prepared: func(percent int) { prepared = percent }, Received: func(bytes int64) { received = bytes }})
	err = c.Download(ctx, "/v1/backup", time.Minute, func(r io.Reader) error {
		_, err := io.ReadAll(r)
		return err
	})
	if err != nil || prepared != 40 || received != 2 {
		t.Errorf("%d%% was prepared, and %d bytes were received: %v", prepared, received, err)
	}
}
