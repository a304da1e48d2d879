package exchange_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// The sites fill several pages of each shard, and there are more slots than chains of unsaved rows.
func TestManySlotsAreKeptApart(t *testing.T) {
	const sites, shards = 200, 700
	h, enrol := newHarness(t), &exchange.Enrol{Role: wire.RoleSite}
	for site := range sites {
		name := fmt.Sprint("s", site)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
	}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: 1}}}))
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: enrol}))
	for _, site := range enrol.List { // so that no cap makes two declared counts the same
		uncap := &exchange.Amend{Role: wire.RoleSite, Name: site.Name, Amendment: wire.Amendment{PositivesCap: new(uint32(1024))}}
		h.apply(h.adminOp("x", exchange.AdminOp{Amend: uncap}))
	}
	e := h.state.Exchanges[0]
	upload := func(site, shard uint32, revision uint64) exchange.Upload {
		return exchange.Upload{
			Site: site, Serial: e.Sites[site].Serial, Shard: shard, Revision: revision, Generation: 1,
			Digest: wire.Digest{byte(site), byte(shard), byte(shard >> 8), byte(revision)}, Positives: []byte{byte((site + shard) % 11)},
		}
	}
	for revision := range uint64(2) {
		var uploads []exchange.Upload
		for _, i := range rand.New(rand.NewPCG(1, revision)).Perm(sites * shards) {
			uploads = append(uploads, upload(uint32(i%sites), uint32(i/sites), revision+1))
		}
		h.state.Submit(0, uploads)
	}
	var v exchange.Version
	for shard := range uint32(shards) {
		searches := make([]exchange.Search, sites)
		for site := range searches {
			searches[site] = exchange.Search{Site: uint32(site), MaxRevision: 2, MaxVersion: math.MaxUint64}
		}
		if err := h.state.SearchRecent(0, shard, searches); err != nil {
			t.Fatal(err)
		}
		if refusal := e.Newest(shard, &v); refusal != nil || len(v.List) != sites {
			t.Fatalf("shard %d lists %d: %v", shard, len(v.List), refusal)
		}
		for site := range uint32(sites) {
			if u := upload(site, shard, 2); v.Digests[site] != u.Digest || v.List[site].Positives[0] != u.Positives[0] {
				t.Fatalf("site %d of shard %d is listed as %+v", site, shard, v.List[site])
			}
			if r := searches[site].Found; r == nil || r.Digest != upload(site, shard, 1).Digest {
				t.Fatalf("site %d of shard %d has the earlier receipt %+v", site, shard, r)
			}
		}
	}
}
