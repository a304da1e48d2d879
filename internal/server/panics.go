package server

import (
	"log/slog"
	"net/http"
	"runtime/debug"
	"sync"
	"time"
)

// PanicMessage is logged when the handling of a request panics.
const PanicMessage = "a bug in logitx has ended a request without an answer; please report this line. More go unlogged for a minute"

// logPanics is needed because net/http logs a panic among the callers' failed handshakes, which are only for debugging.
func logPanics(log *slog.Logger, next http.Handler) http.Handler {
	var mu sync.Mutex
	var loggedAt time.Time
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if cause != http.ErrAbortHandler && time.Since(loggedAt) >= logLimitEvery {
				loggedAt = time.Now()
				log.Error(PanicMessage, "panic", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}()
		next.ServeHTTP(w, r)
	})
}
