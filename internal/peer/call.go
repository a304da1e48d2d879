package peer

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// Up to maxKept connections to each peer are kept between calls, each for keepUnusedFor.
	maxKept       = 64
	keepUnusedFor = 20 * time.Second
	// requestBufferBytes lets most requests, and each piece of a stream, leave in one system call.
	requestBufferBytes = 64 << 10
	maxMessageBytes    = 1 << 10
)

// Address says which node to connect to, and where its port for other nodes is.
type Address struct{ Name, Peer string }

// Error is a peer's reply that it has not done what was asked.
type Error struct {
	Node, Path string
	// Status is 404 if the node does not offer the path, 400 if the request made no sense to it, and otherwise 503.
	Status  int
	Message string
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s refused %s with status %d: %s", e.Node, e.Path, e.Status, e.Message)
}

// Call sends a request on a connection that is kept between calls, and has read take the answer, which ends with
// io.EOF only if it is whole. The request must be harmless to repeat: it is sent again if a kept connection turns
// out to be closed. If Call fails, net/http may still be reading the request, so its memory must not be used again.
func (n *Network) Call(ctx context.Context, to Address, e Endpoint, request []byte, read func(answer io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The timer runs only while the peer is waited for: not during a dial, and not while read is busy with what it has.
	silence := time.AfterFunc(dialTimeout, func() { cancel(fmt.Errorf("%s has fallen silent: %w", to.Name, os.ErrDeadlineExceeded)) })
	defer silence.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { silence.Stop() },
		GotConn: func(httptrace.GotConnInfo) { silence.Reset(e.AnswerTimeout) },
	})

	r := newRequest(ctx, to, e)
	r.Header["Idempotency-Key"] = nil // which is not sent, and allows net/http to repeat a POST
	r.ContentLength = int64(len(request))
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(request)), nil }
	r.Body, _ = r.GetBody()
	response, err := n.transportTo(to).RoundTrip(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := refusal(to, e, response); err != nil {
		return err
	}
	silence.Stop()
	answer := &timedAnswer{body: response.Body, silence: silence, timeout: e.AnswerTimeout}
	if err := read(answer); err != nil {
		return err
	}
	_, _ = answer.Read(make([]byte, 1)) // a connection is kept only if the end of its answer has been read
	return nil
}

type timedAnswer struct {
	body    io.Reader
	silence *time.Timer
	timeout time.Duration
}

func (a *timedAnswer) Read(b []byte) (int, error) {
	a.silence.Reset(a.timeout)
	defer a.silence.Stop()
	return a.body.Read(firstRecord(b))
}

func newRequest(ctx context.Context, to Address, e Endpoint) *http.Request {
	r := http.Request{
		Method: http.MethodPost,
		URL:    &url.URL{Scheme: "http", Host: to.Name, Path: e.Path}, // TLS lies underneath, where net/http does not see it
		Header: http.Header{"User-Agent": nil},
	}
	return r.WithContext(ctx)
}

// refusal returns nil if the response is an answer.
func refusal(to Address, e Endpoint, response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes)) // the status says enough without it
	return &Error{Node: to.Name, Path: e.Path, Status: response.StatusCode, Message: string(bytes.TrimSpace(message))}
}

// transportTo returns the keeper of the connections for calls to one peer.
func (n *Network) transportTo(to Address) *http.Transport {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.transports[to] == nil {
		n.transports[to] = &http.Transport{
			DialContext:         func(ctx context.Context, _, _ string) (net.Conn, error) { return n.dialHTTP(ctx, to) },
			MaxIdleConnsPerHost: maxKept,
			IdleConnTimeout:     keepUnusedFor,
			WriteBufferSize:     requestBufferBytes,
			DisableCompression:  true,
		}
	}
	return n.transports[to]
}

func (n *Network) dialHTTP(ctx context.Context, to Address) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return n.Dial(ctx, to.Name, to.Peer, httpService)
}

// A Stream is one request whose body is written bit by bit, and whose answer can be read meanwhile. It has a
// connection of its own and is never repeated, so all of it is answered by one process.
// One goroutine may read while another writes.
type Stream struct {
	to       Address
	endpoint Endpoint
	conn     net.Conn
	request  *io.PipeWriter
	incoming *bufio.Reader
	answer   io.Reader // nil until the answer has begun
}

// Open begins a stream, which the caller must close. ctx bounds the dialling alone.
func (n *Network) Open(ctx context.Context, to Address, e Endpoint) (*Stream, error) {
	c, err := n.dialHTTP(ctx, to)
	if err != nil {
		return nil, err
	}
	body, request := io.Pipe()
	r := newRequest(context.Background(), to, e)
	r.Close = true
	r.ContentLength = -1
	r.Body = body
	go func() {
		w := bufio.NewWriterSize(c, requestBufferBytes)
		// A failure closes the body, which is how the stream's writer hears of it.
		if r.Write(w) == nil {
			_ = w.Flush()
		}
	}()
	return &Stream{to: to, endpoint: e, request: request, conn: c, incoming: bufio.NewReader(WithTimeout(c, e.AnswerTimeout))}, nil
}

// Write sends more of the request at once. It waits for as long as the peer takes to make room.
func (s *Stream) Write(b []byte) (int, error) { return s.request.Write(b) }

// CloseWrite tells the peer that the request is whole.
func (s *Stream) CloseWrite() { _ = s.request.Close() }

// Read returns io.EOF only if the answer is whole.
func (s *Stream) Read(b []byte) (int, error) {
	for s.answer == nil {
		response, err := http.ReadResponse(s.incoming, nil)
		if err != nil {
			return 0, fmt.Errorf("waiting for the answer of %s: %w", s.to.Name, err)
		}
		if response.StatusCode == http.StatusProcessing {
			continue
		}
		if err := refusal(s.to, s.endpoint, response); err != nil {
			return 0, err
		}
		s.answer = response.Body
	}
	return s.answer.Read(b)
}

// Close cuts the stream off, unless it is over. It may be called at any time, and more than once.
func (s *Stream) Close() {
	_ = s.conn.Close()
	_ = s.request.CloseWithError(net.ErrClosed)
}
