package uploader

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/wire"
)

// A router joins a site to a fakeCluster in memory, so that a test can run on simulated time.
type router struct {
	cluster fakeCluster
	// epoch grows when the router forgets all open connections. It tells neither end.
	epoch  atomic.Int32
	paused [3]atomic.Bool
	dials  [3]atomic.Int32
}

type pipeListener struct {
	net.Listener // only for its address
	conns        chan net.Conn
	stop         func()
}

func (l pipeListener) Accept() (net.Conn, error) {
	if c, ok := <-l.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	l.stop()
	return l.Listener.Close()
}

type lossyWriter struct {
	io.Writer
	loses func() bool
}

func (w lossyWriter) Write(b []byte) (int, error) {
	if w.loses() {
		return len(b), nil
	}
	return w.Writer.Write(b)
}

func (r *router) start(t *testing.T) *client.Client {
	cluster := &r.cluster
	cluster.receipts = map[uint64]*wire.Receipt{}
	credentials := wire.Credentials{Token: "token"}
	dial := map[string]func() net.Conn{}
	for node := range len(r.paused) {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			w.Header().Set(wire.PulseHeader, "1")
			cluster.serve(node, w, request)
		}))
		conns := make(chan net.Conn)
		server.Listener = pipeListener{server.Listener, conns, sync.OnceFunc(func() { close(conns) })}
		server.StartTLS()
		t.Cleanup(server.Close)
		address := fmt.Sprint("127.0.0.1:", node+1)
		credentials.Addresses = append(credentials.Addresses, "https://"+address)
		credentials.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
		dial[address] = func() net.Conn {
			r.dials[node].Add(1)
			epoch := r.epoch.Load()
			relay := func(to, from net.Conn) {
				_, _ = io.Copy(lossyWriter{to, func() bool { return r.epoch.Load() != epoch || r.paused[node].Load() }}, from)
				_ = to.Close()
			}
			atSite, inside := net.Pipe()
			outside, atNode := net.Pipe()
			go relay(inside, outside)
			go relay(outside, inside)
			conns <- atNode
			return atSite
		}
	}
	c, err := client.New(credentials, client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) { return dial[address](), nil }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(synctest.Wait) // the site has stopped dialling before the nodes close
	return c
}

// startSite is for a test on simulated time.
func (r *router) startSite(t *testing.T, path Path) *testSite {
	s := &testSite{t: t, last: make(chan Attempt, 10_000)}
	s.Uploader = New(r.start(t), Options{Exchange: "x", FrameBytes: 134, Path: path})
	go func() { _ = s.Run(t.Context(), nil) }() // if it fails, an upload has no answer
	return s
}

func TestASiteResumesInTimeWhenARouterForgetsItsConnections(t *testing.T) {
	for _, kept := range [][]int{nil, {1}, {1, 2}, {0, 1, 2}} {
		for _, paused := range []int{client.NoNode, 0, 1, 2} {
			t.Run(fmt.Sprintf("kept %v, paused %d", kept, paused), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := new(router)
					s := r.startSite(t, Path{})
					s.upload(1)
					for _, node := range kept {
						s.refresh(s.idle.place(node), node)
					}
					if open := s.idle.nodes(); len(open) != len(kept) {
						t.Fatalf("connections are kept to %v", open)
					}
					r.epoch.Add(1)
					if paused != client.NoNode {
						r.paused[paused].Store(true)
					}
					began := time.Now()
					s.upload(1)
					if took := time.Since(began); took < client.SilenceTimeout || took > timing.Resume {
						t.Errorf("the upload took %v", took)
					}
				})
			})
		}
	}
}
