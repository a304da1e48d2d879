// Package client is the Go client of a cluster, for the logitx command. The lab builds its uploader on it.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

// Options tune a Client. The zero value suits a good link.
type Options struct {
	// Dial opens the TCP connections, for example over a simulated link. With it, no proxy is used.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// HedgeAfter is how long a node may be silent before another is asked too. The default is a second.
	HedgeAfter time.Duration
	// ConnsPerNode bounds the calls under way at one node; the default is 32. Without a bound, the calls that pile up
	// in an outage would each open a connection, whose handshake a node has to get through just as it comes back.
	ConnsPerNode int
	// Revoked has the machines that are to be refused, and is told of more. It may be nil.
	Revoked *Revoked
	// Unsaved, unless it is nil, lets an act succeed before the log backup has it, and notes that it has.
	Unsaved *Unsaved
}

// Client speaks to a cluster under one set of credentials. It is safe for concurrent use.
type Client struct {
	credentials wire.Credentials
	http        *http.Client
	hedgeAfter  time.Duration
	tls         *tls.Config
	revoked     *Revoked
	unsaved     *Unsaved
	signer      *config.Signer
	seen        atomic.Pointer[wire.Seen]
	tickets     []ticket // by node
	dial        func(ctx context.Context, network, addr string) (net.Conn, error)
	layout      atomic.Pointer[Layout]
	preferred   atomic.Int32                // the node that answered last
	shunned     []atomic.Pointer[time.Time] // by node: nil, or when to try again one that has failed
	slowUntil   []atomic.Pointer[time.Time] // by node: nil, or until when its word that it is slow is believed
	reading     []chan struct{}             // by node: a token for each read of a list's changes that is under way
	readTime    readTime
	hedges      hedges

	calibrations calibrationCache
}

// New makes a client. It connects when it is first used.
func New(credentials wire.Credentials, options Options) (*Client, error) {
	if len(credentials.Addresses) == 0 {
		return nil, errors.New("the credentials list no addresses")
	}
	tlsConfig, err := TLSConfig(credentials)
	if err != nil {
		return nil, err
	}
	options.Revoked.Enforce(tlsConfig)
	conns := cmp.Or(options.ConnsPerNode, 32)
	transport := &http.Transport{
		DialContext: options.Dial, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: 30 * time.Second,
		MaxConnsPerHost: conns, MaxIdleConnsPerHost: conns, IdleConnTimeout: 50 * time.Second, DisableCompression: true,
	}
	if options.Dial == nil {
		transport.Proxy = http.ProxyFromEnvironment
	}
	if credentials.Role == wire.RoleReader { // no receipt waits for its handshakes
		transport.DialContext = pacedDial(options.Dial)
		tlsConfig.NextProtos = []string{"http/1.1", wire.ReaderProtocol}
	}
	c := &Client{
		credentials: credentials, hedgeAfter: cmp.Or(options.HedgeAfter, time.Second),
		tls: tlsConfig.Clone(), tickets: make([]ticket, len(credentials.Addresses)),
		dial: options.Dial, shunned: make([]atomic.Pointer[time.Time], len(credentials.Addresses)),
		slowUntil: make([]atomic.Pointer[time.Time], len(credentials.Addresses)),
		http: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	if c.dial == nil {
		c.dial = new(net.Dialer).DialContext
	}
	c.revoked = options.Revoked
	c.unsaved = options.Unsaved
	c.unsaved.askThrough(c)
	c.hedges.readAt = make([]atomic.Pointer[time.Time], c.Nodes())
	for range c.Nodes() {
		c.reading = append(c.reading, make(chan struct{}, conns))
	}
	c.layout.Store(new(Layout))
	c.preferred.Store(rand.Int32N(int32(c.Nodes())))
	return c, nil
}

// TLSConfig trusts the credentials' certificate authority alone, or if they have none, the system's.
func TLSConfig(credentials wire.Credentials) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(8)}
	if credentials.CA == "" {
		return config, nil
	}
	var err error
	config.RootCAs, err = pki.Pool(credentials.CA)
	return config, err
}

// ErrSilent is how a firewall that drops packets shows.
var ErrSilent = errors.New("no reply came in time")

// CannotUse says why the certificate at an address fails to verify, or why no connection can be made to one of the client's own addresses.
// Silence there until the deadline of ctx is ErrSilent. It sends no token, and gives nil for any other outcome.
func (c *Client) CannotUse(ctx context.Context, address string) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/healthz", nil)
	if err == nil {
		_, err = c.answerTo(r)
	}
	if refused, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return refused.Err
	}
	if refused, ok := errors.AsType[revokedError](err); ok {
		return refused
	}
	if !slices.Contains(c.credentials.Addresses, address) {
		return nil
	}
	if failed, ok := errors.AsType[net.Error](err); ok && failed.Timeout() {
		return ErrSilent
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return failed
	}
	return nil
}

// Credentials are those that the client was made with.
func (c *Client) Credentials() wire.Credentials { return c.credentials }

// Nodes is how many addresses the client knows. They are numbered from 0.
func (c *Client) Nodes() int { return len(c.credentials.Addresses) }

// Close ends idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// ExchangePath is the start of an exchange's routes.
func ExchangePath(exchange string) string { return "/v1/exchanges/" + url.PathEscape(exchange) }

// nodeKey is where a request's context has the number of its node.
type nodeKey struct{}

// requestKey is where a call's context has the wire.RequestHeader that all of its tries share.
type requestKey struct{}

// AsRequest gives the administrator's call that is made with the returned context a number that follows from a digest.
// A command that is repeated after a time-out can so be a copy of its first try, which may still be on its way.
func AsRequest(ctx context.Context, d wire.Digest) context.Context {
	return context.WithValue(ctx, requestKey{}, fmt.Sprint(wire.RequestFor(d)))
}

// NewRequest prepares a request to one node, with the token.
func (c *Client) NewRequest(ctx context.Context, node int, method, path string, body io.Reader) (*http.Request, error) {
	r, err := http.NewRequestWithContext(context.WithValue(ctx, nodeKey{}, node), method, c.credentials.Addresses[node]+path, body)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Authorization", "Bearer "+c.credentials.Token)
	c.sayOrigin(r)
	return r, nil
}

// Send sends a request once. Any answer but a success or 304 is an error: a *wire.Refusal, if a node gave it.
func (c *Client) Send(r *http.Request) (*http.Response, error) {
	resp, err := c.http.Do(r)
	if node, known := r.Context().Value(nodeKey{}).(int); known && err == nil {
		c.NoteAdvice(node, resp.Header)
		c.unsaved.note(resp.Header)
	}
	if err != nil || resp.StatusCode/100 == 2 || resp.StatusCode == http.StatusNotModified {
		return resp, err
	}
	return nil, RefusalIn(resp, r.URL.Host)
}

// RefusalIn reads and closes a response that is not a success.
func RefusalIn(resp *http.Response, host string) error {
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10)) // a cut body fails to parse below
	var refusal wire.Refusal
	if json.Unmarshal(body, &refusal) == nil && refusal.Reason != "" {
		return &refusal
	}
	return fmt.Errorf("%s answered %s, and not as a logitx node does: %.100q", host, resp.Status, body)
}

// CallAt makes one JSON call at one node, once. Either of in and out may be nil.
func (c *Client) CallAt(ctx context.Context, node int, method, path string, in, out any) error {
	answer, err := c.callAt(ctx, node, method, path, in)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(answer, out)
}

// Call makes a JSON call that is safe to repeat, at whichever node answers; see AtAnyNode.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	try := c.callAt
	if c.credentials.Role == wire.RoleAdmin && method != http.MethodGet {
		try = c.commandAt
		if ctx.Value(requestKey{}) == nil {
			ctx = context.WithValue(ctx, requestKey{}, fmt.Sprint(rand.Uint64()|1))
		}
	}
	answer, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) ([]byte, error) {
		return try(ctx, node, method, path, in)
	})
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(answer, out)
}

func (c *Client) callAt(ctx context.Context, node int, method, path string, in any) ([]byte, error) {
	var body []byte
	if in != nil {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return nil, err
		}
	}
	r, err := c.NewRequest(ctx, node, method, path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if in != nil {
		r.Header.Set("Content-Type", "application/json")
	}
	if order, ok := ctx.Value(orderKey{}).(http.Header); ok {
		maps.Copy(r.Header, order)
	}
	if request, ok := ctx.Value(requestKey{}).(string); ok {
		r.Header.Set(wire.RequestHeader, request)
	}
	if c.unsaved != nil && method != http.MethodGet {
		r.Header.Set(wire.ConfirmHeader, wire.ConfirmLater)
	}
	if err := c.sign(r, body); err != nil {
		return nil, err
	}
	return c.answerTo(r)
}
