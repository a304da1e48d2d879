package probe

import "github.com/lanternway/logitx/test/crosscheck/api"

// The charges of docs/reference/api.md, for the shape of a trial's uploads.
const (
	payloadBytes = 4 + classes + classes*items + 160
	rowBytes     = 84 + (3*classes+1)/2
)

func (t *trial) used(site *api.Client) int {
	var siteStatus struct {
		UsedBytes int `json:"used_bytes"`
	}
	t.want("the site's standing", t.ask(site, "GET", "/site", nil, &siteStatus), "yes")
	return siteStatus.UsedBytes
}

func exactQuota(t *trial) {
	const threeRevisions = 3*payloadBytes + 2*rowBytes
	t.create(api.Object{"site_quota_bytes": threeRevisions - 1})
	t.want("a first revision", t.send(t.a, frame(0, 1, 1)), "0:1:a")
	t.want("a second", t.send(t.a, frame(0, 2, 1)), "0:2:a")
	t.want("the use of two", t.used(t.a), 2*payloadBytes+rowBytes)
	t.want("a third, with a byte too few", t.send(t.a, frame(0, 3, 1)), "over_quota")
	t.want("its lookup", t.lookUp(t.a, frame(0, 3, 1)), "not_received")
	t.want("retries", t.post(t.a, frame(0, 1, 1).Plain(), frame(0, 2, 1).Plain()), "0:1:a 0:2:a")
	t.want("an upload that another rule refuses", t.send(t.a, frame(0, 3, 9)), "future_generation")
	t.want("another site", t.send(t.b, frame(0, 1, 1)), "0:3:b")

	t.amend("a", api.Object{"quota_bytes": threeRevisions})
	t.want("the third, with exactly enough", t.send(t.a, frame(0, 3, 1)), "0:4:a")
	t.want("a shard that the site has not sent before", t.send(t.a, frame(1, 3, 1)), "1:1:a")
	t.want("a fourth", t.send(t.a, frame(0, 4, 1)), "over_quota")

	t.want("raising the exchange's quota", t.ask(t.admin, "PATCH", "", api.Object{"site_quota_bytes": 1 << 20}, nil), "yes")
	t.want("the fourth, under the site's own quota", t.send(t.a, frame(0, 4, 1)), "over_quota")
	t.amend("a", api.Object{"quota_bytes": 0})
	t.want("the fourth, under the exchange's", t.send(t.a, frame(0, 4, 1)), "0:5:a")
}

func withdrawalReleases(t *trial) {
	t.create(nil)
	t.want("two revisions", t.post(t.a, frame(0, 1, 1).Plain(), frame(0, 2, 1).Plain()), "0:1:a 0:2:a")
	t.want("the same content from another site", t.send(t.b, frame(0, 2, 1)), "0:3:b")
	t.amend("a", api.Object{"withdraw": true})
	for _, version := range []string{"1", "3"} {
		t.want("before the erasure, the labels of version "+version, t.ask(t.reader, "GET", "/shards/0/versions/"+version+"?labels=exact", nil, nil), "yes")
	}
	t.amend("a", api.Object{"withdraw": true, "erase": true})
	t.want("the use of a withdrawn site", t.used(t.a), rowBytes)
	t.amend("a", api.Object{"withdraw": false})
	t.want("two more revisions", t.post(t.a, frame(0, 3, 1).Plain(), frame(0, 4, 1).Plain()), "0:5:a 0:6:a")
	for version, labels := range map[string]string{"1": "too_old", "3": "too_old", "4": "yes", "5": "yes"} {
		t.want("the list of version "+version, t.ask(t.reader, "GET", "/shards/0/versions/"+version, nil, nil), "yes")
		t.want("the labels of version "+version, t.ask(t.reader, "GET", "/shards/0/versions/"+version+"?labels=exact", nil, nil), labels)
	}
}
