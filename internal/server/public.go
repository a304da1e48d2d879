package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/config"
)

// servePublic serves clients until ctx ends, and returns once no request is being handled.
func servePublic(ctx context.Context, cfg *config.Node, env Env, handler http.Handler) error {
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
		ErrorLog:       slog.NewLogLogger(env.Log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	env.Log.Info("listening", "address", cfg.Self().Public)
	err = server.Serve(tls.NewListener(listener, tlsConfig))
	_ = server.Close()
	handling.Lock() // for good: the stores are about to close
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
