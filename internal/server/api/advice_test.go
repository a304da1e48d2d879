package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAnAnswerSaysThatTheNodeHasTurnedSlowSinceTheRequestCame(t *testing.T) {
	recorder := httptest.NewRecorder()
	write(&response{ResponseWriter: recorder, advisesAll: func() bool { return true }}, http.StatusOK, "application/json", []byte("{}"))
	if recorder.Header().Get(wire.SlowHeader) == "" {
		t.Error("the answer has no advice")
	}
}
