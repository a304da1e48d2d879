package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// errOvertaken ends the tries of a call that another node has answered.
var errOvertaken = fmt.Errorf("another node has answered: %w", context.Canceled)

// mostDiscardedBytes is about what a link carries for the price of a new connection.
const mostDiscardedBytes = 128 << 10

// SendHedged is Send for a try within Along that is small and harmless to repeat. One that is overtaken keeps its connection
// if its own answer comes within the client's hedging delay. Otherwise each late answer would cost a busy node a handshake,
// and reads would queue here for the connections that are left. The caller must call done once it has closed the response.
func (c *Client) SendHedged(r *http.Request) (resp *http.Response, done func(), err error) {
	type answer struct {
		resp *http.Response
		err  error
	}
	try, silentAt := r.Context(), time.Now().Add(min(c.hedgeAfter, SilenceTimeout))
	request, cancel := context.WithCancel(context.WithoutCancel(try))
	answered := make(chan answer)
	go func() {
		resp, err := c.Send(r.WithContext(request))
		select {
		case answered <- answer{resp, err}:
		case <-try.Done():
			if err == nil {
				_, _ = io.CopyN(io.Discard, resp.Body, mostDiscardedBytes) // a failure costs only the connection
				_ = resp.Body.Close()
			}
		}
	}()
	stop := context.AfterFunc(try, func() {
		if errors.Is(context.Cause(try), errOvertaken) {
			time.AfterFunc(time.Until(silentAt), cancel)
		} else {
			cancel()
		}
	})
	select {
	case a := <-answered:
		return a.resp, func() { stop(); cancel() }, a.err
	case <-try.Done():
		return nil, func() {}, try.Err()
	}
}
