package api

import (
	"context"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// askNodesEvery is how often, at most, scrapes make a node ask the others how they are. The monitoring port needs
// no token, so without a limit anyone who reaches it could keep every node busy with handshakes.
const askNodesEvery = time.Second

// recentStatus is the cluster's status as the last scrape found it.
type recentStatus struct {
	mu      sync.Mutex
	status  wire.Status
	askedAt time.Time
}

// reportSurvival gives what status would say at this node. Unlike the other metrics, it needs the other nodes' answers.
func (a *API) reportSurvival(r metrics.Report) {
	recent := &a.recentStatus
	recent.mu.Lock()
	defer recent.mu.Unlock()
	if time.Since(recent.askedAt) >= askNodesEvery {
		recent.status = a.node.Status(context.Background())
		recent.askedAt = time.Now()
	}
	s := recent.status
	r.Flag("cluster_serving", "1 while the cluster takes uploads, as far as this node can see.", s.Serving)
	r.Flag("cluster_healthy", "1 while, besides, nothing is wrong with any node.", s.Healthy)
	const help = "How many nodes, or zones, may suffer each kind of failure now, as far as this node can see."
	r.With("failure", "stop").Gauge("cluster_tolerates", help, float64(s.Tolerates.Stops))
	r.With("failure", "disk_loss").Gauge("cluster_tolerates", help, float64(s.Tolerates.DiskLosses))
	r.With("failure", "reboot").Gauge("cluster_tolerates", help, float64(s.Tolerates.Reboots))
}
