//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// flood is one way of abusing a node.
type flood struct {
	name        string
	connections int
	// abuse opens one connection with the flooder's methods, and misuses it. The connection then stays open.
	abuse func(*flooder)
	// churns, unless 0, has it go on replacing the oldest connections once all are open. It is kept up until it has replaced
	// so many, which is about what it does in floodHold with cores to spare. So fewer cores make it longer, and not smaller.
	churns int
	// limit names the limit that the node must report as reached, if any must be.
	limit string
	// openFiles is the node's open-file limit; 0 leaves it as it is.
	openFiles     int
	restartsPeers bool
}

const (
	dashboardFile = "/dashboard/main.js"
	longList      = "/v1/exchanges/x/shards/0?list=true"
	lookups       = "/v1/exchanges/x/lookups"
)

var allLabels = func() string {
	shards := make([]string, floodShards)
	for i := range shards {
		shards[i] = strconv.Itoa(i)
	}
	return "/v1/exchanges/x/labels?shards=" + strings.Join(shards, ",")
}()

// shortNames are distinct names of header fields, which take far more memory parsed than sent.
func shortNames(count int) (names []string) {
	for i := range count {
		names = append(names, strconv.FormatInt(int64(i), 36))
	}
	return names
}

var (
	manyFields = strings.Join(shortNames(3000), ":\r\n") + ":\r\n"
	// trailerFields declare thousands of trailers, after a body that never comes.
	trailerFields = "Host: x\r\nTransfer-Encoding: chunked\r\nTrailer: " + strings.Join(shortNames(3500), ",") + "\r\n\r\n"
	// manyTrailers is a request that no handler sees. net/http keeps its trailers while it waits for the body.
	manyTrailers = "OPTIONS * HTTP/1.1\r\n" + trailerFields
	// emptyLookups is just under the limit on a body, and has 349,001 elements.
	emptyLookups = `{"uploads":[` + strings.Repeat("{},", 349_000) + "{}]}"
	mostLookups  = `{"uploads":[` + strings.Repeat("{},", wire.MaxLookups-1) + "{}]}"
	// inflatingFrames are a few megabytes that unpack to 32 uploads of the largest shape.
	inflatingFrames = sync.OnceValue(func() string {
		content := wire.NewContent(1, []byte{1, 1}, make([]byte, 1<<20))
		return strings.Repeat(string(wire.AppendFrame(nil, wire.Frame{Revision: 2, Content: content}, 2, wire.Packed)), 32)
	})
)

var floods = []flood{
	{name: "unread answers, no token", connections: 6400, limit: "public_connections",
		abuse: func(f *flooder) { f.leaveUnread("", dashboardFile) }},
	{name: "unread answers, no token, ever new connections", connections: 6400, churns: 8000, limit: "public_connections",
		abuse: func(f *flooder) { f.leaveUnread("", dashboardFile) }},
	{name: "unread answers, unknown token", connections: 6400, limit: "public_connections",
		abuse: func(f *flooder) { f.leaveRefusalsUnread(wire.NewToken()) }},
	{name: "unread answers, labels, a reader", connections: 6400, limit: "buffers",
		abuse: func(f *flooder) { f.leaveUnread(f.reader.Token, allLabels) }},
	{name: "unread answers, labels, a site", connections: 6400, limit: "buffers",
		abuse: func(f *flooder) { f.leaveUnread(f.site.Token, allLabels) }},
	{name: "unread answers, version lists", connections: 6400, limit: "buffers",
		abuse: func(f *flooder) { f.leaveUnread(f.reader.Token, longList) }},
	{name: "unread answers, the largest shard as JSON", connections: 1600, limit: "buffers",
		abuse: func(f *flooder) { f.leaveUnread(f.largeReader.Token, "/v1/exchanges/large/shards/0") }},
	{name: "unread answers, exports", connections: 6400,
		abuse: func(f *flooder) { f.leaveUnread(f.largeReader.Token, "/v1/exchanges/large/export") }},
	{name: "declared trailers", connections: 6400, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.secure(), manyTrailers) }},
	{name: "declared trailers, ever new connections", connections: 6400, churns: 4000, limit: "public_connections",
		abuse: func(f *flooder) { f.declareTrailersAfter("") }},
	{name: "declared trailers after a token", connections: 6400, churns: 4000, limit: "public_connections",
		abuse: func(f *flooder) { f.declareTrailersAfter(f.reader.Token) }},
	{name: "declared trailers that a handler refuses", connections: 6400, churns: 3000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.secure(), "POST /healthz HTTP/1.1\r\n"+trailerFields) }},
	{name: "unread answers that net/http gives by itself", connections: 4000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.secure(), strings.Repeat("OPTIONS * HTTP/1.1\r\nHost: x\r\n\r\n", 2000)) }},
	{name: "rapid resets", connections: 400, churns: 5000,
		abuse: func(f *flooder) { f.askAndReset("", dashboardFile) }},
	{name: "rapid resets, labels", connections: 100, churns: 2000,
		abuse: func(f *flooder) { f.askAndReset(f.reader.Token, allLabels) }},
	{name: "unfinished lines of a megabyte", connections: 1000,
		abuse: func(f *flooder) { f.send(f.secure(), "GET /", strings.Repeat("x", 1<<20)) }},
	{name: "pipelined and unread, no token", connections: 3000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.secure(), strings.Repeat(request("GET", dashboardFile, "", 0), 100)) }},
	{name: "pipelined and unread, labels", connections: 1000, limit: "buffers",
		abuse: func(f *flooder) { f.send(f.secure(), strings.Repeat(request("GET", allLabels, f.reader.Token, 0), 8)) }},
	{name: "JSON bodies that stop short", connections: 1000, limit: "buffers",
		abuse: func(f *flooder) { f.send(f.secure(), request("POST", lookups, f.site.Token, 1<<20), emptyLookups) }},
	{name: "JSON bodies of empty elements", connections: 200, churns: 800,
		abuse: func(f *flooder) {
			f.send(f.secure(), request("POST", lookups, f.site.Token, len(emptyLookups)), emptyLookups)
		}},
	{name: "lookups with unread answers", connections: 1000, limit: "buffers",
		abuse: func(f *flooder) {
			f.send(f.secure(), strings.Repeat(request("POST", lookups, f.site.Token, len(mostLookups))+mostLookups, 4))
		}},
	{name: "packed frames that inflate", connections: 100, churns: 500,
		abuse: func(f *flooder) {
			const neverEnds = 1 << 40
			f.send(f.secure(), request("POST", "/v1/exchanges/large/uploads", f.largeSite.Token, neverEnds), inflatingFrames())
		}},
	{name: "unfinished headers of many fields", connections: 4000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.secure(), "GET / HTTP/1.1\r\n", manyFields) }},
	{name: "unfinished headers after a token", connections: 4000, limit: "public_connections",
		abuse: func(f *flooder) {
			f.send(f.secure(), request("GET", "/v1/exchanges/x/generation", f.reader.Token, 0), "GET / HTTP/1.1\r\n", manyFields)
		}},
	{name: "unfinished headers in one record with a request", connections: 4000, limit: "public_connections",
		abuse: func(f *flooder) {
			f.send(f.secure(), request("GET", "/healthz", "", 0)+"GET / HTTP/1.1\r\n"+manyFields)
		}},
	{name: "unfinished hellos", connections: 8000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.public), unfinishedHello) }},
	{name: "idle connections", connections: 12_000, limit: "public_connections",
		abuse: func(f *flooder) { f.secure() }},
	{name: "silent connections to every port, past the open-file limit", connections: 3000, churns: 20_000,
		openFiles: 1024, restartsPeers: true, limit: "public_connections",
		abuse: func(f *flooder) { f.dial([]string{f.public, f.peer, f.monitor}[f.opened%3]) }},
	{name: "peer port, unfinished hellos", connections: 8000, churns: 20_000, restartsPeers: true, limit: "peer_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.peer), unfinishedHello) }},
	{name: "peer port, handshakes that stop before the certificate", connections: 8000, churns: 20_000, restartsPeers: true, limit: "peer_connections",
		abuse: func(f *flooder) { f.sayHello(f.peer) }},
	{name: "monitoring port, unread metrics", connections: 1000, limit: "monitor_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.monitor), strings.Repeat(request("GET", "/metrics", "", 0), 200)) }},
	{name: "monitoring port, unfinished headers", connections: 4000, limit: "monitor_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.monitor), "GET / HTTP/1.1\r\n", manyFields) }},
}

// isFullSize says whether a flood that is at its height has opened enough connections in all.
func (fl flood) isFullSize(opened int64) bool {
	return fl.churns == 0 || opened >= int64(fl.connections+fl.churns)
}

// run floods node1 until ctx ends. It closes atHeight once all of the flood's connections have been opened.
func (fl flood) run(ctx context.Context, rig *floodRig, atHeight chan<- struct{}, opened *atomic.Int64) {
	const flooders = 8
	var files syscall.Rlimit
	ensure(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	keepEach := int(min(uint64(fl.connections), files.Cur/4*3)) / flooders
	var rising, running sync.WaitGroup
	for range flooders {
		rising.Add(1)
		running.Go(func() {
			f := &flooder{floodRig: rig, ctx: ctx, keep: keepEach, openedByAll: opened}
			for f.opened < fl.connections/flooders && ctx.Err() == nil {
				fl.abuse(f)
			}
			rising.Done()
			for fl.churns > 0 && ctx.Err() == nil {
				fl.abuse(f)
			}
			<-ctx.Done()
			for _, c := range f.open {
				c.Close()
			}
		})
	}
	rising.Wait()
	close(atHeight)
	running.Wait()
}

// flooder opens connections one after another. It ignores every error, since the node is expected to close many of them.
type flooder struct {
	*floodRig
	ctx    context.Context
	open   []net.Conn // the oldest is first
	keep   int
	opened int
	// openedByAll counts for all the flooders of a flood.
	openedByAll *atomic.Int64
}

// dial returns a connection that buffers little of what it does not read. If it cannot connect, it returns a closed one.
func (f *flooder) dial(address string) net.Conn {
	const timeout = 2 * time.Second
	f.opened++
	f.openedByAll.Add(1)
	dialer := net.Dialer{Timeout: timeout, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4<<10) })
	}}
	c, err := dialer.DialContext(f.ctx, "tcp", address)
	if err != nil {
		closed, _ := net.Pipe()
		closed.Close()
		return closed
	}
	_ = c.(*net.TCPConn).SetLinger(0) // or closed connections would use up the machine's ports
	_ = c.SetDeadline(time.Now().Add(timeout))
	if len(f.open) == f.keep {
		f.open[0].Close()
		f.open = f.open[1:]
	}
	f.open = append(f.open, c)
	return c
}

// secure returns a connection to the public port whose handshake is over.
func (f *flooder) secure() *tls.Conn {
	c := tls.Client(f.dial(f.public), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	_ = c.Handshake()
	return c
}

// send gives up soon on a node that has stopped reading, to get on with the next connection.
func (f *flooder) send(c net.Conn, parts ...string) {
	_ = c.SetWriteDeadline(time.Now().Add(30 * time.Millisecond))
	for _, part := range parts {
		_, _ = io.WriteString(c, part)
	}
}

// request is the head of an HTTP/1.1 request.
func request(method, path, token string, bodyBytes int) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", method, path, token, bodyBytes)
}

// unfinishedHello is four TLS records with all but the end of the longest hello that Go accepts.
var unfinishedHello = func() (records string) {
	const handshakeRecord, clientHelloOf64KiB = "\x16\x03\x01", "\x01\x01\x00\x00"
	for record := range slices.Chunk(append([]byte(clientHelloOf64KiB), make([]byte, 65_000)...), 16<<10) {
		records += handshakeRecord + string(binary.BigEndian.AppendUint16(nil, uint16(len(record)))) + string(record)
	}
	return records
}()

// deaf is a connection on which nothing is ever heard.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

// sayHello makes the node work out its half of a handshake, and goes no further.
func (f *flooder) sayHello(address string) {
	_ = tls.Client(deaf{f.dial(address)}, &tls.Config{InsecureSkipVerify: true}).Handshake()
}

// leaveUnread asks for a path many times on one connection, and takes none of the answers.
func (f *flooder) leaveUnread(token, path string) {
	f.send(f.secure(), strings.Repeat(request("GET", path, token, 0), 32))
}

// leaveRefusalsUnread is leaveUnread for a token that is refused. A refusal is so short that it takes hundreds to fill
// the socket, and only then does the node have to hold one.
func (f *flooder) leaveRefusalsUnread(token string) {
	f.send(f.secure(), strings.Repeat(request("GET", longList, token, 0), 500))
}

// declareTrailersAfter sends manyTrailers behind an ordinary request.
func (f *flooder) declareTrailersAfter(token string) {
	f.send(f.secure(), request("GET", "/v1/exchanges/x/generation", token, 0)+manyTrailers)
}

// askAndReset asks for a path a thousand times, and resets the connection at once.
func (f *flooder) askAndReset(token, path string) {
	c := f.secure()
	f.send(c, strings.Repeat(request("GET", path, token, 0), 1000))
	c.NetConn().Close()
}
