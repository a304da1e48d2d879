package server

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/base/panics"
)

func TestAPanicEndsItsRequestAndIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	var cause any
	handler := reportPanics(panics.NewCatcher(slog.New(slog.NewTextHandler(&log, nil))), http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(cause) }))
	for _, cause = range []any{http.ErrAbortHandler, "first", "second"} {
		func() {
			defer func() {
				if got := recover(); got != http.ErrAbortHandler {
					t.Errorf("the request ended with %v", got)
				}
			}()
			handler.ServeHTTP(nil, nil)
		}()
	}
	got := log.String()
	if strings.Count(got, panics.Message) != 1 || !strings.Contains(got, "panic=first") || !strings.Contains(got, "panics_test.go") {
		t.Errorf("the log has %q", got)
	}
}
