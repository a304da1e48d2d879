package server

import (
	"net/http"

	"github.com/lanternway/logitx/internal/base/panics"
)

// reportPanics is needed because net/http logs a panic among the callers' failed handshakes, which are only for debugging.
func reportPanics(catcher *panics.Catcher, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			if cause != http.ErrAbortHandler {
				catcher.Report("a request", panics.Wrap(cause))
			}
			panic(http.ErrAbortHandler)
		}()
		next.ServeHTTP(w, r)
	})
}
