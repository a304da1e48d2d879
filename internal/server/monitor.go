package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/server/metrics"
)

// monitorBytes is the memory for the connections of the monitoring port.
const monitorBytes = 16 << 20

// serveMonitor serves plain HTTP until ctx ends, if the node has a port for monitoring.
func serveMonitor(ctx context.Context, cfg *config.Node, env Env, handler http.Handler, m *metrics.Metrics) error {
	if cfg.MonitorListen == "" {
		return nil
	}
	port, err := listen(cfg.MonitorListen, guard.Limits{Connections: guard.MonitorConnections(), Bytes: monitorBytes}, env.Log, env.WrapListener)
	if err != nil {
		return fmt.Errorf("opening the port for monitoring: %w", err)
	}
	watchLimit(ctx, env.Log, m, "monitor_connections", &port.Evictions)
	server := &http.Server{
		Handler:      handler,
		ReadTimeout:  10 * time.Second,
		WriteTimeout: api.WriteTimeout,
		IdleTimeout:  2 * time.Minute,
	}
	guard.Attach(server)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(port); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serving the port for monitoring: %w", err)
	}
	return nil
}

// reportExpiry asks for the certificate as a handshake does, so it tells of the one in use and not of a file.
func reportExpiry(r metrics.Report, port string, c *tls.Config) {
	if shown, err := c.GetCertificate(nil); err == nil {
		r.With("port", port).Gauge("certificate_expiry_timestamp_seconds", "When the certificate in use ends.", float64(shown.Leaf.NotAfter.Unix()))
	}
}
