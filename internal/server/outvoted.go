package server

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// runOutvoted is all that a node does once it has been found to differ from a majority. It opens none of its stores, so
// nothing can change its disk, and it does not open the port for clients. To the ledger it is a dead node. It keeps
// running only to tell `logitx status` and the monitoring why, which a process that had exited could not do.
func runOutvoted(ctx context.Context, cfg *config.Node, env Env, outvoted *ledger.Outvoted) error {
	why := outvoted.Why + ". It has stopped, and keeps its disk as it is, which may hold receipts that the other nodes lack, " +
		"and the last copies of uploads. `logitx node salvage` lists the receipts. Do not empty its disk; see \"When replicas differ\" in docs/troubleshooting.md"
	env.Log.Error("this node has diverged, and answers nothing until an operator acts", "why", why)

	peerTLS, err := cfg.PeerTLS()
	if err != nil {
		return err
	}
	peerTLS.Time = env.WallClock
	network, err := peer.Listen(cfg.Name, cfg.PeerListen, peerTLS, env.Dial)
	if err != nil {
		return fmt.Errorf("opening the port for other nodes: %w", err)
	}
	defer network.Close()
	self := cfg.Self()
	node.ServeStatus(network, wire.NodeStatus{
		Name: self.Name, Address: self.Public, Peer: self.Peer, Build: wire.ThisBuild(),
		State: wire.NodeDiverged, Why: why, NeedsOperator: true, Applied: outvoted.Applied,
	})

	m := metrics.New()
	m.Watch(func(r metrics.Report) { r.Readiness(false, true) })
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", m)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this node has diverged: "+why, http.StatusServiceUnavailable)
	})
	if err := serveMonitor(ctx, cfg, env, mux, m); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
