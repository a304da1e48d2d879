package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/payload/replicate"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// Half of these shards are more than the sockets hold, so a node waits for its reader before it comes to the other half.
const (
	copiedShards = 256
	copiedItems  = 48 << 10
	copiedBytes  = copiedShards * copiedItems
)

// withdrawal is a cluster in which the sites "stays" and "leaves" have each uploaded the same shards.
type withdrawal struct {
	desk
	cluster *cluster.Cluster
	admin   *client.Client
	ctx     context.Context
}

func newWithdrawal(t *testing.T, options cluster.Options) *withdrawal {
	w := &withdrawal{desk: newDesk(t)}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	w.ctx = ctx
	options.SegmentBytes = 1 << 20
	w.cluster = cluster.StartTest(t, options)
	w.admin = adminOf(t, w.cluster)
	settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 2 * copiedShards, ItemsPerShard: copiedItems}
	x := must(w.admin.CreateExchange(ctx, wire.NewExchange{Settings: settings}))
	for _, name := range []string{"stays", "leaves"} {
		credentials := w.admin.NewCredentials(wire.RoleSite, name, x)
		must(w.admin.EnrolSites(ctx, "x", []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(credentials.Token)}}))
		site := must(client.New(credentials, client.Options{}))
		t.Cleanup(site.Close)
		for i := range uint32(copiedShards) {
			// In a zone of two nodes the voter has the even shards. So it has the first half of these, and none of the second.
			shard := 2*i + 2*i/copiedShards
			values := make([]byte, copiedItems)
			_, _ = rand.Read(values)
			upload := wire.Frame{Shard: shard, Revision: 1, Content: wire.NewContent(1, []byte{1}, values)}
			if w.answer(site, 0, wire.AppendFrame(nil, upload, 1, wire.Plain)).Receipt == nil {
				t.Fatalf("shard %d got no receipt", shard)
			}
		}
	}
	return w
}

// begin asks a node, numbered from 1, for a backup and an export, and reads nothing of either.
func (w *withdrawal) begin(node int) (backedUp, exported io.Reader) {
	get := func(path string) io.Reader {
		reader := must(client.New(w.cluster.Admin(), client.Options{})) // so that each has a connection of its own
		w.Cleanup(reader.Close)
		response := must(reader.Send(must(reader.NewRequest(w.ctx, node-1, http.MethodGet, path, nil))))
		w.Cleanup(func() { response.Body.Close() })
		return response.Body
	}
	return get("/v1/backup"), get("/v1/exchanges/x/export?uploads=true")
}

func (w *withdrawal) withdraw() {
	ensure(w.admin.AmendSite(w.ctx, "x", "leaves", wire.Amendment{Withdraw: new(true), Erase: true}))
}

// awaitFreed waits until a node, numbered from 1, has given back most of the space of the site that left.
func (w *withdrawal) awaitFreed(node int, share float64) {
	ensure(w.cluster.WaitNode(w.ctx, node, func(n wire.NodeStatus) bool { return float64(n.PayloadBytes) < 1.5*share*copiedBytes }))
}

// restores makes a new cluster from a backup, and recomputes every version there from its uploads.
func (w *withdrawal) restores(file []byte, uploads int) {
	w.write("backup", string(file))
	w.run("verify backup", "whole", fmt.Sprint(uploads, " live uploads"))
	address := must(local.Addresses(1))[0]
	w.run(fmt.Sprintf("restore --dir . --data-dir {name} --new-authority --backup backup %s,%s", address.Public, address.Peer))
	w.run("create --config node1.json --backup backup")
	w.serve(1)
	w.run("verify", fmt.Sprint(2*copiedShards, " versions"), fmt.Sprint(uploads, " uploads")) // half of them are empty
}

// uploadsIn reads an export to its end.
func uploadsIn(exported io.Reader) (uploads int, err error) {
	parts, err := wire.NewPartReader(exported, wire.MediaExport, new(any))
	for err == nil {
		var kind byte
		kind, _, err = parts.Next()
		if err == nil && kind == wire.PartUpload {
			uploads++
		}
	}
	if err == io.EOF {
		return uploads, nil
	}
	return uploads, err
}

func TestAWithdrawalTakesNothingFromABackupOrAnExportThatHasBegun(t *testing.T) {
	for name, options := range map[string]cluster.Options{"three nodes": {Nodes: 3}, "zones": {Nodes: 6, Zones: 3}} {
		t.Run(name, func(t *testing.T) {
			w := newWithdrawal(t, options)
			backedUp, exported := w.begin(1)
			w.withdraw()
			// A node that holds the same shards as the first is asked for no pins. So only pins keep the uploads elsewhere.
			w.awaitFreed(w.twinOf(1), 3/float64(options.Nodes))

			file := must(io.ReadAll(backedUp))
			if uploads, err := uploadsIn(exported); err != nil || uploads != 2*copiedShards {
				t.Errorf("the export has %d uploads, and ends with %v", uploads, err)
			}
			w.restores(file, 2*copiedShards)
		})
	}
}

// twinOf gives another node that holds the same shards: another voter, since each zone is divided in the same way.
func (w *withdrawal) twinOf(node int) int {
	for i, n := range must(w.admin.Status(w.ctx)).Nodes {
		if n.Voter && i+1 != node {
			return i + 1
		}
	}
	panic("there is only one voter")
}

func TestACopyWhosePinsComeAfterAWithdrawalFailsAndCanBeTakenAgain(t *testing.T) {
	w := newWithdrawal(t, cluster.Options{Nodes: 6, Zones: 3, AllFaults: true})
	var source int
	var owners []int // of the shards that the source does not hold
	for i, n := range must(w.admin.Status(w.ctx)).Nodes {
		if !n.Voter {
			owners = append(owners, i+1)
		} else if !n.Leads {
			source = i + 1
		}
	}
	cut := must(w.cluster.Begin(w.ctx, cluster.Fault{Do: cluster.Cut, Target: cluster.Several(owners...), Peer: fmt.Sprint(source)}))
	backedUp, exported := w.begin(source)
	w.withdraw()
	for _, owner := range owners {
		w.awaitFreed(owner, 0.5)
	}
	ensure(cut.End())
	awaitHealthy(t, w.admin, 1)

	mayRetry := func(err error) bool {
		if err != nil && strings.Contains(err.Error(), replicate.ErrUnreachable.Error()) {
			t.Fatalf("the node came to the other shards before the cut had ended: %v", err)
		}
		return wire.AsRefusal(err) != nil && !wire.IsFinal(err)
	}
	summary, err := backup.Check(backedUp)
	if !mayRetry(err) {
		t.Errorf("the backup lacks %d uploads, and ends with %v", summary.Missing, err)
	}
	uploads, err := uploadsIn(exported)
	if !mayRetry(err) {
		t.Errorf("the export has %d uploads, and ends with %v", uploads, err)
	}

	backedUp, exported = w.begin(source)
	var file bytes.Buffer
	must(file.ReadFrom(backedUp))
	if uploads, err := uploadsIn(exported); err != nil || uploads != copiedShards {
		t.Errorf("the second export has %d uploads, and ends with %v", uploads, err)
	}
	w.restores(file.Bytes(), copiedShards)
}
