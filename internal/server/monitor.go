package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/guard"
	"github.com/lanternway/logitx/internal/metrics"
)

// serveMonitor serves plain HTTP until ctx ends, if the node has a port for monitoring.
func serveMonitor(ctx context.Context, cfg *config.Node, handler http.Handler) error {
	if cfg.MonitorListen == "" {
		return nil
	}
	server := &http.Server{Addr: cfg.MonitorListen, Handler: handler, ReadTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	guard.LimitConnections(server, 64)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("opening the port for monitoring: %w", err)
	}
	return nil
}

// reportExpiry asks for the certificate as a handshake does, so it tells of the one in use and not of a file.
func reportExpiry(r metrics.Report, port string, c *tls.Config) {
	if shown, err := c.GetCertificate(nil); err == nil {
		r.With("port", port).Gauge("certificate_expiry_timestamp_seconds", "When the certificate in use ends.", float64(shown.Leaf.NotAfter.Unix()))
	}
}
