package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func call[T any](ctx context.Context, c *Client, method, path string, in any) (out T, err error) {
	err = c.Call(ctx, method, path, in, &out)
	return out, err
}

// CreateExchange creates an exchange, or finds that it exists with the same settings.
func (c *Client) CreateExchange(ctx context.Context, x wire.NewExchange) (wire.Exchange, error) {
	return call[wire.Exchange](ctx, c, http.MethodPost, "/v1/exchanges", x)
}

// ChangeExchange changes an exchange's settings, and describes it as it then is.
func (c *Client) ChangeExchange(ctx context.Context, exchange string, change wire.ExchangeChange) (wire.Exchange, error) {
	return call[wire.Exchange](ctx, c, http.MethodPatch, ExchangePath(exchange), change)
}

// DeleteExchange deletes an exchange for good.
func (c *Client) DeleteExchange(ctx context.Context, exchange string) error {
	return c.Call(ctx, http.MethodDelete, ExchangePath(exchange), nil, nil)
}

// Exchanges lists the cluster's exchanges.
func (c *Client) Exchanges(ctx context.Context) ([]wire.Exchange, error) {
	list, err := call[wire.Exchanges](ctx, c, http.MethodGet, "/v1/exchanges", nil)
	return list.Exchanges, err
}

// Exchange describes one exchange.
func (c *Client) Exchange(ctx context.Context, exchange string) (wire.Exchange, error) {
	return call[wire.Exchange](ctx, c, http.MethodGet, ExchangePath(exchange), nil)
}

// Pin pins an exchange to the manifest of a reference set.
func (c *Client) Pin(ctx context.Context, exchange string, manifest wire.Digest) error {
	return c.Call(ctx, http.MethodPut, ExchangePath(exchange)+"/manifest", wire.Pin{Digest: manifest}, nil)
}

// EnrolSites adds sites, all or none.
func (c *Client) EnrolSites(ctx context.Context, exchange string, sites []wire.Enrolment) (wire.Exchange, error) {
	return call[wire.Exchange](ctx, c, http.MethodPost, ExchangePath(exchange)+"/sites", wire.Enrolments{Enrol: sites})
}

// EnrolReaders adds readers, all or none.
func (c *Client) EnrolReaders(ctx context.Context, exchange string, readers []wire.Enrolment) (wire.Exchange, error) {
	return call[wire.Exchange](ctx, c, http.MethodPost, ExchangePath(exchange)+"/readers", wire.Enrolments{Enrol: readers})
}

// NewCredentials makes credentials with a new token for the same cluster. They work once the token's hash is enrolled.
func (c *Client) NewCredentials(role wire.Role, name string, x wire.Exchange) wire.Credentials {
	return wire.Credentials{
		Format: wire.Format, Role: role, Name: name, Exchange: &x,
		Addresses: c.credentials.Addresses, CA: c.credentials.CA, Token: wire.NewToken(),
	}
}

// Sites lists an exchange's sites.
func (c *Client) Sites(ctx context.Context, exchange string) ([]wire.Site, error) {
	list, err := call[wire.Sites](ctx, c, http.MethodGet, ExchangePath(exchange)+"/sites", nil)
	return list.Sites, err
}

// Quality says how good an exchange's consensus is, and which sites need attention.
func (c *Client) Quality(ctx context.Context, exchange string) (wire.Quality, error) {
	return call[wire.Quality](ctx, c, http.MethodGet, ExchangePath(exchange)+"/quality", nil)
}

// Contributions says what the consensus would lose without each hospital and each region.
func (c *Client) Contributions(ctx context.Context, exchange string) ([]wire.LeftOut, error) {
	all := []wire.LeftOut{}
	for after := ""; ; {
		page, err := call[wire.Contributions](ctx, c, http.MethodGet, ExchangePath(exchange)+"/quality/contributions?after="+url.QueryEscape(after), nil)
		if err != nil {
			return nil, err
		}
		all = append(all, page.Contributions...)
		if after = page.Next; after == "" {
			return all, nil
		}
	}
}

// Readers lists an exchange's readers.
func (c *Client) Readers(ctx context.Context, exchange string) ([]wire.Reader, error) {
	list, err := call[wire.Readers](ctx, c, http.MethodGet, ExchangePath(exchange)+"/readers", nil)
	return list.Readers, err
}

// AmendSite revokes, rotates, caps or withdraws a site, or sets its quota.
func (c *Client) AmendSite(ctx context.Context, exchange, name string, a wire.Amendment) error {
	return c.Call(ctx, http.MethodPatch, ExchangePath(exchange)+"/sites/"+url.PathEscape(name), a, nil)
}

// AmendReader revokes or rotates a reader's token.
func (c *Client) AmendReader(ctx context.Context, exchange, name string, a wire.Amendment) error {
	return c.Call(ctx, http.MethodPatch, ExchangePath(exchange)+"/readers/"+url.PathEscape(name), a, nil)
}

// RotateAdmin replaces the caller's own token. It may take effect and still end in bad_token, from a repeat.
func (c *Client) RotateAdmin(ctx context.Context, hash wire.Digest) error {
	return c.Call(ctx, http.MethodPut, "/v1/admin/token", map[string]wire.Digest{"token_hash": hash}, nil)
}

// TryMembership is nil if the credentials are in force for an exchange. It does not wait for a closed cluster to be opened.
func (c *Client) TryMembership(ctx context.Context, exchange string) error {
	_, err := AtAnyNode(ctx, c, func(ctx context.Context, node int) ([]byte, error) {
		answer, err := c.callAt(ctx, node, http.MethodGet, ExchangePath(exchange), nil)
		if refusal := wire.AsRefusal(err); refusal != nil && refusal.Numbers[wire.TokenInForce] == 1 {
			return nil, nil
		}
		return answer, err
	})
	return err
}

// Open lets sites and readers in after a restore or an override.
func (c *Client) Open(ctx context.Context) error {
	return c.Call(ctx, http.MethodPut, "/v1/open", nil, nil)
}

// AuditLog lists every administrative operation, oldest first.
func (c *Client) AuditLog(ctx context.Context) ([]wire.AuditEntry, error) {
	log, err := call[wire.AuditLog](ctx, c, http.MethodGet, "/v1/audit-log", nil)
	return log.AuditEntries, err
}

// StatusAt is the cluster as one node sees it.
func (c *Client) StatusAt(ctx context.Context, node int) (s wire.Status, err error) {
	err = c.CallAt(ctx, node, http.MethodGet, "/v1/status", nil, &s)
	return s, err
}

// Status asks every node once, and prefers the view of one that is serving, since a node that is cut off
// knows only of itself. With one view in hand it waits for a better one no longer than hedgeAfter.
func (c *Client) Status(ctx context.Context) (wire.Status, error) {
	type view struct {
		node   int
		status wire.Status
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	views := make(chan view, c.Nodes())
	for node := range c.Nodes() {
		go func() {
			s, err := c.StatusAt(ctx, node)
			views <- view{node, s, err}
		}()
	}
	var best *wire.Status
	failed := &NoAnswer{c.credentials.Addresses, make([]error, c.Nodes())}
	for range c.Nodes() {
		switch v := <-views; {
		case v.err != nil:
			failed.Errors[v.node] = v.err
		case v.status.Readable:
			return v.status, nil
		case best == nil:
			best = &v.status
			defer time.AfterFunc(c.hedgeAfter, cancel).Stop()
		case reachable(v.status) > reachable(*best):
			best = &v.status
		}
	}
	if best != nil {
		return *best, nil
	}
	for _, err := range failed.Errors {
		if wire.IsFinal(err) {
			return wire.Status{}, err
		}
	}
	return wire.Status{}, failed
}

func reachable(s wire.Status) (n int) {
	for _, node := range s.Nodes {
		if node.State != wire.NodeUnreachable {
			n++
		}
	}
	return n
}
