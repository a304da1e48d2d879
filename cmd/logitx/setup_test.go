package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
)

// TestSetUpByHand follows docs/guides/install.md.
func TestSetUpByHand(t *testing.T) {
	d := newDesk(t)
	addresses, hosts := must(local.Addresses(3)), ""
	for _, a := range addresses {
		hosts += " " + a.Public + "," + a.Peer
	}
	d.run("init --dir . --data-dir {name}" + hosts)
	monitor, cfg := must(local.Addresses(1))[0].Peer, must(config.Load(d.file("node1.json")))
	cfg.MonitorListen = monitor
	ensure(cfg.Save(d.file("node1.json")))
	monitored := func(path string) int {
		resp, err := http.Get("http://" + monitor + path)
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		return resp.StatusCode
	}
	d.fails("init --dir ."+hosts, "already")
	d.write("unused-copy.json", d.read("node3.json"))
	for node := range 3 {
		d.run(fmt.Sprintf("create --config node%d.json", node+1))
	}
	nodes := []*local.Process{d.serve(1)}
	await(t, "node1 to be alive", func() bool { return monitored("/healthz") == http.StatusOK })
	if got := fmt.Sprint(monitored("/readyz"), monitored("/metrics"), monitored("/v1/status")); got != "503 200 404" {
		t.Errorf("a node that is alone answers %s", got)
	}
	nodes = append(nodes, d.serve(2), d.serve(3))
	d.run("status --wait --timeout 2m")
	d.withSite()
	d.run("doctor --credentials site.json", "3 of 3")
	site := d.client("site.json")
	receipt := d.upload(site, 2, 0, 1)

	serial := func() string {
		c := must(tls.Dial("tcp", strings.TrimPrefix(addresses[0].Public, "https://"), must(client.TLSConfig(site.Credentials()))))
		defer c.Close()
		return c.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	old := serial()
	d.run("renew --dir . node1.json node2.json node3.json", "good until")
	await(t, "the renewed certificate", func() bool { return serial() != old })

	// A rolling restart, in which the last node loses its disk.
	for i, p := range nodes {
		if end(p, syscall.SIGTERM); p.Err != nil {
			t.Errorf("node%d stopped with %v", i+1, p.Err)
		}
		d.upload(site, (i+1)%3, uint32(i+1), 1)
		if i == 2 {
			ensure(os.RemoveAll(d.file("node3")))
			d.fails("create --config node3.json", "already", "logitx serve")
			d.fails("create --config unused-copy.json", "is serving", "logitx serve")
		}
		d.serve(i + 1)
		d.run("status --wait --timeout 2m")
	}
	if again := d.upload(site, 2, 0, 1); again != receipt {
		t.Errorf("got %v, not %v", again, receipt)
	}
	for line := range strings.Lines(d.read("node1.log")) {
		if entry := parse[map[string]any](line); entry["level"] == nil || entry["msg"] == nil {
			t.Errorf("not a structured line: %s", line)
		}
	}
}

// An operator must learn of OUT-3 before it happens.
func TestTheSetUpAndDoctorWarnOfMarkersInMemory(t *testing.T) {
	const warning = "second device"
	d := newDesk(t)
	d.run("init --dir memory a b c", warning)
	for _, safe := range []string{"init --dir device --marker-dir /mnt/marker a b c", "init --dir alone a"} {
		if said := d.run(safe); strings.Contains(said, warning) {
			t.Errorf("%s warns: %s", safe, said)
		}
	}
	d.dev("--nodes 3")
	d.run("doctor", warning, "3 of 3")
	d.withSite()
	if said := d.run("doctor --credentials site.json", "3 of 3"); strings.Contains(said, "marker") {
		t.Errorf("a site is told of the markers: %s", said)
	}
}
