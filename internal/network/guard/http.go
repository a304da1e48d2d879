package guard

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// maxHeaderBytes bounds the header of a request.
const maxHeaderBytes = 16 << 10

// framingBytes is at least what an ordinary request takes beyond the size of its header: the fixed words, a space
// in each field, and the overhead of TLS.
const framingBytes = 64

const (
	// freeRequests is how many a connection may make before it shows a token, without waiting. Its handshake had a turn.
	freeRequests = 4
	// Further ones take turns, of strangersTurn and as much again for each receivedStep of their header.
	// So strangers together get at most a thousand answers a second, on however many connections.
	strangersTurn = time.Millisecond
)

type connKey struct{}

// Attach lets a Port follow the requests on its connections. It wraps the server's Handler, and takes over its
// ConnContext, ConnState, DisableGeneralOptionsHandler, MaxHeaderBytes and Protocols.
func Attach(server *http.Server) {
	// The estimates of memory hold only while a connection has one request at a time.
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.MaxHeaderBytes = maxHeaderBytes
	server.DisableGeneralOptionsHandler = true // "OPTIONS *" would pass by the handler below
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		// net/http does not watch a connection while a body is unread, so a handler would wait on after an eviction.
		ctx, cancel := context.WithCancel(ctx)
		Of(c).cancelWhenForgotten(cancel)
		return context.WithValue(ctx, connKey{}, c)
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			Of(c).endRequest()
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r.Context())
		c.beginRequest(r)
		c.awaitTurnForRequest(r)
		if c.isClosed() {
			panic(http.ErrAbortHandler) // the request was in a buffer, and nobody can hear its answer
		}
		if c.hasUsedUpTrust(r) {
			w.Header().Set("Connection", "close")
		}
		if r.Method == http.MethodOptions && r.RequestURI == "*" {
			return // the answer is an empty 200
		}
		handler.ServeHTTP(w, r)
	})
}

func (c *Conn) cancelWhenForgotten(cancel context.CancelFunc) {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	c.cancel = cancel
	if c.forgotten {
		cancel()
	}
}

// awaitTurnForRequest keeps connections that always have another request ready from holding up the ledger.
func (c *Conn) awaitTurnForRequest(r *http.Request) {
	c.requests++
	if c.requests <= freeRequests {
		return
	}
	if c.vouched.Load() {
		runtime.Gosched() // or it would keep its processor for 10 ms at a time, and a hundred such would add up to seconds
		return
	}
	select {
	case c.port.strangersTurn <- struct{}{}:
		time.Sleep(strangersTurn * time.Duration(1+headerSize(r)/receivedStep))
		<-c.port.strangersTurn
	case <-c.closed:
	}
}

// hasUsedUpTrust says whether a request must be the last on a connection that its token does not protect. endRequest
// takes off a little more than a request may have taken, and that could hide the next header. The connection ends before
// that adds up to a step of the charge.
func (c *Conn) hasUsedUpTrust(r *http.Request) bool {
	if c.protected.Load() {
		return false
	}
	if !c.vouched.Load() {
		c.doubtfulBytes = 0 // nothing has been taken off so far, but this request may show a token
	}
	// The host may be in the request's line too, and a field needs less punctuation than sizeOf allows.
	c.doubtfulBytes += framingBytes + len(r.Host) + 2*len(r.Trailer)
	for _, values := range r.Header {
		c.doubtfulBytes += len(values)
	}
	return c.doubtfulBytes+framingBytes >= receivedStep
}

// beginRequest charges a connection for a request whose header has been parsed.
func (c *Conn) beginRequest(r *http.Request) {
	if c.standby {
		c.endStandby()
	}
	c.standby = r.Header[wire.StandbyHeader] != nil
	if c.protected.Load() {
		return
	}
	size := headerSize(r)
	c.port.update(c, func() { c.headerBytes = int64(size) })
}

func headerSize(r *http.Request) int {
	return len(r.Method) + len(r.RequestURI) + len(r.Host) + sizeOf(r.Header) + sizeOf(r.Trailer)
}

// sizeOf is about the number of bytes that the fields took to send.
func sizeOf(fields http.Header) (size int) {
	const punctuation = len(":\r\n")
	for name, values := range fields {
		size += (len(name) + punctuation) * max(len(values), 1)
		for _, value := range values {
			size += len(value)
		}
	}
	return size
}

// endRequest charges a connection for what it may have sent of its next request.
func (c *Conn) endRequest() {
	if c.standby && c.vouched.Load() {
		c.beginStandby()
	}
	if c.protected.Load() {
		return
	}
	c.port.update(c, func() {
		readAhead := c.received.Load()
		if c.vouched.Load() {
			// Without this, the bytes of a reader's past requests would add up until its idle connections filled the port.
			readAhead = max(readAhead-c.headerBytes-framingBytes, 0)
		} else {
			c.suspect = true
		}
		c.received.Store(min(readAhead, maxReadAheadBytes))
		c.headerBytes = 0
		c.served = true
	})
}

func connOf(ctx context.Context) *Conn {
	outer, _ := ctx.Value(connKey{}).(net.Conn)
	return Of(outer)
}

// Vouch records that a request's connection has shown a valid token, given by its hash.
func Vouch(ctx context.Context, token wire.Digest) {
	if c := connOf(ctx); c != nil {
		c.Vouch(token)
	}
}

// IsVouched says whether a request's connection has shown a valid token.
func IsVouched(ctx context.Context) bool {
	c := connOf(ctx)
	return c != nil && c.vouched.Load()
}

// TakeOver takes a connection from net/http and from TLS, once its last answer has been flushed, and sends lastWords. What remains is only
// a socket, and the port counts it as little more. farewell is TLS's notice that nothing follows, which has not been sent.
// The caller must close the socket. That is nil if the connection cannot be taken over.
func TakeOver(w http.ResponseWriter, r *http.Request, lastWords []byte) (socket net.Conn, farewell []byte) {
	secure, _ := r.Context().Value(connKey{}).(*tls.Conn)
	if secure == nil {
		return nil, nil
	}
	if _, _, err := http.NewResponseController(w).Hijack(); err != nil {
		return nil, nil
	}
	if len(lastWords) > 0 {
		_ = secure.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = secure.Write(lastWords) // if this fails, the caller is not listening
	}
	c := Of(secure)
	c.heldBack.Store(&farewell)
	_ = secure.CloseWrite() // if this fails, the caller has gone
	c.heldBack.Store(nil)
	c.port.apply(c, func() {
		c.bare = true
		c.served = true
		c.suspect = !c.vouched.Load()
	})
	return c, farewell
}
