package main

import (
	"fmt"
	"net/http"
	"testing"
)

func TestTheSiteListSaysWhoHasYetToLearnANewNodesAddress(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.run(smallExchange)
	call := func(name, route string) {
		ensure(d.client(name+".json").Call(t.Context(), http.MethodGet, "/v1/exchanges/x/"+route, nil, nil))
	}
	for _, name := range []string{"back", "away", "never"} {
		d.run(fmt.Sprintf("site add %s --exchange x --out %[1]s.json", name))
	}
	want := func(knowledge string) {
		t.Helper()
		var got string
		for _, site := range must(d.client("admin.json").Sites(t.Context(), "x")) {
			if site.KnowsAddresses != nil {
				got += fmt.Sprint(site.Name, " ", *site.KnowsAddresses, "; ")
			}
		}
		if got != knowledge {
			t.Errorf("the list says %q, and not %q", got, knowledge)
		}
	}
	call("back", "site")
	call("away", "site")
	want("back true; away true; ")
	d.run("node add node2 --dir . --timeout 2m " + unusedHost())
	want("back false; away false; ")
	call("back", "shards")
	want("back true; away false; ")
	d.run("site list --exchange x", "enrolled, old addresses")
}
