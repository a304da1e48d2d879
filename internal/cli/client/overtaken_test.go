package client

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/wire"
)

// lateNode answers after a while, unless its request is given up, which would close a real connection.
type lateNode struct {
	after             time.Duration
	answered, givenUp atomic.Bool
}

func (n *lateNode) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(n.after):
		n.answered.Store(true)
		return httptest.NewRecorder().Result(), nil
	case <-r.Context().Done():
		n.givenUp.Store(true)
		return nil, r.Context().Err()
	}
}

func TestAnOvertakenReadKeepsItsConnectionUnlessItsNodeIsSilent(t *testing.T) {
	for after, kept := range map[time.Duration]bool{SilenceTimeout / 2: true, 2 * SilenceTimeout: true, 2 * timing.Refuse: false} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(wire.Credentials{Role: wire.RoleReader, Addresses: []string{"https://node1", "https://node2"}}, Options{})
			if err != nil {
				t.Fatal(err)
			}
			first := &lateNode{after: after}
			c.http.Transport = first
			const hedgeAfter = 100 * time.Millisecond
			route, began := c.Route(0, NoNode), time.Now()
			route.FirstWaits = []time.Duration{hedgeAfter}
			_, err = Along(t.Context(), c, route, func(ctx context.Context, node int) (*wire.Version, error) {
				if node == 1 {
					return nil, nil
				}
				return c.VersionAt(ctx, node, "x", Query{}, new(bytes.Buffer))
			})
			if took := time.Since(began); err != nil || took != hedgeAfter {
				t.Errorf("the read gave %v after %v", err, took)
			}
			time.Sleep(3 * timing.Refuse)
			if first.answered.Load() != kept || first.givenUp.Load() == kept {
				t.Errorf("an answer after %v came: %v; was given up: %v", after, first.answered.Load(), first.givenUp.Load())
			}
		})
	}
}
