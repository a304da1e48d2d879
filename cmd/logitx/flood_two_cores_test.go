//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// useTwoCores confines this process, and those that it starts, to two cores until the test ends.
// A larger machine would absorb these floods, so a test that uses it must have them to itself: see test/suite/lanes.go.
func useTwoCores(t *testing.T) {
	var all, two unix.CPUSet
	ensure(unix.SchedGetaffinity(0, &all))
	for core := 0; two.Count() < min(2, all.Count()); core++ {
		if all.IsSet(core) {
			two.Set(core)
		}
	}
	confine := func(cores *unix.CPUSet) {
		for range 2 { // a thread may begin meanwhile, from one that has not had its turn
			for _, thread := range must(os.ReadDir("/proc/self/task")) {
				_ = unix.SchedSetaffinity(must(strconv.Atoi(thread.Name())), cores) // it may have ended
			}
		}
	}
	t.Setenv("GOMAXPROCS", "2")
	before := runtime.GOMAXPROCS(2)
	confine(&two)
	t.Cleanup(func() {
		confine(&all)
		runtime.GOMAXPROCS(before)
	})
}

// pinnedNodes starts a cluster with an exchange of the usual shape and two sites, and returns its public addresses.
// The nodes and their callers share two cores.
func pinnedNodes(t *testing.T, nodes int) (d desk, addresses []string) {
	useTwoCores(t)
	d = anotherDesk(t)
	d.dev(fmt.Sprint("--nodes ", nodes))
	d.run("exchange create x --classes a,b,c,d,e,f,g,h,i,j,k,l,m,n --shards 4000 --items-per-shard 500")
	d.run("site add honest --exchange x --out honest.json")
	d.run("site add rogue --exchange x --out rogue.json")
	for _, address := range must(config.LoadCredentials(d.file("admin.json"))).Addresses {
		addresses = append(addresses, strings.TrimPrefix(address, "https://"))
	}
	return d, addresses
}

// processorTime is the processor time that node1 has used.
func processorTime(d desk) time.Duration {
	stat := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", d.pid(1)))))
	fields := strings.Fields(stat[strings.LastIndex(stat, ")")+1:])
	var user, system int64
	must(fmt.Sscan(fields[11]+" "+fields[12], &user, &system))
	return time.Duration(user+system) * 10 * time.Millisecond
}

// endlessUploads opens a request for uploads that never ends, and returns once the node has answered its first frame.
func endlessUploads(d desk, site *client.Client) (frames io.Writer, answers *json.Decoder) {
	body, sending := io.Pipe()
	d.Cleanup(func() { sending.Close() })
	first := bytes.NewReader(frame(site, 0, 1, 500))
	resp := must(site.Send(must(site.NewRequest(d.Context(), 0, http.MethodPost, "/v1/exchanges/x/uploads", io.MultiReader(first, body)))))
	answers = json.NewDecoder(resp.Body)
	ensure(answers.Decode(new(wire.Answer)))
	return sending, answers
}

// slowestReceipt uploads one shard after another on a connection that is already open.
func slowestReceipt(d desk, site *client.Client, revision *uint64, length time.Duration) (slowest time.Duration, receipts int) {
	for end := time.Now().Add(length); time.Now().Before(end); receipts++ {
		*revision++
		began := time.Now()
		await(d.T, "a receipt", func() bool {
			answer, err := askNode1(d.Context(), site, http.MethodPost, "/v1/exchanges/x/uploads", frame(site, 0, *revision, 500))
			return err == nil && bytes.Contains(answer, []byte(`"receipt"`))
		})
		slowest = max(slowest, time.Since(began))
	}
	return slowest, receipts
}

// dialAsStranger calls from an address that no honest caller has.
func dialAsStranger(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, 0, 1)}}
	c, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		_ = c.(*net.TCPConn).SetLinger(0)
		context.AfterFunc(ctx, func() { _ = c.Close() })
	}
	return c, err
}

func cheapTLS(c net.Conn) *tls.Conn {
	return tls.Client(c, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, CurvePreferences: []tls.CurveID{tls.X25519}})
}

// heldRequest has a large header, an unknown token, and a long body that never comes.
var heldRequest = "POST /v1/exchanges/x/lookups HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer unknown\r\nContent-Length: 1000000000\r\n" +
	"Padding: " + strings.Repeat("x", 19_000) + "\r\n\r\n"

// receiptAfresh is how long a site needs for a receipt on a new connection, with retries.
func receiptAfresh(d desk, revision uint64, limit time.Duration) (time.Duration, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(d.Context(), limit)
	defer cancel()
	for {
		site := must(client.New(must(config.LoadCredentials(d.file("honest.json"))), client.Options{}))
		_, err := askNode1(ctx, site, http.MethodPost, "/v1/exchanges/x/uploads", frame(site, 0, revision, 500))
		site.Close()
		if err == nil || ctx.Err() != nil {
			return time.Since(began), err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// One stranger at one address uses a fraction of a core, and a few megabytes a second. A site calls from another address.
func TestAStrangerCannotKeepThePortFromAcceptingConnections(t *testing.T) {
	d, addresses := pinnedNodes(t, 1)
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	var requests atomic.Int64
	for range 6000 {
		flood.Go(func() {
			for ctx.Err() == nil {
				attempt, hangUp := context.WithCancel(ctx)
				if raw, err := dialAsStranger(attempt, addresses[0]); err == nil {
					if c := cheapTLS(raw); c.Handshake() == nil {
						requests.Add(1)
						_, _ = io.WriteString(c, heldRequest)
						_, _ = io.Copy(io.Discard, c)
					}
				}
				hangUp()
			}
		})
	}
	time.Sleep(5 * time.Second)
	began, requestsBefore, cpuBefore := time.Now(), requests.Load(), processorTime(d)
	var waits []time.Duration
	for revision := uint64(1); time.Since(began) < 30*time.Second; revision++ {
		took, _ := receiptAfresh(d, revision, time.Minute)
		waits = append(waits, took.Round(10*time.Millisecond))
		time.Sleep(500 * time.Millisecond)
	}
	seconds := time.Since(began).Seconds()
	t.Logf("the stranger made %.0f requests a second, and the node used %.2f of a core", float64(requests.Load()-requestsBefore)/seconds, (processorTime(d)-cpuBefore).Seconds()/seconds)
	t.Logf("a site that connects afresh waited %v", waits)
	if limit := 2 * honestTimeout; slices.Max(waits) > limit {
		t.Errorf("that is more than %v", limit)
	}
}

// One stranger keeps as many of the costliest hellos waiting as the port has room for. Replaying them costs it almost nothing.
func TestAStrangersHandshakesCannotStopTheOthers(t *testing.T) {
	d, addresses := pinnedNodes(t, 1)
	hello := recordHello(tls.CurveP521)
	ctx, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	var answered atomic.Int64
	const waiting = 1600
	for range waiting {
		flood.Go(func() {
			for ctx.Err() == nil {
				attempt, hangUp := context.WithCancel(ctx)
				if c, err := dialAsStranger(attempt, addresses[0]); err == nil {
					_, _ = c.Write(hello)
					_, _ = c.Read(make([]byte, 1))
					answered.Add(1)
				}
				hangUp()
			}
		})
	}
	await(t, "the flood's first round", func() bool { return answered.Load() > waiting })
	var waits []time.Duration
	for revision := range uint64(5) {
		took, _ := receiptAfresh(d, revision+1, time.Minute)
		waits = append(waits, took.Round(time.Millisecond))
	}
	t.Logf("a site that connects afresh waited %v", waits)
	if limit := 3 * time.Second; slices.Max(waits) > limit {
		t.Errorf("that is more than %v", limit)
	}
}

// A site stays within the default quota, and gives one shard a long trail of replaced receipts. Then it asks what became of the first.
func TestASiteThatAsksAboutItsOldestReceiptCannotStopTheOthers(t *testing.T) {
	const uploads = 200_000
	d, addresses := pinnedNodes(t, 3)
	rogue := d.client("rogue.json")
	frames, answers := endlessUploads(d, rogue)
	go func() {
		content := wire.NewContent(1, bytes.Repeat([]byte{1}, 14), make([]byte, 14*500))
		for revision := range uint64(uploads) {
			_, _ = frames.Write(wire.AppendFrame(nil, wire.Frame{Shard: 1, Revision: revision + 1, Content: content}, 14, wire.Plain))
		}
	}()
	for range uploads {
		ensure(answers.Decode(new(json.RawMessage)))
	}
	floodBesideASite(d, addresses, 600, oneByOne(request(http.MethodGet, "/v1/exchanges/x/receipts/x:1:1:rogue", rogue.Credentials().Token, 0)))
}

// These requests need no token, and take no turn.
func TestAStrangersRequestsCannotStopTheOthers(t *testing.T) {
	t.Run("many ranges of a file", func(t *testing.T) {
		d, addresses := pinnedNodes(t, 3)
		ranges := strings.Repeat("0-0,", 1500) + "0-0"
		floodBesideASite(d, addresses, 400, oneByOne("GET /dashboard/sites.js HTTP/1.1\r\nHost: x\r\nRange: bytes="+ranges+"\r\n\r\n"))
	})
	t.Run("pipelined and read", func(t *testing.T) {
		d, addresses := pinnedNodes(t, 3)
		questions := strings.Repeat("OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n", 100)
		floodBesideASite(d, addresses, 100, func(c *tls.Conn) {
			_ = c.NetConn().(*net.TCPConn).SetWriteBuffer(16 << 10)
			err := c.Handshake()
			go func() { _, _ = io.Copy(io.Discard, c.NetConn()) }()
			for err == nil {
				_, err = io.WriteString(c, questions)
			}
		})
	})
}

// oneByOne repeats a request, each time once the last has been answered.
func oneByOne(question string) func(*tls.Conn) {
	return func(c *tls.Conn) {
		for replies := bufio.NewReader(c); ; {
			_, _ = io.WriteString(c, question)
			resp, err := http.ReadResponse(replies, nil)
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, resp.Body)
		}
	}
}

// floodBesideASite abuses so many connections to each node for 20 s. Meanwhile a site must get each receipt within 3 s.
func floodBesideASite(d desk, addresses []string, connections int, abuse func(*tls.Conn)) {
	d.Helper()
	const length, limit = 20 * time.Second, 3 * time.Second
	honest := d.client("honest.json")
	var revision uint64
	slowestReceipt(d, honest, &revision, time.Second) // which opens its connection

	ctx, stop := context.WithTimeout(d.Context(), length)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stop()
	for i := range connections * len(addresses) {
		flood.Go(func() {
			if raw, err := dialAsStranger(ctx, addresses[i%len(addresses)]); err == nil {
				abuse(cheapTLS(raw))
			}
		})
	}
	slowest, receipts := slowestReceipt(d, honest, &revision, length)
	d.Logf("a site that was connected already had %d receipts in %v, and waited up to %v for one", receipts, length, slowest.Round(time.Millisecond))
	if slowest > limit {
		d.Errorf("that is more than %v", limit)
	}
}
