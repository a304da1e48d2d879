//go:build linux

package main

import (
	"bytes"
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
	// churns goes on replacing the oldest connections once all are open.
	churns bool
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
	// manyTrailers goes with a field that HTTP/2 forbids, so that net/http answers without calling a handler.
	manyTrailers = []string{"trailer", strings.Join(shortNames(3500), ","), "connection", "close"}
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
	{name: "zero window, no token", connections: 400, limit: "anonymous_streams",
		abuse: func(f *flooder) { f.stallStreams("", dashboardFile) }},
	{name: "zero window, no token, ever new connections", connections: 400, churns: true, limit: "public_connections",
		abuse: func(f *flooder) { f.stallStreams("", dashboardFile) }},
	{name: "zero window, unknown token", connections: 400, limit: "public_connections",
		abuse: func(f *flooder) { f.stallStreams(wire.NewToken(), longList) }},
	{name: "zero window, labels, a reader", connections: 400, limit: "buffers",
		abuse: func(f *flooder) { f.stallStreams(f.reader.Token, allLabels) }},
	{name: "zero window, labels, a site", connections: 400, limit: "buffers",
		abuse: func(f *flooder) { f.stallStreams(f.site.Token, allLabels) }},
	{name: "zero window, version lists", connections: 400, limit: "buffers",
		abuse: func(f *flooder) { f.stallStreams(f.reader.Token, longList) }},
	{name: "zero window, the largest shard as JSON", connections: 100, limit: "buffers",
		abuse: func(f *flooder) { f.stallStreams(f.largeReader.Token, "/v1/exchanges/large/shards/0") }},
	{name: "zero window, exports", connections: 400,
		abuse: func(f *flooder) { f.stallStreams(f.largeReader.Token, "/v1/exchanges/large/export") }},
	{name: "zero window, declared trailers", connections: 400, limit: "public_connections",
		abuse: func(f *flooder) { f.stallStreams("", "/healthz", manyTrailers...) }},
	{name: "zero window, declared trailers from the compression table", connections: 400, churns: true, limit: "public_connections",
		abuse: func(f *flooder) { f.stallWithIndexedTrailers("") }},
	{name: "zero window, declared trailers after a token", connections: 400, churns: true, limit: "public_connections",
		abuse: func(f *flooder) { f.stallWithIndexedTrailers(f.reader.Token) }},
	{name: "pings with unread replies", connections: 1000, limit: "public_connections",
		abuse: func(f *flooder) {
			f.send(f.http2(), strings.Repeat(string(http2Frame(http2Ping, 0, 0, make([]byte, 8))), 18_000))
		}},
	{name: "rapid resets", connections: 400, churns: true,
		abuse: func(f *flooder) { f.resetStreams("", dashboardFile) }},
	{name: "rapid resets, labels", connections: 100, churns: true,
		abuse: func(f *flooder) { f.resetStreams(f.reader.Token, allLabels) }},
	{name: "unfinished HTTP/2 frames of a megabyte", connections: 1000,
		abuse: func(f *flooder) {
			const unknownType = 0xff
			whole := http2Frame(unknownType, 0, 0, make([]byte, 1<<20))
			f.send(f.http2(), string(whole[:len(whole)-1]))
		}},
	{name: "pipelined and unread, no token", connections: 3000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.http1(), strings.Repeat(request("GET", dashboardFile, "", 0), 100)) }},
	{name: "pipelined and unread, labels", connections: 1000, limit: "buffers",
		abuse: func(f *flooder) { f.send(f.http1(), strings.Repeat(request("GET", allLabels, f.reader.Token, 0), 8)) }},
	{name: "JSON bodies that stop short", connections: 1000, limit: "buffers",
		abuse: func(f *flooder) { f.send(f.http1(), request("POST", lookups, f.site.Token, 1<<20), emptyLookups) }},
	{name: "JSON bodies of empty elements", connections: 200, churns: true,
		abuse: func(f *flooder) {
			f.send(f.http1(), request("POST", lookups, f.site.Token, len(emptyLookups)), emptyLookups)
		}},
	{name: "lookups with unread answers", connections: 1000, limit: "buffers",
		abuse: func(f *flooder) {
			f.send(f.http1(), strings.Repeat(request("POST", lookups, f.site.Token, len(mostLookups))+mostLookups, 4))
		}},
	{name: "packed frames that inflate", connections: 100, churns: true,
		abuse: func(f *flooder) {
			const neverEnds = 1 << 40
			f.send(f.http1(), request("POST", "/v1/exchanges/large/uploads", f.largeSite.Token, neverEnds), inflatingFrames())
		}},
	{name: "unfinished headers of many fields", connections: 4000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.http1(), "GET / HTTP/1.1\r\n", manyFields) }},
	{name: "unfinished headers after a token", connections: 4000, limit: "public_connections",
		abuse: func(f *flooder) {
			f.send(f.http1(), request("GET", "/v1/exchanges/x/generation", f.reader.Token, 0), "GET / HTTP/1.1\r\n", manyFields)
		}},
	{name: "unfinished hellos", connections: 8000, limit: "public_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.public), unfinishedHello) }},
	{name: "idle connections", connections: 12_000, limit: "public_connections",
		abuse: func(f *flooder) { f.http2() }},
	{name: "silent connections to every port, past the open-file limit", connections: 3000, churns: true,
		openFiles: 1024, restartsPeers: true, limit: "public_connections",
		abuse: func(f *flooder) { f.dial([]string{f.public, f.peer, f.monitor}[f.opened%3]) }},
	{name: "peer port, unfinished hellos", connections: 8000, churns: true, restartsPeers: true, limit: "peer_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.peer), unfinishedHello) }},
	{name: "peer port, handshakes that stop before the certificate", connections: 8000, churns: true, restartsPeers: true, limit: "peer_connections",
		abuse: func(f *flooder) { f.sayHello(f.peer) }},
	{name: "monitoring port, unread metrics", connections: 1000, limit: "monitor_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.monitor), strings.Repeat(request("GET", "/metrics", "", 0), 200)) }},
	{name: "monitoring port, unfinished headers", connections: 4000, limit: "monitor_connections",
		abuse: func(f *flooder) { f.send(f.dial(f.monitor), "GET / HTTP/1.1\r\n", manyFields) }},
}

// run floods node1 until ctx ends. It closes atHeight once all of the flood's connections have been opened.
func (fl flood) run(ctx context.Context, rig *floodRig, atHeight chan<- struct{}) {
	const flooders = 8
	var files syscall.Rlimit
	ensure(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	keepEach := int(min(uint64(fl.connections), files.Cur/4*3)) / flooders
	var rising, running sync.WaitGroup
	for range flooders {
		rising.Add(1)
		running.Go(func() {
			f := &flooder{floodRig: rig, ctx: ctx, keep: keepEach}
			for f.opened < fl.connections/flooders && ctx.Err() == nil {
				fl.abuse(f)
			}
			rising.Done()
			for fl.churns && ctx.Err() == nil {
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
}

// dial returns a connection that buffers little of what it does not read. If it cannot connect, it returns a closed one.
func (f *flooder) dial(address string) net.Conn {
	const timeout = 2 * time.Second
	f.opened++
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

func (f *flooder) secure(protocol string) net.Conn {
	c := tls.Client(f.dial(f.public), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
	_ = c.Handshake()
	return c
}

func (f *flooder) http1() net.Conn { return f.secure("http/1.1") }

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

// These are the types of HTTP/2's frames. The frames are written by hand, since no client library would misbehave so.
const (
	http2Headers  = 1
	http2Reset    = 3
	http2Settings = 4
	http2Ping     = 6
)

func http2Frame(kind, flags byte, stream uint32, payload []byte) []byte {
	head := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	head = binary.BigEndian.AppendUint32(append(head, flags), stream)
	return append(head, payload...)
}

// http2 opens a connection whose streams have a flow-control window of 0, so that no answer's body can be sent.
func (f *flooder) http2() net.Conn {
	const initialWindowSize = 4
	c := f.secure("h2")
	f.send(c, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", string(http2Frame(http2Settings, 0, 0, []byte{0, initialWindowSize, 0, 0, 0, 0})))
	return c
}

// http2Get encodes the fields of a GET as literals. Further fields are given as names and values in turn.
func http2Get(token, path string, more ...string) (block []byte) {
	const longString = 127
	fields := []string{":method", "GET", ":scheme", "https", ":authority", "x", ":path", path, "authorization", "Bearer " + token}
	for i, s := range append(fields, more...) {
		if i%2 == 0 {
			block = append(block, 0)
		}
		block = append(block, byte(min(len(s), longString)))
		if len(s) >= longString {
			block = binary.AppendUvarint(block, uint64(len(s)-longString))
		}
		block = append(block, s...)
	}
	return block
}

const endStreamAndHeaders = 0x1 | 0x4

// stallStreams asks for a path on as many streams as Go allows by default, and takes none of the answers.
func (f *flooder) stallStreams(token, path string, more ...string) {
	block := http2Get(token, path, more...)
	var frames bytes.Buffer
	for i := range uint32(250) {
		frames.Write(http2Frame(http2Headers, endStreamAndHeaders, 2*i+1, block))
	}
	f.send(f.http2(), frames.String())
}

// stallWithIndexedTrailers sends a long list of trailers once, into the table of header compression. After that,
// one byte in each request stands for the list.
func (f *flooder) stallWithIndexedTrailers(token string) {
	const addToTable, newestInTable = 0x40, 0x80 | 62
	plain := http2Get("", "/healthz", "connection", "close")
	first := http2Get("", "/healthz", "connection", "close", "trailer", strings.Join(shortNames(1330), ","))
	first[len(plain)] = addToTable
	later := append(plain, newestInTable)
	frames := http2Frame(http2Headers, endStreamAndHeaders, 1, http2Get(token, "/v1/exchanges/x/generation"))
	frames = append(frames, http2Frame(http2Headers, endStreamAndHeaders, 3, first)...)
	for i := range uint32(31) {
		frames = append(frames, http2Frame(http2Headers, endStreamAndHeaders, 2*i+5, later)...)
	}
	f.send(f.http2(), string(frames))
}

// resetStreams asks for a path a thousand times, and cancels each request at once.
func (f *flooder) resetStreams(token, path string) {
	const cancel = 8
	block := http2Get(token, path)
	var frames bytes.Buffer
	for i := range uint32(1000) {
		frames.Write(http2Frame(http2Headers, endStreamAndHeaders, 2*i+1, block))
		frames.Write(http2Frame(http2Reset, 0, 2*i+1, []byte{0, 0, 0, cancel}))
	}
	f.send(f.http2(), frames.String())
}
