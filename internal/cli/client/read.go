package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Garbled is an answer that came whole and made no sense.
type Garbled struct{ What string }

func (e *Garbled) Error() string { return "a garbled answer: " + e.What }

// Garbledf makes a *Garbled.
func Garbledf(format string, args ...any) error { return &Garbled{fmt.Sprintf(format, args...)} }

// IsGarbled is true of an error that is or wraps a *Garbled.
func IsGarbled(err error) bool {
	_, is := errors.AsType[*Garbled](err)
	return is
}

// Query names a version and the parts of it that are wanted.
type Query struct {
	Shard uint32
	// Number is 0 for the newest.
	Number uint64
	Labels wire.LabelForm
	List   bool
	// Lists, if set, has the lists that earlier reads got, so that only what has changed since is sent.
	// A long list then comes back in the version's Shared, instead of its List.
	Lists *Lists
	// AdminToken, if set, gets a site or a reader the whole list. Use it in all the queries that share Lists, or in none.
	AdminToken string
	// Arrived, if set, is told how many lines of the list were sent, once the version has all arrived and before its list is rebuilt.
	Arrived func(lines int)
}

// Version reads a version at whichever node answers.
func (c *Client) Version(ctx context.Context, exchange string, q Query) (*wire.Version, error) {
	return Along(ctx, c, c.ShardRoute(q.Shard, int(c.preferred.Load()), NoNode), func(ctx context.Context, node int) (*wire.Version, error) {
		return c.VersionAt(ctx, node, exchange, q, new(bytes.Buffer))
	})
}

// VersionAt reads a version at one node, once. The result points into buf.
func (c *Client) VersionAt(ctx context.Context, node int, exchange string, q Query, buf *bytes.Buffer) (*wire.Version, error) {
	if q.Lists == nil || !q.List || q.Number != 0 {
		return c.fetchVersion(ctx, node, exchange, q, nil, buf)
	}
	read := q.Lists.begin(ctx, q.Shard)
	defer read.end()
	// The list to start from is chosen only once a connection is free. A read that had waited with its list chosen
	// would be sent all that had changed meanwhile, and so a queue would make every read in it dearer.
	select {
	case c.reading[node] <- struct{}{}:
		defer func() { <-c.reading[node] }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	read.held = q.Lists.latest(q.Shard)
	v, err := c.fetchVersion(ctx, node, exchange, q, read, buf)
	if err != nil {
		if IsGarbled(err) {
			q.Lists.forget(q.Shard) // it may be the cause, and the next try can do without it
		}
		return nil, err
	}
	q.Lists.note(v)
	return v, nil
}

// fetchVersion asks for the changes since the list that read holds, unless read is nil, and rebuilds the whole list from them.
func (c *Client) fetchVersion(ctx context.Context, node int, exchange string, q Query, read *listRead, buf *bytes.Buffer) (*wire.Version, error) {
	path := fmt.Appendf(nil, "%s/shards/%d", ExchangePath(exchange), q.Shard)
	if q.Number != 0 {
		path = fmt.Appendf(path, "/versions/%d", q.Number)
	}
	path = fmt.Appendf(path, "?labels=%s&list=%t", q.Labels, q.List)
	if read != nil {
		path = fmt.Appendf(path, "&since=%d", read.held.Number())
	}
	r, err := c.NewRequest(ctx, node, http.MethodGet, string(path), nil)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Accept", wire.MediaVersion)
	if q.AdminToken != "" {
		r.Header.Set(wire.AdminTokenHeader, q.AdminToken)
	}
	began := time.Now()
	resp, done, err := c.SendHedged(r)
	defer done()
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if read != nil {
		read.noteAnswering()
	}
	buf.Reset()
	const mostAnnouncedBytes = 16 << 20 // beyond this, memory is taken only as bytes arrive
	buf.Grow(int(min(max(resp.ContentLength, 0), mostAnnouncedBytes)) + bytes.MinRead)
	if _, err := buf.ReadFrom(resp.Body); err != nil {
		return nil, err
	}
	c.readTime.note(time.Since(began))
	v, err := wire.ParseVersion(buf.Bytes())
	if err != nil {
		return nil, Garbledf("%s: %v", path, err)
	}
	if v.Form != q.Labels || v.HasList != q.List {
		return nil, Garbledf("%s gave labels=%s and list=%t", path, v.Form, v.HasList)
	}
	if q.Arrived != nil {
		lines := len(v.List)
		if v.Changes != nil {
			lines = len(v.Changes.Changes)
		}
		q.Arrived(lines)
	}
	if v.Changes == nil {
		return v, nil
	}
	if read == nil {
		return nil, Garbledf("%s gave changes", path)
	}
	v.Shared, err = read.held.RebuildBeside(q.Lists.latest(q.Shard), v)
	if err != nil {
		return nil, Garbledf("%s: %v", path, err)
	}
	return v, nil
}

// GenerationAt reads an exchange's clock at one node, once.
func (c *Client) GenerationAt(ctx context.Context, node int, exchange string) (wire.Generation, error) {
	g, err := getAt[wire.Generation](ctx, c, node, ExchangePath(exchange)+"/generation")
	c.saw(g.Generation, g.Proof)
	return g, err
}

// ReceiptStatusAt asks one node, once, what became of a receipt.
func (c *Client) ReceiptStatusAt(ctx context.Context, node int, id wire.ReceiptID) (*wire.ReceiptStatus, error) {
	return getAt[*wire.ReceiptStatus](ctx, c, node, ExchangePath(id.Exchange)+"/receipts/"+url.PathEscape(id.String()))
}

// Lost lists the lost receipts that no later upload has made up for: a site's own, or for an administrator all.
func (c *Client) Lost(ctx context.Context, exchange string) ([]wire.ReceiptStatus, error) {
	lost, err := call[wire.Lost](ctx, c, http.MethodGet, ExchangePath(exchange)+"/lost", nil)
	return lost.Receipts, err
}

func getAt[T any](ctx context.Context, c *Client, node int, path string) (out T, err error) {
	answer, err := c.callAt(ctx, node, http.MethodGet, path, nil)
	if err == nil && json.Unmarshal(answer, &out) != nil {
		err = Garbledf("%s gave %.200q", path, answer)
	}
	return out, err
}

// Assignments asks which shards the site should work on.
func (c *Client) Assignments(ctx context.Context, exchange string, capacity wire.Capacity) (wire.Assignments, error) {
	return call[wire.Assignments](ctx, c, http.MethodPost, ExchangePath(exchange)+"/assignments", capacity)
}
