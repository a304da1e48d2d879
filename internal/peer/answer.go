package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/lanternway/logitx/internal/guard"
)

const (
	// httpService is the service whose connections speak HTTP/1.1.
	httpService = "http"
	// lingerTimeout is how long the rest of a request is discarded once it has been answered. Closing at once
	// would reset the connection, and the caller could lose the answer.
	lingerTimeout = 500 * time.Millisecond
)

// An Endpoint is one kind of request between nodes. Both ends share its definition.
type Endpoint struct {
	// Path begins with the version of the request's and the answer's format, such as /v1/labels. A change of either
	// takes a new version, so that a node can offer both while a cluster is upgraded.
	Path string
	// AnswerTimeout is how long the caller waits for the answer to begin, and then for each further piece of it.
	AnswerTimeout time.Duration
	// CallerTimeout is how long the other end waits for more of the request, or for room for more of the answer.
	CallerTimeout time.Duration
}

// ErrBadRequest is wrapped by the error of a handler that cannot make sense of a request.
var ErrBadRequest = errors.New("the request is malformed")

// A Handler reads a request and writes its answer. If it fails before it has written anything, the caller gets
// an *Error with its message. If it fails later, the connection is cut, so that a part cannot pass for the whole.
type Handler func(*Request) error

type route struct {
	Endpoint
	ctx     context.Context
	handler Handler
}

// Answer has h called for each request to the endpoint. When ctx ends, so do the requests under way, and
// further ones are refused.
func (n *Network) Answer(ctx context.Context, e Endpoint, h Handler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.routes[e.Path] = route{e, ctx, h}
}

// Request is the answering end of a call or of a stream. One goroutine may read while another writes.
type Request struct {
	// From is the caller's name, which its certificate has proved.
	From string

	conn     net.Conn
	timeout  time.Duration
	body     io.Reader
	ended    bool // the whole body has been read
	response http.ResponseWriter
	begun    bool // some of the answer has been written
}

// Read returns io.EOF only if the request is whole.
func (r *Request) Read(b []byte) (int, error) {
	if r.ended {
		return 0, io.EOF // the connection's deadline is now net/http's again
	}
	_ = r.conn.SetReadDeadline(time.Now().Add(r.timeout)) // if it is closed, the read says so
	n, err := r.body.Read(firstRecord(b))
	r.ended = err == io.EOF
	return n, err
}

// firstRecord shortens a buffer to what arrives in one piece. net/http may wait until a whole buffer is full,
// and a timeout would then measure the speed of a narrow link in place of its silence.
func firstRecord(b []byte) []byte { return b[:min(len(b), recordBytes)] }

// Write adds to the answer. A little of it may stay in a buffer until Flush, or until the handler returns.
func (r *Request) Write(b []byte) (int, error) {
	r.begun = true
	r.allowWrite()
	return r.response.Write(b)
}

// Flush sends all that has been written.
func (r *Request) Flush() error {
	r.begun = true
	r.allowWrite()
	return http.NewResponseController(r.response).Flush()
}

// InFlight says whether what has been flushed has yet to reach the caller.
func (r *Request) InFlight() bool { return guard.InFlight(guard.Of(r.conn)) }

// Pulse shows the caller of a stream that the answer, which has not begun, is still being worked on.
func (r *Request) Pulse() {
	r.allowWrite()
	r.response.WriteHeader(http.StatusProcessing)
}

func (r *Request) allowWrite() {
	_ = r.conn.SetWriteDeadline(time.Now().Add(r.timeout)) // if it is closed, the write says so
}

// serveHTTP answers the requests on one connection until it ends.
func (n *Network) serveHTTP(from string, c net.Conn) {
	listener := &oneConn{conn: c, ended: make(chan struct{})}
	server := http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.answer(from, c, w, r) }),
		// Longer than the caller keeps a connection, so that it is the caller who closes it.
		IdleTimeout:       2 * keepUnusedFor,
		ReadHeaderTimeout: 2 * keepUnusedFor,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(listener.ended)
			}
		},
		Protocols: new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	_ = server.Serve(listener) // which can only say that the connection has ended
}

func (n *Network) answer(from string, c net.Conn, w http.ResponseWriter, r *http.Request) {
	defer crashOnPanic()
	if r.Close {
		_ = http.NewResponseController(w).EnableFullDuplex() // it is a stream; this cannot fail in HTTP/1.1
		defer func() { _ = c.SetReadDeadline(time.Now().Add(lingerTimeout)) }()
	}
	n.mu.Lock()
	route, offered := n.routes[r.URL.Path]
	n.mu.Unlock()
	if !offered || route.ctx.Err() != nil {
		refuse(c, w, http.StatusNotFound, "this node does not offer it: it is starting or stopping, or is of another release")
		return
	}
	defer context.AfterFunc(route.ctx, func() { _ = c.Close() })()

	w.Header()["Date"] = nil
	w.Header()["Content-Type"] = nil // or net/http would look at the answer to guess one
	request := &Request{From: from, conn: c, timeout: route.CallerTimeout, body: r.Body, response: w}
	err := route.handler(request)
	switch {
	case err == nil:
		request.allowWrite()
	case request.begun:
		_ = c.Close()
	case errors.Is(err, ErrBadRequest):
		refuse(c, w, http.StatusBadRequest, err.Error())
	default:
		refuse(c, w, http.StatusServiceUnavailable, err.Error())
	}
}

func refuse(c net.Conn, w http.ResponseWriter, status int, message string) {
	// Before it replies, net/http reads what is left of the request.
	_ = c.SetDeadline(time.Now().Add(greetingTimeout))
	http.Error(w, message, status)
}

// crashOnPanic ends the process if a handler finds an invariant broken. net/http would log that and carry on.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("answering a peer: %v\n\n%s", cause, debug.Stack()))
		select {}
	}
}

// oneConn is a listener that gives one connection, and is closed once that has ended.
type oneConn struct {
	conn  net.Conn
	given bool
	ended chan struct{}
}

func (l *oneConn) Accept() (net.Conn, error) {
	if !l.given {
		l.given = true
		return l.conn, nil
	}
	<-l.ended
	return nil, net.ErrClosed
}

func (l *oneConn) Close() error   { return nil }
func (l *oneConn) Addr() net.Addr { return l.conn.LocalAddr() }
