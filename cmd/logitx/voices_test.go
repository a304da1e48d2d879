package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestTheOperatorIsWarnedUntilThereAreEnoughVoices(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	x := d.modelledExchange()
	scrape := func() string { return string(must(x.ask(x.admin, 0, http.MethodGet, "/metrics", nil))) }

	x.publish("hospital0", x.task.Honest(0, 0.6))
	x.publish("hospital1", x.task.Honest(1, 0.6))
	d.run("exchange quality xray", "On 6 of 6 shards there are fewer than three voices")
	await(t, "status and the metrics to warn", func() bool {
		return strings.Contains(d.run("status"), "In exchange xray, some shards or classes have fewer than three voices") &&
			strings.Contains(scrape(), `logitx_shards_with_few_voices{exchange="xray"} 6`)
	})

	// Three hospitals are all that this network has, so it is not asked for eight until it enrols more.
	x.publish("hospital2", x.task.Honest(2, 0.6))
	await(t, "the warning to go", func() bool {
		return !strings.Contains(d.run("status"), "some shards or classes") && !strings.Contains(d.run("exchange quality xray"), "of 6 shards")
	})
	for i := 3; i < 10; i++ {
		d.run(fmt.Sprintf("site add hospital%d --exchange xray --kind hospital --out hospital%[1]d.json", i))
	}
	d.run("exchange quality xray", "On 6 of 6 shards there are fewer than 8 hospitals")
	await(t, "the metrics to warn", func() bool {
		return strings.Contains(scrape(), `logitx_shards_with_few_hospitals{exchange="xray"} 6`)
	})
}
