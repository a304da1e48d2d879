package uploader

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Precede makes a call of so many bytes that the site's next uploads wait for, such as a model's score. See client.Along for try.
//
// The client's hedging delay allows for a full link, which on a slow one is many seconds. These uploads have only 3 s, so the
// call starts at the node that the site last heard from, and goes to a second as soon as the first has fallen silent.
// It first waits for earlier uploads to be sent, so Run must be running.
func (s Stripes) Precede(ctx context.Context, bytes int, try func(ctx context.Context, node int) error) error {
	c := s.uploaders[0].c
	for s.backlogged() {
		if !pace.Sleep(ctx, backlogPoll) {
			return ctx.Err()
		}
	}
	last, _ := s.lastAnswer()
	nodes := []int{last}
	// Each site draws its own order, or all the scores that are late would go to the same few nodes.
	if oneOfEachZone := c.Layout().Holders(rand.Uint32(), last); len(oneOfEachZone) > 1 {
		nodes = append(nodes, oneOfEachZone[1:]...) // the other nodes of its own zone may have failed with it
	}
	route := c.RouteThrough(nodes, last, client.NoNode)
	route.WaitsInPlace = true
	first, began := route.Nodes[0], time.Now()
	connecting := client.SilenceTimeout + 2*s.path.RTT + s.path.Time(handshakeBytes)
	sending := client.SilenceTimeout + s.path.RTT + s.path.Time(bytes)
	var connectedAt, pulsedAt atomic.Pointer[time.Time]
	route.FirstWaits = []time.Duration{min(connecting, sending, route.HedgeAfter)}
	for range (c.Nodes()-1)/2 - 1 { // the rest of a minority may be silent too
		route.FirstWaits = append(route.FirstWaits, min(connecting+s.path.RTT+s.path.Time(bytes), route.HedgeAfter))
	}
	route.FirstOverdueAt = func() time.Time {
		at := began.Add(connecting)
		if connected := connectedAt.Load(); connected != nil {
			at = connected.Add(sending)
		}
		// While the node answers uploads, it is those that the call is queued behind.
		if node, heard := s.lastAnswer(); node == first && heard.Add(sending).After(at) {
			at = heard.Add(sending)
		}
		wait := min(at.Sub(began), route.HedgeAfter)
		if pulsed := pulsedAt.Load(); pulsed != nil {
			wait = max(wait, min(pulsed.Sub(began), longestPulsing)+client.SilenceTimeout+latePulse)
		}
		return began.Add(wait)
	}
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectedAt.CompareAndSwap(nil, new(time.Now())) }}
	_, err := client.Along(ctx, c, route, func(ctx context.Context, node int) (struct{}, error) {
		if node == first {
			ctx = context.WithValue(httptrace.WithClientTrace(ctx, trace), pulsedAtKey{}, &pulsedAt)
		} else if s.path.isLong() { // there is no time for the uploads' handshake to follow this one
			for _, u := range s.uploaders {
				u.doubt()
			}
		}
		return struct{}{}, try(ctx, node)
	})
	return err
}

type pulsedAtKey struct{}

// ReadPulsed reads the answer to a request that has asked for pulses. Within Precede, they keep the call at its node.
func ReadPulsed(ctx context.Context, resp *http.Response) ([]byte, error) {
	if resp.Header.Get(wire.PulseHeader) == "" {
		return io.ReadAll(resp.Body)
	}
	pulsedAt, _ := ctx.Value(pulsedAtKey{}).(*atomic.Pointer[time.Time])
	for lines := bufio.NewReader(resp.Body); ; {
		line, err := lines.ReadBytes('\n')
		var last wire.Answer
		switch {
		case err != nil:
			return nil, err
		case string(line) == wire.Pulse && pulsedAt != nil:
			pulsedAt.Store(new(time.Now()))
		case string(line) == wire.Pulse || string(line) == wire.SlowPulse:
		case json.Unmarshal(line, &last) == nil && last.Refusal != nil:
			return nil, last.Refusal
		default:
			_, _ = lines.Discard(1) // reaching the end keeps the connection
			return line, nil
		}
	}
}

const backlogPoll = 10 * time.Millisecond

// backlogged says whether any new upload would wait behind others that the cluster is not ready for. A score would then
// hasten nothing. And since no window holds scores back, they would take a narrow link or a starved node from the uploads.
func (s Stripes) backlogged() bool {
	if s.path.BytesPerS > 0 { // the site's own link explains its backlog
		return false
	}
	return !slices.ContainsFunc(s.uploaders, func(u *Uploader) bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return len(u.queue) == 0 || time.Now().Before(u.gathersUntil)
	})
}

// Node is the one at which Precede would begin.
func (s Stripes) Node() int {
	node, _ := s.lastAnswer()
	return node
}

// lastAnswer says which node last answered an upload, and when. Before the first answer it gives the site's home.
func (s Stripes) lastAnswer() (node int, at time.Time) {
	node = s.home
	for _, u := range s.uploaders {
		u.mu.Lock()
		if u.answeredAt.After(at) {
			node, at = u.answeredBy, u.answeredAt
		}
		u.mu.Unlock()
	}
	return node, at
}
