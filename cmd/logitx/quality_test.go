package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// modelledExchange is the exchange "xray" of a synthetic task, on a running cluster.
type modelledExchange struct {
	desk
	task      *qualitytest.Task
	admin     *client.Client
	sites     map[string]*client.Client
	revisions map[string]uint64
}

func (d desk) modelledExchange() *modelledExchange {
	x := &modelledExchange{
		desk: d, task: &qualitytest.Task{Classes: 4, Shards: 6, Items: 500, ValidationItems: 2000, Spread: 1.2},
		admin: d.client("admin.json"), sites: map[string]*client.Client{}, revisions: map[string]uint64{},
	}
	must(x.admin.CreateExchange(d.Context(), x.task.Exchange("xray")))
	return x
}

// publish has a new model of a site scored, and uploads every shard. A site's kind is its name without the number.
func (x *modelledExchange) publish(name string, m qualitytest.Model) {
	if x.sites[name] == nil {
		x.run(fmt.Sprintf("site add %s --exchange xray --kind %s --out %[1]s.json", name, strings.TrimRight(name, "0123456789")))
		x.sites[name] = x.client(name + ".json")
	}
	x.revisions[name]++
	site, classes := x.sites[name], x.task.Classes
	frameOf := func(shard uint32, values []byte) wire.Frame {
		content := wire.NewContent(1, bytes.Repeat([]byte{wire.UndeclaredPositives}, classes), values)
		return wire.Frame{Shard: shard, Revision: x.revisions[name], Content: content}
	}
	must(site.Score(x.Context(), "xray", wire.InitialValidationSet, frameOf(0, m(qualitytest.Validation)), classes))
	var frames []byte
	for shard := range x.task.Shards {
		frames = wire.AppendFrame(frames, frameOf(uint32(shard), m(shard)), classes, wire.Plain)
	}
	node := 0
	await(x.T, "every receipt", func() bool {
		node = (node + 1) % len(site.Credentials().Addresses)
		answers, _ := x.ask(site, node, http.MethodPost, client.ExchangePath("xray")+"/uploads", frames)
		return bytes.Count(answers, []byte(`"receipt"`)) == x.task.Shards
	})
}

// ask makes one request of one node, numbered from 0.
func (x *modelledExchange) ask(c *client.Client, node int, method, path string, body []byte) ([]byte, error) {
	resp, err := c.Send(must(c.NewRequest(x.Context(), node, method, path, bytes.NewReader(body))))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// awaitWarnings waits until a node, numbered from 0, names these sites and no others, and has figures.
func (x *modelledExchange) awaitWarnings(node int, want map[string][]wire.WarningKind) (q wire.Quality) {
	x.Helper()
	await(x.T, fmt.Sprintf("node%d to give the warnings %v", node+1, want), func() bool {
		q = wire.Quality{}
		answer, err := x.ask(x.admin, node, http.MethodGet, client.ExchangePath("xray")+"/quality", nil)
		if err != nil || json.Unmarshal(answer, &q) != nil {
			return false
		}
		given := map[string][]wire.WarningKind{}
		for _, site := range q.Sites {
			if len(site.Warnings) > 0 {
				given[site.Name] = site.WarningKinds
			}
		}
		return q.ValidationAUROC != nil && maps.EqualFunc(given, want, slices.Equal)
	})
	return q
}

func (x *modelledExchange) toldTo(site string) []string {
	answer := must(insist(x.desk, func() ([]byte, error) {
		return x.ask(x.sites[site], 0, http.MethodGet, client.ExchangePath("xray")+"/site", nil)
	}))
	return parse[wire.SiteStatus](string(answer)).Warnings
}

func TestFaultySitesAreNamedByEveryNodeUntilTheyAreMended(t *testing.T) {
	for name, flags := range map[string]string{"three nodes": "--nodes 3", "zones": "--nodes 6 --zones 3"} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			d.dev(flags)
			x := d.modelledExchange()
			nodes := len(x.admin.Credentials().Addresses)
			for i := range uint64(4) {
				x.publish(fmt.Sprint("hospital", i), x.task.Honest(i, 0.6))
			}
			x.publish("clinic0", x.task.Honest(10, 1))
			x.awaitWarnings(0, nil)
			d.run("exchange quality xray --sites", "the consensus has an AUROC of 0.7", "None of the 5 sites has a warning", "class3", "clinic0")

			honest := x.task.Honest(0, 0.6)
			x.publish("hospital0", qualitytest.OnShards(honest, x.task.Shuffled(honest)))
			x.publish("clinic1", x.task.KnowsLabels(qualitytest.Inverted(honest)))
			want := map[string][]wire.WarningKind{"hospital0": {wire.WarnDisagrees}, "clinic1": {wire.WarnDisagrees, wire.WarnTooGood}}
			for node := range nodes {
				x.awaitWarnings(node, want)
			}
			d.run("exchange quality xray", "hospital0 (hospital): Its uploads disagree", "check the order of its rows", "too good to be true")
			d.run("status", "need attention: hospital0, clinic1")
			scrape := string(must(x.ask(x.admin, 1, http.MethodGet, "/metrics", nil)))
			d.contains("the metrics", scrape, `logitx_site_warnings{exchange="xray",kind="uploads_disagree"} 2`,
				`logitx_sites_with_warnings{exchange="xray"} 2`, `logitx_class_validation_auroc{class="class0",exchange="xray"} 0.`)
			for site, warnings := range map[string]int{"hospital0": 1, "clinic1": 1, "hospital1": 0} {
				if told := x.toldTo(site); len(told) != warnings {
					t.Errorf("%s is told %q", site, told)
				}
			}
			if _, err := x.sites["hospital0"].Quality(d.Context(), "xray"); !refused(err, wire.Forbidden) {
				t.Errorf("a site that asks for the quality gets %v", err)
			}

			// The next leader must both find a new fault and notice that an old one has been mended.
			leader := d.leader()
			d.kill(d.pid(leader))
			x.publish("hospital0", honest)
			x.publish("clinic0", qualitytest.OnShards(honest, qualitytest.Inverted(honest)))
			delete(want, "hospital0")
			want["clinic0"] = []wire.WarningKind{wire.WarnDisagrees}
			x.awaitWarnings(leader%nodes, want)
		})
	}
}

func TestPredictionsAndFiguresSurviveRestartsAndAWipedNode(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	x := d.modelledExchange()
	for i := range uint64(4) {
		x.publish(fmt.Sprint("hospital", i), x.task.Honest(i, 0.6))
	}
	honest := x.task.Honest(10, 1)
	x.publish("clinic0", x.task.KnowsLabels(qualitytest.Inverted(honest)))
	want := map[string][]wire.WarningKind{"clinic0": {wire.WarnDisagrees, wire.WarnTooGood}}
	before := x.awaitWarnings(0, want)

	d.kill(d.pid(1), d.pid(2), d.pid(3))
	ensure(os.RemoveAll(d.file("node2")))
	for node := 1; node <= 3; node++ {
		d.serve(node)
	}
	for node := range 3 {
		after := x.awaitWarnings(node, want)
		if diff := cmp.Diff(before.Trend, after.Trend); diff != "" {
			t.Errorf("at node%d the trend is -before +after:\n%s", node+1, diff)
		}
	}
	// This fault has a name only if the hospitals' predictions are still there to compare with.
	x.publish("clinic1", qualitytest.OnShards(honest, qualitytest.Shifted(honest, 1.5)))
	want["clinic1"] = []wire.WarningKind{wire.WarnDisagrees}
	x.awaitWarnings(1, want)
	d.run("status --wait --timeout 2m")
}
