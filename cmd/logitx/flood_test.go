//go:build linux

package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/local"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

var floodBinary = flag.String("flood-binary", "", "flood nodes of this `FILE`, such as an earlier release, and not of the source tree")

const (
	// floodLimitMB is the most resident memory that a flooded node may ever have.
	floodLimitMB = 400
	// floodKillMB is where a node that has failed is killed, before it harms the machine.
	floodKillMB = 1000
	// honestTimeout is how long an honest caller may need for one answer, with its retries.
	honestTimeout = 5 * time.Second
	// Once a flood is at its height, it is kept up for at least floodHold, and for honestRounds of the honest callers.
	floodHold    = 2 * time.Second
	honestRounds = 5

	floodSites  = 634
	floodShards = 128
	largeShards = 12
)

// floodRig is three nodes, of which node1 is flooded. Exchange x has the usual shape, and its shard 0 lists every site.
// Exchange large has the largest shape that there can be.
type floodRig struct {
	desk
	binary string
	nodes  [3]*local.Process
	// These are the addresses of node1.
	public, peer, monitor string

	admin                    *client.Client
	honestSite, honestReader wire.Credentials
	// clinics are the other sites of exchange x.
	clinics []wire.Credentials
	// These belong to those who flood.
	site, reader, largeSite, largeReader wire.Credentials
	revision                             uint64
}

// TestNoCallerCanStopTheOthers runs each of the floods against a newly started node, from the same address as the honest
// callers. It is not parallel, since the floods would starve the other tests.
func TestNoCallerCanStopTheOthers(t *testing.T) {
	rig := newFloodRig(anotherDesk(t))
	t.Run("the dashboard loads with no token", func(t *testing.T) {
		anyone := rig.honestReader
		anyone.Token = ""
		browser := must(client.New(anyone, client.Options{}))
		defer browser.Close()
		var requests errgroup.Group
		for _, file := range must(os.ReadDir("../../internal/server/dashboard/static")) {
			requests.Go(func() error {
				_, err := askNode1(t.Context(), browser, http.MethodGet, "/dashboard/"+strings.TrimSuffix(file.Name(), "index.html"), nil)
				return err
			})
		}
		if err := requests.Wait(); err != nil {
			t.Error(err)
		}
	})
	t.Run("profiles are not served unasked", func(t *testing.T) {
		if _, err := rig.monitored(t.Context(), "/debug/pprof/heap"); err == nil || !strings.Contains(err.Error(), "404") {
			t.Errorf("asking for one gave the error %v", err)
		}
	})
	for _, f := range floods {
		rig.restart(1, f.openFiles)
		rig.run("status --wait --timeout 2m")
		t.Run(f.name, func(t *testing.T) { rig.withstand(t, f) })
	}
	for _, s := range sieges {
		rig.restart(1, 0)
		rig.run("status --wait --timeout 2m")
		t.Run(s.name, func(t *testing.T) { rig.withstandSiege(t, s) })
	}
}

func newFloodRig(d desk) *floodRig {
	r := &floodRig{desk: d, binary: *floodBinary, revision: 1}
	if r.binary == "" {
		// The test binary may have the race detector, which multiplies memory.
		r.binary = d.file("logitx")
		if output, err := exec.Command("go", "build", "-o", r.binary, ".").CombinedOutput(); err != nil {
			d.Fatalf("go build: %v\n%s", err, output)
		}
	}
	addresses := must(local.Addresses(4))
	r.public = strings.TrimPrefix(addresses[0].Public, "https://")
	r.peer = addresses[0].Peer
	r.monitor = addresses[3].Peer
	setUp := "init --dir . --data-dir {name}"
	for _, a := range addresses[:3] {
		setUp += " " + a.Public + "," + a.Peer
	}
	for _, line := range []string{setUp, "create --config node1.json", "create --config node2.json", "create --config node3.json"} {
		cmd := exec.Command(r.binary, strings.Fields(line)...)
		cmd.Dir = d.dir
		must(cmd.Output())
	}
	cfg := must(config.Load(d.file("node1.json")))
	cfg.MonitorListen = r.monitor
	ensure(cfg.Save(d.file("node1.json")))
	for node := range r.nodes {
		r.restart(node+1, 0)
	}
	d.run("status --wait --timeout 2m")
	r.admin = d.client("admin.json")

	sites, readers := r.createExchange("x", wire.Shape{Classes: 14, Items: 500}, floodShards, floodSites)
	r.honestSite, r.honestReader = sites[0], readers[0]
	r.site, r.reader = sites[1], readers[1]
	r.clinics = sites[2:]
	var uploads sync.WaitGroup
	for i, site := range sites {
		uploads.Go(func() { r.fill(site, 0, uint32(i%floodShards)) })
	}
	uploads.Wait()
	sites, readers = r.createExchange("large", wire.Shape{Classes: 2, Items: 1 << 19}, largeShards, 1)
	r.largeSite, r.largeReader = sites[0], readers[0]
	for shard := range uint32(largeShards) {
		r.fill(r.largeSite, shard)
	}
	return r
}

// createExchange makes an exchange with so many sites, and two readers.
func (r *floodRig) createExchange(name string, shape wire.Shape, shards uint32, siteCount int) (sites, readers []wire.Credentials) {
	settings := wire.Settings{Name: name, Shards: shards, ItemsPerShard: uint32(shape.Items)}
	for class := range shape.Classes {
		settings.Classes = append(settings.Classes, fmt.Sprint("class", class))
	}
	x := must(r.admin.CreateExchange(r.Context(), wire.NewExchange{Settings: settings}))
	draw := func(role wire.Role, count int) (all []wire.Credentials, enrolments []wire.Enrolment) {
		for i := range count {
			c := r.admin.NewCredentials(role, fmt.Sprint(role, i), x)
			all = append(all, c)
			enrolments = append(enrolments, wire.Enrolment{Name: c.Name, TokenHash: wire.HashToken(c.Token)})
		}
		return all, enrolments
	}
	sites, enrolments := draw(wire.RoleSite, siteCount)
	must(r.admin.EnrolSites(r.Context(), name, enrolments))
	readers, enrolments = draw(wire.RoleReader, 2)
	must(r.admin.EnrolReaders(r.Context(), name, enrolments))
	return sites, readers
}

func (r *floodRig) fill(site wire.Credentials, shards ...uint32) {
	c := must(client.New(site, client.Options{}))
	defer c.Close()
	for _, shard := range shards {
		r.upload(c, 0, shard, 1)
	}
}

// restart gives a node four cores, so that the figures do not depend on the machine, and an open-file limit unless that is 0.
func (r *floodRig) restart(node, openFiles int) {
	if old := r.nodes[node-1]; old != nil {
		end(old, syscall.SIGTERM)
	}
	script := fmt.Sprintf(`exec "$0" serve --config node%d.json`, node)
	if openFiles != 0 {
		script = fmt.Sprintf("ulimit -n %d && %s", openFiles, script)
	}
	cmd := exec.Command("sh", "-c", script, r.binary)
	cmd.Dir = r.dir
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4")
	p := must(local.Start(cmd, r.file("node%d.log", node)))
	r.Cleanup(func() { end(p, syscall.SIGTERM) })
	r.nodes[node-1] = p
	ensure(os.WriteFile(r.file("node%d.pid", node), []byte(strconv.Itoa(cmd.Process.Pid)), 0o600))
}

func (r *floodRig) withstand(t *testing.T, f flood) {
	logBefore := len(r.read("node1.log"))
	ctx, stop := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	var peakMB atomic.Int64
	background.Go(func() {
		r.watchMemory(ctx, &peakMB)
		stop()
	})
	callers := r.honestCallers(t)
	atHeight := make(chan struct{})
	var opened atomic.Int64
	start := time.Now()
	background.Go(func() { f.run(ctx, r, atHeight, &opened) })

	var slowest time.Duration
	round := func() {
		for name, call := range callers {
			took, err := untilAnswered(ctx, call)
			slowest = max(slowest, took)
			if err != nil && ctx.Err() == nil {
				t.Errorf("%s had no answer in %v: %v", name, honestTimeout, err)
				stop()
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	for !isClosed(atHeight) && ctx.Err() == nil {
		round()
	}
	t.Logf("the flood rose at %.0f connections a second", float64(opened.Load())/time.Since(start).Seconds())
	if f.restartsPeers && ctx.Err() == nil {
		// Now node1 has a majority only if new connections get through its peer port.
		r.restart(2, 0)
		r.restart(3, 0)
		r.run("status --wait --timeout 30s")
	}
	began := time.Now()
	for rounds := 0; (rounds < honestRounds || time.Since(began) < floodHold || !f.isFullSize(opened.Load())) && ctx.Err() == nil; rounds++ {
		round()
	}

	t.Logf("it was held for %v, and opened %d connections in all", time.Since(began).Round(time.Millisecond), opened.Load())
	t.Logf("peak memory %d MB; slowest honest answer %v", peakMB.Load(), slowest.Round(time.Millisecond))
	if peakMB.Load() > floodLimitMB {
		t.Errorf("the node took %d MB", peakMB.Load())
	}
	if r.nodes[0].Ended() {
		t.Errorf("the node ended: %v", r.nodes[0].Err)
	}
	newLog := func() string { return r.read("node1.log")[logBefore:] }
	if strings.Contains(newLog(), "too many open files") {
		t.Error("the node ran out of file descriptors")
	}
	if f.limit != "" && !t.Failed() && *floodBinary == "" {
		r.checkReported(t, f.limit, newLog)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// watchMemory follows node1's high-water mark until ctx ends or the node does.
func (r *floodRig) watchMemory(ctx context.Context, peakMB *atomic.Int64) {
	node := r.nodes[0]
	path := fmt.Sprintf("/proc/%d/status", r.pid(1))
	for ; ctx.Err() == nil && !node.Ended(); time.Sleep(10 * time.Millisecond) {
		status, _ := os.ReadFile(path)
		_, mark, _ := strings.Cut(string(status), "VmHWM:")
		var kibibytes int64
		if _, err := fmt.Sscan(mark, &kibibytes); err == nil {
			peakMB.Store(kibibytes << 10 / 1e6)
		}
		if peakMB.Load() > floodKillMB {
			_ = node.Signal(syscall.SIGKILL)
			return
		}
	}
}

// honestCallers ask node1 alone. All but one open a new connection for every call.
func (r *floodRig) honestCallers(t *testing.T) map[string]func(context.Context) error {
	upload := func(ctx context.Context, site *client.Client) error {
		r.revision++
		body := frame(site, 1, r.revision, site.Credentials().Exchange.ItemsPerShard)
		answer, err := askNode1(ctx, site, http.MethodPost, "/v1/exchanges/x/uploads", body)
		if err == nil && !bytes.Contains(answer, []byte(`"receipt"`)) {
			return fmt.Errorf("answered %s", answer)
		}
		return err
	}
	afresh := func(credentials wire.Credentials, call func(context.Context, *client.Client) error) func(context.Context) error {
		return func(ctx context.Context) error {
			c := must(client.New(credentials, client.Options{}))
			defer c.Close()
			return call(ctx, c)
		}
	}
	get := func(path string) func(context.Context, *client.Client) error {
		return func(ctx context.Context, c *client.Client) error {
			_, err := askNode1(ctx, c, http.MethodGet, path, nil)
			return err
		}
	}
	connected := must(client.New(r.honestSite, client.Options{}))
	t.Cleanup(connected.Close)
	return map[string]func(context.Context) error{
		"a site that stays connected": func(ctx context.Context) error { return upload(ctx, connected) },
		"a site that connects afresh": afresh(r.honestSite, upload),
		"a reader of labels":          afresh(r.honestReader, get(allLabels)),
		"another reader of labels":    afresh(r.honestReader, get(allLabels)),
		"a reader of an export":       afresh(r.honestReader, get("/v1/exchanges/x/export?shard=1")),
		"monitoring": func(ctx context.Context) error {
			_, err := r.monitored(ctx, "/metrics")
			return err
		},
	}
}

func askNode1(ctx context.Context, c *client.Client, method, path string, body []byte) ([]byte, error) {
	resp, err := c.Send(must(c.NewRequest(ctx, 0, method, path, bytes.NewReader(body))))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// monitored gets a path from the monitoring port, on a new connection.
func (r *floodRig) monitored(ctx context.Context, path string) (string, error) {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.monitor+path, nil))
	request.Close = true
	return readSuccess(http.DefaultClient.Do(request))
}

func readSuccess(resp *http.Response, err error) (string, error) {
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return "", fmt.Errorf("answered %s", resp.Status)
	}
	body, err := io.ReadAll(resp.Body)
	return string(body), err
}

// untilAnswered repeats a call that fails, as both clients do, for at most honestTimeout.
func untilAnswered(ctx context.Context, call func(context.Context) error) (time.Duration, error) {
	const retryAfter = 200 * time.Millisecond
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, honestTimeout)
	defer cancel()
	for {
		err := call(ctx)
		if err == nil || wire.IsFinal(err) || ctx.Err() != nil {
			return time.Since(began), err
		}
		time.Sleep(retryAfter)
	}
}

// checkReported requires that a limit's hits are in the metrics, and in the log without flooding that.
func (r *floodRig) checkReported(t *testing.T, limit string, newLog func() string) {
	var metrics string
	_, err := untilAnswered(t.Context(), func(ctx context.Context) (err error) {
		metrics, err = r.monitored(ctx, "/metrics")
		return err
	})
	series := fmt.Sprintf("\nlogitx_limit_hits_total{limit=%q} ", limit)
	if !strings.Contains(metrics, series) || strings.Contains(metrics, series+"0\n") {
		t.Fatalf("the metrics count no hit of the limit %s (error: %v)", limit, err)
	}
	_, after, _ := strings.Cut(metrics, series)
	hits, _, _ := strings.Cut(after, "\n")
	t.Logf("the limit %s was hit %s times", limit, hits)
	logged := fmt.Sprintf(`"limit":%q`, limit)
	await(t, "the limit to be logged", func() bool { return strings.Contains(newLog(), logged) })
	const mostLines = 3 // one a minute
	if lines := strings.Count(newLog(), logged); lines > mostLines {
		t.Errorf("the limit was logged %d times", lines)
	}
}
