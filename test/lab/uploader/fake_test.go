package uploader

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

var testShape = wire.Shape{Classes: 2, Items: 50}

// fakeCluster is three nodes that share their receipts, and misbehave as a test tells them to.
type fakeCluster struct {
	// options are those of the client.
	options client.Options
	// moreNodes are added to the usual three.
	moreNodes int
	// onRequest may refuse a request, or hold it up.
	onRequest func(node int, r *http.Request) *wire.Refusal
	// onFrame may refuse a frame before it counts; afterFrame runs between its counting and its answer.
	onFrame    func(node int, f wire.Frame) *wire.Refusal
	afterFrame func(node int, f wire.Frame, r *http.Request)
	// saysSlow gives a node's advice.
	saysSlow func(node int) bool
	// tells gives the window and the gathering on a node's answer, or 0 for none.
	tells func(node, index int) (window, gatherMs int)
	// pulsesInVain may have a node send pulses in place of any answer.
	pulsesInVain func(node int) bool
	// hangsUp may close the connection in place of a counted frame's answer.
	hangsUp func(f wire.Frame) bool

	mu       sync.Mutex
	accepted []uint64 // revisions, in order
	receipts map[uint64]*wire.Receipt
	frames   []seenFrame
}

type seenFrame struct {
	node     int
	revision uint64
	at       time.Time
}

func (c *fakeCluster) start(t *testing.T) *client.Client {
	c.receipts = map[uint64]*wire.Receipt{}
	credentials := wire.Credentials{Token: "token"}
	for node := range 3 + c.moreNodes {
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.serve(node, w, r) }))
		t.Cleanup(server.Close)
		credentials.Addresses = append(credentials.Addresses, server.URL)
		credentials.CA = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	}
	site, err := client.New(credentials, c.options)
	if err != nil {
		t.Fatal(err)
	}
	return site
}

func (c *fakeCluster) serve(node int, w http.ResponseWriter, r *http.Request) {
	control, out := http.NewResponseController(w), json.NewEncoder(w)
	var question wire.Lookups
	uploads := strings.HasSuffix(r.URL.Path, "/uploads")
	if uploads {
		_ = control.EnableFullDuplex()
	} else {
		_ = json.NewDecoder(r.Body).Decode(&question)
	}
	saysSlow := func() bool { return c.saysSlow != nil && c.saysSlow(node) }
	if saysSlow() {
		w.Header().Set(wire.SlowHeader, "true")
	}
	if c.onRequest != nil {
		if refusal := c.onRequest(node, r); refusal != nil {
			w.WriteHeader(refusal.Status)
			body, _ := json.Marshal(refusal)
			_, _ = w.Write(body)
			return
		}
	}
	if !uploads {
		var reply wire.Answers
		for i, l := range question.Uploads {
			a := wire.Answer{Index: i, Shard: l.Shard, Revision: l.Revision}
			c.mu.Lock()
			if a.Receipt = c.receipts[l.Revision]; a.Receipt == nil {
				a.Refusal = wire.Refuse(wire.NotReceived, "")
			}
			c.mu.Unlock()
			reply.Answers = append(reply.Answers, a)
		}
		_ = out.Encode(reply)
		return
	}
	frames := wire.NewFrameReader(r.Body, testShape)
	for index := 0; frames.Next(); index++ {
		f, refusal := frames.Read(make([]byte, testShape.ContentBytes()))
		c.mu.Lock()
		c.frames = append(c.frames, seenFrame{node, f.Revision, time.Now()})
		c.mu.Unlock()
		if c.pulsesInVain != nil && c.pulsesInVain(node) {
			w.Header().Set(wire.PulseHeader, "1")
			_, _ = w.Write([]byte(wire.Pulse + wire.Pulse))
			_ = control.Flush()
			continue
		}
		if refusal == nil && c.onFrame != nil {
			refusal = c.onFrame(node, f)
		}
		a := wire.Answer{Index: index, Shard: f.Shard, Revision: f.Revision, Refusal: refusal, Slow: saysSlow()}
		if c.tells != nil && r.Header.Get(wire.WindowHeader) != "" {
			a.Window, a.GatherMs = c.tells(node, index)
		}
		if refusal == nil {
			if a.Receipt = c.accept(f); c.afterFrame != nil {
				c.afterFrame(node, f, r)
			}
			if c.hangsUp != nil && c.hangsUp(f) {
				conn, _, _ := control.Hijack()
				_ = conn.Close()
				return
			}
		}
		_ = out.Encode(a)
		_ = control.Flush()
	}
}

func (c *fakeCluster) accept(f wire.Frame) *wire.Receipt {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.receipts[f.Revision] == nil {
		c.accepted = append(c.accepted, f.Revision)
		c.receipts[f.Revision] = &wire.Receipt{ID: fmt.Sprint(f.Revision), Version: uint64(len(c.accepted)), Digest: f.Content.Digest()}
	}
	return c.receipts[f.Revision]
}

// sendings returns the times that a revision reached any node.
func (c *fakeCluster) sendings(revision uint64) (seen []seenFrame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.frames {
		if f.revision == revision {
			seen = append(seen, f)
		}
	}
	return seen
}

// testBody is one revision of shard 0.
type testBody struct {
	revision uint64
	last     chan Attempt
}

func (b *testBody) content() wire.Content {
	return wire.NewContent(1, make([]byte, testShape.Classes), make([]byte, testShape.Values()))
}

func (b *testBody) AppendFrame(dst []byte, _ wire.Encoding) []byte {
	return wire.AppendFrame(dst, wire.Frame{Revision: b.revision, Content: b.content()}, testShape.Classes, wire.Plain)
}

func (b *testBody) Digest() wire.Digest { return b.content().Digest() }

func (b *testBody) Tried(a Attempt) {
	if a.Last {
		b.last <- a
	}
}
