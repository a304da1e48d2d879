package guard

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// MaxStreams is how many requests an HTTP/2 connection may have open. Clients open another connection for more.
	MaxStreams = 16
	// MaxAnonymousStreams is how many of those may be without a valid token. The dashboard has as many files.
	MaxAnonymousStreams = 12
	// MaxHeaderBytes bounds the header of a request.
	MaxHeaderBytes = 16 << 10
)

type connKey struct{}

// Attach lets a Port follow the requests on its connections. It wraps the server's Handler, and takes over its
// ConnContext, ConnState, IdleTimeout and MaxHeaderBytes.
func Attach(server *http.Server, idleTimeout time.Duration) {
	// When an HTTP/2 connection ends with a stream open, net/http starts its idle timer once more, and that timer keeps
	// the whole connection in memory until it fires. So its timer is turned off, and each Conn has one of its own.
	server.IdleTimeout = -1
	server.MaxHeaderBytes = MaxHeaderBytes
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, c)
	}
	server.ConnState = func(outer net.Conn, state http.ConnState) {
		switch state {
		case http.StateActive:
			Of(outer).idle.stop()
			chargeForState(outer, state)
		case http.StateIdle:
			Of(outer).idle.start(outer, idleTimeout)
			chargeForState(outer, state)
		}
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOf(r.Context())
		c.users.Add(1)
		defer c.leave()
		if c.isClosed() {
			panic(http.ErrAbortHandler) // the request was in a buffer, and nobody can hear its answer
		}
		handler.ServeHTTP(w, r)
	})
}

func chargeForState(outer net.Conn, state http.ConnState) {
	c := Of(outer)
	if c.protected.Load() {
		return
	}
	if state == http.StateActive {
		c.port.wake(c)
	}
	secure, isSecure := outer.(*tls.Conn)
	isHTTP2 := isSecure && secure.ConnectionState().NegotiatedProtocol == "h2"
	if !isHTTP2 {
		c.isHTTP1.Store(true)
		c.endTurnToParse()
	}
	switch {
	case isHTTP2 && !c.greeted.Load():
		// net/http reports the preface as if it were a request. It is none, and must not wait for room.
		c.greeted.Store(state == http.StateIdle)
	case isHTTP2 && state == http.StateActive:
		c.port.openStreams(c)
	case isHTTP2:
		c.port.update(c, func() {
			c.hasStreams = false
			c.received.Store(c.unanswered.Load())
			c.port.beginRest(c)
		})
	case state == http.StateIdle:
		c.port.update(c, func() {
			c.received.Store(0)
			c.port.beginRest(c)
		})
	}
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

// CannotJudge records that the node cannot tell whether a request's token is valid. The caller may then be any of its
// sites, so the port keeps connections beyond its limit for as long as the process has memory to spare.
func CannotJudge(ctx context.Context) {
	if c := connOf(ctx); c != nil {
		c.port.allowOverdraft()
	}
}

// BeginAnonymous counts a request that has shown no valid token, unless its connection has too many of those already.
// If it returns true, call EndAnonymous when the request ends.
func BeginAnonymous(ctx context.Context) bool {
	c := connOf(ctx)
	if c == nil || c.anonymous.Add(1) <= MaxAnonymousStreams {
		return true
	}
	c.anonymous.Add(-1)
	return false
}

// EndAnonymous undoes BeginAnonymous.
func EndAnonymous(ctx context.Context) {
	if c := connOf(ctx); c != nil {
		c.anonymous.Add(-1)
	}
}

// CloseWrite tells the caller of an HTTP/1 request that nothing more will be sent on its connection.
func CloseWrite(ctx context.Context) {
	if secure, ok := ctx.Value(connKey{}).(*tls.Conn); ok {
		_ = secure.CloseWrite() // it may have gone already
	}
}
