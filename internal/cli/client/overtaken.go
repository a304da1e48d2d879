package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

// errOvertaken ends the tries of a call that another node has answered.
var errOvertaken = fmt.Errorf("another node has answered: %w", context.Canceled)

// mostDiscardedBytes is about what a link carries for the price of a new connection.
const mostDiscardedBytes = 128 << 10

// SendHedged is Send for a try within Along that is small and harmless to repeat. If another node answers first, this try
// keeps its connection for as long as a node may take to answer or refuse. Otherwise each late answer would cost its node a
// handshake, which is more work than the request was. The caller must call done once it has closed the response.
func (c *Client) SendHedged(r *http.Request) (resp *http.Response, done func(), err error) {
	type answer struct {
		resp *http.Response
		err  error
	}
	try, began := r.Context(), time.Now()
	request, cancel := context.WithCancel(context.WithoutCancel(try))
	answered := make(chan answer)
	var callerReads atomic.Bool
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
	giveUp := func() {
		var patience time.Duration
		switch {
		case !errors.Is(context.Cause(try), errOvertaken):
		case callerReads.Load(): // and Along waits for it
			patience = min(c.hedgeAfter, SilenceTimeout)
		default:
			patience = timing.Refuse
		}
		time.AfterFunc(patience-time.Since(began), cancel)
	}
	select {
	case a := <-answered:
		callerReads.Store(true)
		stop := context.AfterFunc(try, giveUp)
		return a.resp, func() { stop(); cancel() }, a.err
	case <-try.Done():
		giveUp()
		return nil, func() {}, try.Err()
	}
}
