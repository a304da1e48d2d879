package server

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/server/metrics"
)

// A limit is looked at every checkLimitEvery, and after a line in the log it is left alone for logLimitEvery.
const (
	checkLimitEvery = time.Second
	logLimitEvery   = time.Minute
)

// listen opens a port for HTTP.
func listen(address string, limits guard.Limits, log *slog.Logger, wrap func(net.Listener) net.Listener) (*guard.Port, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if tcp, ok := listener.(*net.TCPListener); ok { // a test in virtual time has no kernel under its port
		if err := guard.LimitUnsent(tcp, unsentBytes); err != nil {
			log.Info("the kernel will buffer more for callers that do not read", "address", address, "error", err)
		}
	}
	return guard.Limit(wrap(listener), limits), nil
}

// watchLimit reports the hits of a limit in the metrics and, until ctx ends, in the log.
func watchLimit(ctx context.Context, log *slog.Logger, m *metrics.Metrics, name string, hits *guard.Hits) {
	m.Watch(func(r metrics.Report) {
		count, _ := hits.Read()
		r.With("limit", name).Counter("limit_hits_total", "Connections closed and requests refused to keep one caller from stopping the others.", float64(count))
	})
	go func() {
		var logged uint64
		for pace.Sleep(ctx, checkLimitEvery) {
			count, last := hits.Read()
			if count == logged {
				continue
			}
			log.Warn("a limit on callers was reached; it goes unlogged for a minute", "limit", name, "times", count-logged, "last", last)
			logged = count
			pace.Sleep(ctx, logLimitEvery)
		}
	}()
}
