package api_test

import (
	"net/http"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// The site must outrun the refill of its allowance, which in real time depends on the machine.
func TestVirtualASiteCannotFloodTheLogWithModels(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := cluster.StartTest(t, cluster.Options{Nodes: 3})
		admin := need(client.New(c.Admin(), client.Options{}))
		defer admin.Close()
		settings := wire.Settings{Name: "x", Classes: []string{"a", "b"}, Shards: 3, ItemsPerShard: 100}
		x := need(admin.CreateExchange(t.Context(), wire.NewExchange{Settings: settings}))
		enrol := func(name string) *client.Client {
			site := admin.NewCredentials(wire.RoleSite, name, x)
			need(admin.EnrolSites(t.Context(), "x", []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(site.Token)}}))
			enrolled := need(client.New(site, client.Options{}))
			t.Cleanup(enrolled.Close)
			return enrolled
		}
		looper, honest := enrol("looper"), enrol("honest")
		var models wire.Models
		for i := range uint64(wire.MaxModels) {
			models.Models = append(models.Models, wire.Model{ID: 1<<63 + i, Revision: 1<<50 + i, Generation: 1})
		}
		ask := func(site *client.Client) error {
			return site.CallAt(t.Context(), 0, http.MethodPost, client.ExchangePath("x")+"/models", models, nil)
		}
		const mostRequests = 10_000
		var err error
		for asked := 0; asked < mostRequests && err == nil; asked++ {
			err = ask(looper)
		}
		if r := wire.AsRefusal(err); r == nil || r.Reason != wire.Overloaded || r.Numbers["wasted_bytes"] == 0 {
			t.Fatalf("the flood ended with %v", err)
		}
		if err := ask(honest); err != nil {
			t.Errorf("another site was refused: %v", err)
		}
	})
}
