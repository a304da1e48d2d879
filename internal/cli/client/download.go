package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
)

// maxBreaks is how many times a long answer may break off before Download gives up.
const maxBreaks = 5

// otherNodeWait is how long Download waits for each of the other nodes, once a slow one has offered to serve.
const otherNodeWait = 2 * time.Second

// frozenAfter is how long a node may send nothing of a long answer, and how long it then has to show that it is alive.
const frozenAfter = 3 * time.Second

// Progress is told how a Download is getting on. Its figures begin again if the answer has to.
type Progress struct {
	// Prepared is told how far the node is from the first byte, and Received how many have come.
	Prepared func(percent int)
	Received func(bytes int64)
}

type progressKey struct{}

// WithProgress has the downloads under a context report to p, whose fields may be nil.
func WithProgress(ctx context.Context, p Progress) context.Context {
	return context.WithValue(ctx, progressKey{}, p)
}

func progressOf(ctx context.Context) Progress {
	p, _ := ctx.Value(progressKey{}).(Progress)
	if p.Prepared == nil {
		p.Prepared = func(int) {}
	}
	if p.Received == nil {
		p.Received = func(int64) {}
	}
	return p
}

type lastTryKey struct{}

// WithLastTry has the downloads under a context wait out a frozen node whenever isLast says that they could not begin again.
func WithLastTry(ctx context.Context, isLast func() bool) context.Context {
	return context.WithValue(ctx, lastTryKey{}, isLast)
}

// Download passes a long answer to read, which starts afresh at a node that serves whenever the answer breaks off.
// There is no limit on the time that it takes, only on how long the cluster may be silent or refuse.
func (c *Client) Download(ctx context.Context, path string, idleTimeout time.Duration, read func(io.Reader) error) error {
	// A cheap read finds a node that serves. Asking several for the answer itself would make them all work.
	probe := "/v1/exchanges"
	if x := c.credentials.Exchange; x != nil {
		probe = ExchangePath(x.Name)
	}
	deadline := time.Now().Add(idleTimeout)
	for breaks := 0; ; {
		probing, cancel := context.WithDeadline(ctx, deadline)
		node, err := c.findServing(probing, probe)
		cancel()
		if err != nil {
			return err
		}
		began, err := c.downloadAt(ctx, node, path, idleTimeout, read)
		refusal := wire.AsRefusal(err)
		if passing := errors.Is(err, errBrokeOff) || refusal != nil && !refusal.Final; !passing {
			return err
		}
		if began {
			breaks, deadline = breaks+1, time.Now().Add(idleTimeout)
		}
		wait := WaitAfter(err)
		if breaks > maxBreaks || time.Until(deadline) < wait {
			return err
		}
		c.preferred.Store(int32((node + 1) % c.Nodes()))
		if !pace.Sleep(ctx, wait) {
			return ctx.Err()
		}
	}
}

// findServing prefers a node that is not slow, since a long answer waits for the node's peers again and again.
func (c *Client) findServing(ctx context.Context, probe string) (int, error) {
	first, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) (int, error) {
		return node, c.CallAt(ctx, node, http.MethodGet, probe, nil, nil)
	})
	if err != nil || !c.SaidSlow(first) {
		return first, err
	}
	for i := 1; i < c.Nodes(); i++ {
		node := (first + i) % c.Nodes()
		asking, cancel := context.WithTimeout(ctx, otherNodeWait)
		err := c.CallAt(asking, node, http.MethodGet, probe, nil, nil)
		cancel()
		if err == nil && !c.SaidSlow(node) {
			return node, nil
		}
	}
	return first, nil
}

var errBrokeOff = errors.New("the connection broke")

func (c *Client) downloadAt(ctx context.Context, node int, path string, idleTimeout time.Duration, read func(io.Reader) error) (began bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(idleTimeout, func() { cancel(errSilent) })
	defer idleTimer.Stop()
	quiet := time.NewTimer(frozenAfter)
	var heard atomic.Bool
	go c.leaveIfFrozen(ctx, node, quiet, &heard, cancel)
	listen := func() {
		heard.Store(true)
		idleTimer.Reset(idleTimeout)
		quiet.Reset(frozenAfter)
	}
	pause := func() {
		heard.Store(true)
		idleTimer.Stop()
		quiet.Stop()
	}
	progress := progressOf(ctx)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
		if percent, err := strconv.Atoi(header.Get(wire.HeaderProgress)); err == nil {
			listen()
			progress.Prepared(percent)
		}
		return nil
	}})
	r, err := c.NewRequest(ctx, node, http.MethodGet, path, nil)
	if err != nil {
		return false, err
	}
	r.Header.Set(wire.HeaderProgress, "1")
	resp, err := c.Send(r)
	if wire.AsRefusal(err) != nil {
		return false, err
	} else if err != nil {
		// A node that falls silent before its answer has used up the timeout, like one that does so in the middle.
		return context.Cause(ctx) == errSilent, fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	defer resp.Body.Close()
	return true, read(&watchedBody{Reader: resp.Body, listen: listen, pause: pause, progress: progress})
}

// leaveIfFrozen ends a download that is quiet, if its node answers nothing else either while another does.
// The caller's timeout cannot do that job: it must be long enough for a node that only works slowly.
func (c *Client) leaveIfFrozen(ctx context.Context, node int, quiet *time.Timer, heard *atomic.Bool, cancel context.CancelCauseFunc) {
	isLast, _ := ctx.Value(lastTryKey{}).(func() bool)
	answers := func(node int) bool {
		asking, stop := context.WithTimeout(ctx, frozenAfter)
		defer stop()
		err := c.CallAt(asking, node, http.MethodGet, "/healthz", nil, nil)
		return err == nil || wire.AsRefusal(err) != nil
	}
	anotherAnswers := func() bool {
		for i := 1; i < c.Nodes(); i++ {
			if answers((node + i) % c.Nodes()) {
				return true
			}
		}
		return false
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-quiet.C:
		}
		if isLast != nil && isLast() {
			return
		}
		heard.Store(false)
		// The first silence may have been the link's, if that came back just before another node was asked.
		if !answers(node) && anotherAnswers() && !answers(node) && anotherAnswers() && !heard.Load() {
			cancel(errSilent)
			return
		}
		quiet.Reset(frozenAfter)
	}
}

// watchedBody marks its errors, to tell them from those of whoever reads it.
type watchedBody struct {
	io.Reader
	// The time between pause and listen is the reader's own, and no silence.
	listen, pause func()
	progress      Progress
	received      int64
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.listen()
	defer b.pause()
	n, err := b.Reader.Read(p)
	b.received += int64(n)
	b.progress.Received(b.received)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	return n, err
}
