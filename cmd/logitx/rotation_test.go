package main

import (
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// A node with an empty disk knows the administrator's token only from its file.
func TestANodeWithAnEmptyDiskRefusesTheAdministratorsFirstTokenOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	t.Run("a file from before", func(t *testing.T) {
		askEmptyNodeAfterRotation(t, func(d desk) { ensure(os.RemoveAll(d.file("node3"))) })
	})
	t.Run("a new file", func(t *testing.T) {
		askEmptyNodeAfterRotation(t, func(d desk) {
			d.run("node replace node3 https://127.0.0.1:9443,127.0.0.1:9444 --dir . --data-dir fresh --timeout 2m")
		})
	})
}

func askEmptyNodeAfterRotation(t *testing.T, empty func(desk)) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	old := d.client("admin.json")
	d.run("admin rotate --timeout 2m")
	empty(d)
	// It listens where the others do not look for it, so it goes on waiting.
	cfg := must(config.Load(d.file("node3.json")))
	addresses := must(local.Addresses(1))
	cfg.PeerListen, cfg.PublicListen = addresses[0].Peer, addresses[0].Public[len("https://"):]
	ensure(cfg.Save(d.file("node3.json")))
	d.serve(3)

	direct := &http.Client{Transport: &http.Transport{TLSClientConfig: must(client.TLSConfig(old.Credentials())), DisableKeepAlives: true}}
	ask := func(token, path string) (status int) {
		await(t, "node3 to listen", func() bool {
			r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, addresses[0].Public+path, nil))
			r.Header.Set("Authorization", "Bearer "+token)
			resp, err := direct.Do(r)
			if err == nil {
				status = resp.StatusCode
				resp.Body.Close()
			}
			return err == nil
		})
		return status
	}
	for _, path := range []string{"/v1/status", "/metrics"} {
		if ask(old.Credentials().Token, path) == http.StatusOK {
			t.Errorf("%s answers the token that was replaced", path)
		}
	}
	if status := ask(d.client("admin.json").Credentials().Token, "/v1/status"); status != http.StatusOK {
		t.Errorf("/v1/status answers the administrator's present token with %d", status)
	}
}

// An attempt that failed has left its token behind, with the addresses that the nodes had then.
func TestARotationTakesOnlyTheTokenFromAnEarlierAttempt(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.withSite()
	for file, command := range map[string]string{
		"admin.json": "admin rotate",
		"site.json":  "site rotate clinic-7 --exchange xray --out site.json",
	} {
		want := must(config.LoadCredentials(d.file("%s", file)))
		want.Token = wire.NewToken()
		earlier := want
		earlier.Addresses = []string{"https://127.0.0.1:1"}
		ensure(config.WriteJSON(d.file("%s.pending", file), earlier))
		d.run(command + " --timeout 20s")
		if got := must(config.LoadCredentials(d.file("%s", file))); got.Token != want.Token || !slices.Equal(got.Addresses, want.Addresses) {
			t.Errorf("%s has another token, or the addresses %v", file, got.Addresses)
		}
	}
}
