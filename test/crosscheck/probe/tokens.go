package probe

import (
	"strings"

	"github.com/lanternway/logitx/test/crosscheck/api"
)

func roles(t *trial) {
	t.create(nil)
	other := &trial{ctx: t.ctx, admin: t.admin, name: t.name + "-other"}
	other.create(nil)
	t.want("an upload", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	callers := map[string]*api.Client{"owner": t.a, "site": t.b, "reader": t.reader, "admin": t.admin,
		"foreigner": other.a, "stranger": t.admin.As("unknown")}
	receipt := "/receipts/" + t.name + ":0:1:a"
	for route, allowed := range map[string]string{
		"/shards/0": "owner site reader admin", "/shards/0/versions/1": "owner site reader admin",
		receipt: "owner reader admin", receipt + "/content": "owner admin", "/site": "owner site",
		"/lost":               "owner site admin",
		"/calibrations?ids=1": "reader admin", "/quality": "admin",
		"/export": "reader admin", "/export?uploads=true": "admin",
		"/sites": "admin", "/coverage": "admin", "/v1/status": "admin", "/v1/audit-log": "admin", "/v1/exchanges": "admin",
	} {
		for name, caller := range callers {
			want := []any{"forbidden"}
			if strings.Contains(allowed, name) {
				want = []any{"yes"}
			} else if name == "stranger" {
				want = []any{"bad_token"}
			}
			t.want(name+" at "+route, t.ask(caller, "GET", route, nil, nil), want...)
		}
	}
	for _, name := range []string{"reader", "admin", "foreigner"} {
		t.want("an upload by "+name, t.send(callers[name], frame(0, 2, 1)), "forbidden")
	}
	t.want("a site that amends itself", t.ask(t.a, "PATCH", "/sites/a", api.Object{"positives_cap": 1024}, nil), "forbidden")
	t.want("another's receipt under one's own name", t.ask(t.b, "GET", "/receipts/"+t.name+":0:1:b/content", nil, nil), "not_found")
	t.want("a receipt of another exchange", other.ask(other.a, "GET", receipt+"/content", nil, nil), "not_found", "forbidden", "malformed")
	t.want("another site's lookup", t.lookUp(t.b, frame(0, 1, 1)), "not_received")
	var receiptStatus api.ReceiptStatus
	t.ask(t.reader, "GET", receipt, nil, &receiptStatus)
	t.want("the digest that a reader is told", receiptStatus.Digest, "")
	t.failures = append(t.failures, other.failures...)
}

func revokedWhileOpen(t *trial) {
	t.create(nil)
	body, outcomes := t.stream(t.a)
	defer body.Close()
	body.Write(frame(0, 1, 1).Plain())
	t.want("before", <-outcomes, "0:1:a")
	t.amend("a", api.Object{"revoke": true})
	body.Write(frame(0, 2, 1).Plain())
	t.want("after", <-outcomes, "bad_token", "")
	t.call(func(node int) error { return t.admin.Enrol(node, t.name, "site", "a", "b") })
	t.want("after the enrolment is repeated", t.send(t.a, frame(0, 3, 1)), "bad_token")
	t.want("the receipt from before stays", t.newest(0).Number, 1)
	t.amend("a", api.Object{"token_hash": api.Digest([]byte(t.a.Token + "2"))})
	t.want("a retry with a new token", t.send(t.a.As(t.a.Token+"2"), frame(0, 1, 1)), "0:1:a")
}
