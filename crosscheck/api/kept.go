package api

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
)

// ErrKeptClosed marks a request whose connection had been used before, and closed before any byte of an answer.
var ErrKeptClosed = errors.New("a kept connection closed")

func (c *Client) roundTrip(request *http.Request) (*http.Response, error) {
	var reused, begun atomic.Bool
	response, err := c.http.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GetConn:              func(string) { reused.Store(false) }, // the transport tries again by itself if it wrote nothing
		GotConn:              func(info httptrace.GotConnInfo) { reused.Store(info.Reused) },
		GotFirstResponseByte: func() { begun.Store(true) },
	})))
	if err == nil || !reused.Load() || begun.Load() {
		return response, err
	}
	// Neither a timeout nor the reset of one HTTP/2 stream, whose type net/http keeps to itself, is a close.
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() || strings.Contains(err.Error(), "stream error") {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrKeptClosed, err)
}

// Afresh gives the same client with no connections yet, and a function that closes those it made.
func (c *Client) Afresh() (*Client, func()) {
	fresh := c.As(c.Token, c.http.Transport.(*http.Transport).ForceAttemptHTTP2)
	return fresh, fresh.http.CloseIdleConnections
}
