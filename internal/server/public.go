package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/server/metrics"
)

const (
	// unprotectedBytes is the memory for connections that have shown no token, or more of one than it protects.
	// Room for one more connection is added for each enrolled site, so that all of them can reconnect at once.
	unprotectedBytes = 80 << 20
	// unsentBytes is how much of an answer waits in the kernel for a slow caller.
	unsentBytes = 128 << 10
	// idleTimeout is long, because a new connection costs a satellite site seconds.
	idleTimeout = 5 * time.Minute
)

// servePublic serves clients until ctx ends, and returns once no request is being handled.
func servePublic(ctx context.Context, cfg *config.Node, env Env, handler *api.API, enrolledSites func() int) error {
	tlsConfig, err := cfg.PublicTLS()
	if err != nil {
		return err
	}
	tlsConfig.Time = env.WallClock
	tlsConfig.NextProtos = []string{"http/1.1"}
	port, err := listen(cfg.PublicListen, guard.Limits{Connections: guard.PublicConnections(), Bytes: unprotectedBytes}, env.Log, env.WrapListener)
	if err != nil {
		return fmt.Errorf("opening the port for clients: %w", err)
	}
	port.Overloaded = handler.Overloaded
	port.Rations = handler
	makeRoomForSites := func() { port.SetBytes(unprotectedBytes + int64(enrolledSites())*guard.ConnectionBytes) }
	makeRoomForSites()
	go func() {
		for pace.Sleep(ctx, time.Second) {
			makeRoomForSites()
		}
	}()
	var handling sync.RWMutex
	logged := reportPanics(env.Panics, handler)
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !handling.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer handling.RUnlock()
			logged.ServeHTTP(w, r)
		}),
		ReadHeaderTimeout: 30 * time.Second,
		ReadTimeout:       api.ReadTimeout,
		WriteTimeout:      api.WriteTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(env.Log.Handler(), slog.LevelDebug),
	}
	guard.Attach(server)
	watchLimit(ctx, env.Log, handler.Metrics, "public_connections", &port.Evictions)
	handler.Metrics.Watch(func(r metrics.Report) {
		open, bytes := port.Load()
		r.Gauge("connections", "Open on the public port.", float64(open))
		r.Gauge("unprotected_connection_bytes", "The estimated memory of those that no token protects.", float64(bytes))
		reportExpiry(r, "public", tlsConfig)
	})
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	env.Log.Info("listening", "address", cfg.Self().Public)
	err = server.Serve(tls.NewListener(port, guard.PaceHandshakes(tlsConfig, runtime.GOMAXPROCS(0)/2)))
	_ = server.Close()
	handling.Lock() // for good: the stores are about to close
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
