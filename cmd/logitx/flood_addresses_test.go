//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/link"
)

const (
	siegeAddresses = 2500
	// A wave of clinics has so many behind one address, and so many with an address each. The node has seen none of these addresses.
	clinicsBehindCarrier = 200
	loneClinics          = 20
	// clinicTimeout is how long a clinic may need for a receipt as a siege begins: two trials, and its own three round trips.
	clinicTimeout = 15 * time.Second
)

var satellite = link.Spec{Kbit: 256, RTT: 600 * time.Millisecond, Jitter: 50 * time.Millisecond, Loss: 0.005}

// siege is a flood from many addresses. It has no token, and replaces each connection as soon as the node has closed it.
type siege struct {
	name       string
	perAddress int
	// begin sends all that a connection will ever send.
	begin func(net.Conn)
	// hangsUpAfter is how long it keeps a connection that the node leaves open; 0 is for ever.
	hangsUpAfter time.Duration
}

var sieges = []siege{
	{name: "many addresses, silence", perAddress: 5, begin: func(net.Conn) {}},
	{name: "many addresses, hellos", perAddress: 3, begin: replayHello},
	{name: "many addresses, hellos that hang up", perAddress: 3, begin: replayHello, hangsUpAfter: 3 * time.Second},
	{name: "many addresses, handshakes and no request", perAddress: 3, begin: afterHandshake("")},
	{name: "many addresses, partial requests", perAddress: 3, begin: afterHandshake("GET /healthz HTTP/1.1\r\nHost: x\r\n")},
}

// recordedHello costs a flood nothing to send, and the node as much as any other.
var recordedHello = sync.OnceValue(func() []byte { return recordHello() })

// recordHello offers the usual curves if none is given.
func recordHello(curves ...tls.CurveID) []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: curves}).Handshake()
	hello := make([]byte, 16<<10)
	return hello[:must(far.Read(hello))]
}

func replayHello(c net.Conn) { _, _ = c.Write(recordedHello()) }

func afterHandshake(text string) func(net.Conn) {
	return func(c net.Conn) {
		secure := tls.Client(c, &tls.Config{InsecureSkipVerify: true})
		if secure.Handshake() == nil {
			_, _ = io.WriteString(secure, text)
		}
	}
}

// loopback gives the nth address of 127.network.0.0/16.
func loopback(network byte, n int) net.Addr {
	const perSubnet = 250
	return &net.TCPAddr{IP: net.IPv4(127, network, byte(n/perSubnet), byte(1+n%perSubnet))}
}

// run besieges an address until ctx ends. It closes atHeight once each of its connections has been opened.
func (s siege) run(ctx context.Context, target string, atHeight chan<- struct{}, opened *atomic.Int64) {
	// More at once would open no more in a second, and would starve the clinics, which are in this process too.
	opening := make(chan struct{}, 32)
	open := func(dialer *net.Dialer) (net.Conn, error) {
		opening <- struct{}{}
		defer func() { <-opening }()
		c, err := dialer.DialContext(ctx, "tcp", target)
		if err != nil {
			return nil, err
		}
		opened.Add(1)
		_ = c.(*net.TCPConn).SetLinger(0) // or closed connections would use up the machine's ports
		_ = c.SetDeadline(time.Now().Add(dialer.Timeout))
		s.begin(c)
		return c, nil
	}
	var rising, running sync.WaitGroup
	for i := range siegeAddresses * s.perAddress {
		rising.Add(1)
		running.Go(func() {
			hasRisen := sync.OnceFunc(rising.Done)
			defer hasRisen()
			dialer := &net.Dialer{LocalAddr: loopback(1, i%siegeAddresses), Timeout: 2 * time.Second}
			for ctx.Err() == nil {
				c, err := open(dialer)
				hasRisen()
				if err == nil {
					s.hold(ctx, c)
				}
			}
		})
	}
	rising.Wait()
	close(atHeight)
	running.Wait()
}

// hold returns once either side has closed the connection.
func (s siege) hold(ctx context.Context, c net.Conn) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	var deadline time.Time
	if s.hangsUpAfter != 0 {
		deadline = time.Now().Add(s.hangsUpAfter)
	}
	_ = c.SetDeadline(deadline)
	_, _ = io.Copy(io.Discard, c)
}

// withstandSiege sends two waves of clinics to node1. The first comes as the siege begins, and may have to try again.
// The second comes when the node has had time to find the siege out, and must get through at its first attempt.
func (r *floodRig) withstandSiege(t *testing.T, s siege) {
	var files syscall.Rlimit
	ensure(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	if needed := uint64(siegeAddresses*s.perAddress + 1000); files.Cur < needed {
		t.Skipf("this needs an open-file limit of %d", needed)
	}
	logBefore := len(r.read("node1.log"))
	ctx, stop := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	var peakMB, opened atomic.Int64
	background.Go(func() { r.watchMemory(ctx, &peakMB) })
	atHeight := make(chan struct{})
	began := time.Now()
	background.Go(func() { s.run(ctx, r.public, atHeight, &opened) })
	<-atHeight

	const twoTrials = 10 * time.Second
	foundOut := time.After(twoTrials)
	slowest, cut := r.sendClinics(t, 0)
	t.Logf("first wave: %d attempts failed; slowest receipt %v", cut, slowest)
	<-foundOut
	slowest, cut = r.sendClinics(t, 1)
	t.Logf("second wave: %d attempts failed; slowest receipt %v", cut, slowest)
	if cut > 0 {
		t.Errorf("%d attempts of the second wave failed", cut)
	}

	t.Logf("peak memory %d MB; the siege opened %.0f connections a second", peakMB.Load(), float64(opened.Load())/time.Since(began).Seconds())
	if peakMB.Load() > floodLimitMB || r.nodes[0].Ended() {
		t.Errorf("the node took %d MB; it ended: %v", peakMB.Load(), r.nodes[0].Ended())
	}
	r.checkReported(t, "public_connections", func() string { return r.read("node1.log")[logBefore:] })
}

// sendClinics has all the clinics of a wave connect at once, each over a satellite link of its own, and requires a receipt for each.
func (r *floodRig) sendClinics(t *testing.T, wave int) (slowest time.Duration, failedAttempts int64) {
	const clinics = clinicsBehindCarrier + loneClinics
	r.revision++
	ctx, cancel := context.WithTimeout(t.Context(), clinicTimeout)
	defer cancel()
	began := time.Now()
	var failed, unserved atomic.Int64
	var running sync.WaitGroup
	for i, clinic := range r.clinics[wave*clinics:][:clinics] {
		path := link.New(satellite, uint64(i))
		path.Source = loopback(byte(2+wave), max(i-clinicsBehindCarrier+1, 0))
		running.Go(func() {
			for {
				err := r.uploadAfresh(ctx, clinic, path, uint32(2+i%(floodShards-2)))
				if err == nil {
					return
				}
				failed.Add(1)
				if ctx.Err() != nil {
					unserved.Add(1)
					return
				}
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
	running.Wait()
	if unserved.Load() > 0 {
		t.Errorf("%d of %d clinics had no receipt in %v", unserved.Load(), clinics, clinicTimeout)
	}
	return time.Since(began).Round(time.Millisecond), failed.Load()
}

// uploadAfresh sends one upload to node1, on a new connection.
func (r *floodRig) uploadAfresh(ctx context.Context, as wire.Credentials, over *link.Link, shard uint32) error {
	site := must(client.New(as, client.Options{Dial: over.Dial}))
	defer site.Close()
	body := frame(site, shard, r.revision, as.Exchange.ItemsPerShard)
	answer, err := askNode1(ctx, site, http.MethodPost, "/v1/exchanges/x/uploads", body)
	if err == nil && !bytes.Contains(answer, []byte(`"receipt"`)) {
		return fmt.Errorf("answered %s", answer)
	}
	return err
}
