package node_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/api"
	"github.com/lanternway/logitx/internal/wire"
)

// scatteredCrowd has three clinics, each of which is absent from one of the three shards.
func scatteredCrowd(t *testing.T) *crowd {
	c := newCrowd(startNodes(t, 1, node.ListThresholds{})[0], 3, 3, oneValue)
	for i, site := range c.sites {
		for shard := range c.shards {
			if int(shard) == i {
				continue
			}
			c.awaitReceipt(c.send(site, 1, wire.Frame{Shard: shard, Revision: 1, Content: c.contentOf(byte(10 * i))}))
		}
	}
	return c
}

// published gives what any participant can read of each shard: its labels, and the names in its list.
func (c *crowd) published() (labels [][]byte, names [][]string) {
	barrier := c.barrier()
	for shard := range c.shards {
		q := node.Query{Shard: shard, Labels: wire.ExactLabels, List: true}
		var encoded []byte
		require(c.t, c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, q, func(v *wire.Version) { encoded = wire.AppendVersion(nil, v) }))
		v, err := wire.ParseVersion(encoded)
		require(c.t, err)
		var listed []string
		for _, line := range v.List {
			listed = append(listed, line.Site)
		}
		labels, names = append(labels, v.Labels), append(names, listed)
	}
	return labels, names
}

func (c *crowd) amend(name string, a wire.Amendment) {
	c.administer(crowdExchange, exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: a}})
}

// The limit ADM-12.
func TestAMuteChangesTheLabelsOfJustItsClinicsShards(t *testing.T) {
	c := scatteredCrowd(t)
	before, names := c.published()
	c.amend("site1", wire.Amendment{Mute: &wire.MuteChange{Class: "c0"}})
	after, _ := c.published()
	for shard := range after {
		if bytes.Equal(before[shard], after[shard]) == slices.Contains(names[shard], "site1") {
			t.Errorf("shard %d lists %v, and its labels have changed: %v", shard, names[shard], !bytes.Equal(before[shard], after[shard]))
		}
	}
}

// The limit REC-5.
func TestListsShowWhichSiteWasWithdrawn(t *testing.T) {
	c := scatteredCrowd(t)
	_, before := c.published()
	c.amend("site1", wire.Amendment{Withdraw: new(true)})
	_, after := c.published()
	if left := slices.DeleteFunc(before[0], func(name string) bool { return slices.Contains(after[0], name) }); !slices.Equal(left, []string{"site1"}) {
		t.Errorf("%v have left the list", left)
	}
}

func TestANodeThatHasMissedARotationShowsTheOldTokenNoStatus(t *testing.T) {
	nodes := startNodes(t, 3, node.ListThresholds{})
	nodes[1].principal(adminToken)
	nodes[1].applying.shut()
	nodes[0].administer("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("next"))})
	request, response := httptest.NewRequest(http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+adminToken)
	api.New(nodes[1].Node, slog.New(slog.DiscardHandler)).ServeHTTP(response, request)
	if response.Code == http.StatusOK {
		t.Error("the old token gets the status")
	}
}
