package main

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/link"
)

func TestLinksSwitchApart(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	dir := t.TempDir()
	direct := filepath.Join(dir, "site.json")
	if err := config.WriteJSON(direct, wire.Credentials{Format: wire.Format, Token: "t", Addresses: []string{server.URL}}); err != nil {
		t.Fatal(err)
	}
	board := linkBoard{stations: map[string]*link.Station{}}
	obey := func(order linkOrder) linkReport {
		t.Helper()
		report, err := board.obey(order)
		if err != nil {
			t.Fatal(err)
		}
		return report
	}
	reaches := func(name string) bool {
		t.Helper()
		credentials, err := config.LoadCredentials(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		response, err := server.Client().Get(credentials.Addresses[0])
		return err == nil && response.Body.Close() == nil
	}
	for _, name := range []string{"a", "b"} {
		obey(linkOrder{Do: "add", Name: name, Kbit: 10_000, RTT: "2ms", Credentials: direct, Out: filepath.Join(dir, name)})
		defer board.stations[name].Close()
	}

	obey(linkOrder{Do: "down", Name: "a"})
	if a, b := reaches("a"), reaches("b"); a || !b {
		t.Errorf("with only a down, a reaches: %v, b reaches: %v", a, b)
	}
	obey(linkOrder{Do: "up", Name: "a"})
	if !reaches("a") {
		t.Error("a is up, and does not reach")
	}
	if report := obey(linkOrder{Do: "stats", Name: "a"}); report.SentBytes == 0 || report.ReceivedBytes == 0 {
		t.Errorf("counted nothing: %+v", report)
	}
}
