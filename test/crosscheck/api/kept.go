package api

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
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
	// A timeout is not a close.
	if failure, ok := errors.AsType[net.Error](err); ok && failure.Timeout() {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %w", ErrKeptClosed, err)
}

// Afresh gives the same client with no connections yet, and a function that closes those it made.
func (c *Client) Afresh() (*Client, func()) {
	fresh := c.As(c.Token)
	return fresh, fresh.http.CloseIdleConnections
}
