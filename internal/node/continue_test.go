package node_test

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// advising is the response of a node that is slow.
type advising struct{ http.ResponseWriter }

func (w advising) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w advising) Header() http.Header {
	w.ResponseWriter.Header().Set(wire.SlowHeader, "true")
	return w.ResponseWriter.Header()
}

func TestASlowNodeTellsAClientThatAsksToContinue(t *testing.T) {
	handler := api.New(startCluster(t, 1)[0].Node, slog.New(slog.DiscardHandler))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(advising{w}, r) }))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST /v1/exchanges/%s/uploads HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n"+
		"Expect: 100-continue\r\nContent-Length: 100\r\n\r\n", exchangeName, siteName)
	require(t, err)
	first, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require(t, err)
	if first.StatusCode != http.StatusContinue {
		t.Errorf("the first answer is %s", first.Status)
	}
}
