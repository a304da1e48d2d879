package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/logitx/internal/api"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/guard"
	"github.com/lanternway/logitx/internal/metrics"
)

// maxConnections leaves a quarter of the process's files for its disk and its peers.
func maxConnections() int {
	const most = 1 << 16
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return most
	}
	return int(min(most, files.Cur/4*3))
}

// servePublic serves clients until ctx ends, and returns once no request is being handled.
func servePublic(ctx context.Context, cfg *config.Node, env Env, handler http.Handler, m *metrics.Metrics) error {
	tlsConfig, err := cfg.PublicTLS()
	if err != nil {
		return err
	}
	tlsConfig.Time, tlsConfig.NextProtos = env.WallClock, []string{"h2", "http/1.1"}
	listener, err := net.Listen("tcp", cfg.PublicListen)
	if err != nil {
		return fmt.Errorf("opening the port for clients: %w", err)
	}
	var handling sync.RWMutex
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !handling.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer handling.RUnlock()
			handler.ServeHTTP(w, r)
		}),
		// Bodies have deadlines of their own, which move as long as a slow link delivers.
		ReadHeaderTimeout: 30 * time.Second,
		// A new connection costs a satellite site seconds.
		IdleTimeout:    5 * time.Minute,
		MaxHeaderBytes: 16 << 10,
		HTTP2:          &http.HTTP2Config{MaxReceiveBufferPerStream: api.Window},
		ErrorLog:       slog.NewLogLogger(env.Log.Handler(), slog.LevelDebug),
	}
	connections := guard.LimitConnections(server, maxConnections())
	m.Watch(func(r metrics.Report) {
		open, evicted := connections.Count()
		r.Gauge("connections", "Open on the public port.", float64(open))
		r.Counter("connections_evicted_total", "Closed to stay within the limit.", float64(evicted))
		reportExpiry(r, "public", tlsConfig)
	})
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	env.Log.Info("listening", "address", cfg.Self().Public)
	err = server.Serve(guard.Listener(listener, tlsConfig))
	_ = server.Close()
	handling.Lock() // for good: the stores are about to close
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
