//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// newEmptyRig sets up three nodes and starts none.
func newEmptyRig(d desk) *floodRig {
	// The test binary may have the race detector, which multiplies memory.
	r := &floodRig{desk: d, binary: d.file("logitx")}
	must(exec.Command("go", "build", "-o", r.binary, ".").Output())
	addresses := must(local.Addresses(3))
	r.public = strings.TrimPrefix(addresses[0].Public, "https://")
	setUp := "init --dir . --data-dir {name}"
	for _, a := range addresses {
		setUp += " " + a.Public + "," + a.Peer
	}
	d.run(setUp)
	return r
}

// startEmpty starts node1 alone and with an empty disk, so that it waits for the others and knows no token.
func (r *floodRig) startEmpty() {
	r.restart(1, 0)
	admin := r.client("admin.json")
	await(r.T, "the node to listen", func() bool {
		_, err := askNode1(r.Context(), admin, http.MethodGet, "/healthz", nil)
		return err == nil
	})
}

// expectRefusal begins a stream of uploads with a token that node1 cannot know, and requires a whole, retryable refusal.
func (r *floodRig) expectRefusal(transport *http.Transport) error {
	const uploadBytes = 7 << 10
	rest, sender := io.Pipe()
	defer sender.Close()
	const waitTimeout = time.Minute
	defer time.AfterFunc(waitTimeout, func() { sender.Close() }).Stop()
	body := struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(make([]byte, uploadBytes)), rest), rest}
	request := must(http.NewRequestWithContext(r.Context(), http.MethodPost, "https://"+r.public+"/v1/exchanges/x/uploads", body))
	request.Header.Set("Authorization", "Bearer "+wire.NewToken())
	resp, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err != nil {
		return err
	}
	var refusal wire.Refusal
	err = json.Unmarshal(answer, &refusal)
	if err != nil || refusal.Reason == "" || refusal.Final {
		return fmt.Errorf("answered %s: %s", resp.Status, answer)
	}
	return nil
}

func TestANodeWithAnEmptyDiskRefusesEverySiteWithAReason(t *testing.T) {
	rig := newEmptyRig(newDesk(t))
	admin := must(config.LoadCredentials(rig.file("admin.json")))
	rig.startEmpty()
	var unanswered atomic.Int64
	var sites sync.WaitGroup
	for range floodSites {
		transport := &http.Transport{TLSClientConfig: must(client.TLSConfig(admin))}
		t.Cleanup(transport.CloseIdleConnections)
		sites.Go(func() {
			const attempts = 3
			for range attempts {
				err := rig.expectRefusal(transport)
				if err != nil && unanswered.Add(1) == 1 {
					t.Errorf("the first request without a refusal: %v", err)
				}
			}
		})
	}
	sites.Wait()
	if unanswered.Load() > 0 {
		t.Errorf("%d requests had no refusal", unanswered.Load())
	}
	// The log has a limit's hits only after a while, and the metrics at once.
	metrics := must(askNode1(t.Context(), rig.client("admin.json"), http.MethodGet, "/metrics", nil))
	none := bytes.Contains(metrics, []byte(`logitx_limit_hits_total{limit="public_connections"} 0`+"\n"))
	if !none || strings.Contains(rig.read("node1.log"), "public_connections") {
		t.Error("the node closed connections to make room")
	}
}

// The name makes this run with the other floods, and not beside the other tests.
func TestNoCallerCanStopTheOthersAtANodeWithAnEmptyDisk(t *testing.T) {
	rig := newEmptyRig(anotherDesk(t))
	token := wire.NewToken()
	for _, f := range []flood{
		{name: "unread answers", connections: 12_000, abuse: func(f *flooder) { f.leaveRefusalsUnread(token) }},
		{name: "declared trailers", connections: 12_000, churns: 4000, abuse: func(f *flooder) { f.declareTrailersAfter(token) }},
		{name: "unfinished headers", connections: 2000, abuse: func(f *flooder) {
			f.send(f.secure(), request("GET", longList, token, 0), "GET / HTTP/1.1\r\n", manyFields)
		}},
		{name: "cheap connections that all turn costly at once", connections: 1600, abuse: func(f *flooder) {
			var cheap []net.Conn
			for range f.keep {
				c := f.secure()
				f.send(c, request("GET", longList, token, 0))
				cheap = append(cheap, c)
			}
			for _, c := range cheap {
				f.send(c, manyTrailers)
			}
		}},
	} {
		rig.startEmpty()
		t.Run(f.name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var background sync.WaitGroup
			var peakMB, opened atomic.Int64
			atHeight := make(chan struct{})
			background.Go(func() { rig.watchMemory(ctx, &peakMB) })
			background.Go(func() { f.run(ctx, rig, atHeight, &opened) })
			<-atHeight
			time.Sleep(floodHold)
			await(t, "the flood's full size", func() bool { return f.isFullSize(opened.Load()) })
			stop()
			background.Wait()
			t.Logf("peak memory %d MB", peakMB.Load())
			if peakMB.Load() > floodLimitMB || rig.nodes[0].Ended() {
				t.Errorf("the node took %d MB; it ended: %v", peakMB.Load(), rig.nodes[0].Ended())
			}
		})
	}
}
