// Package doctor walks the way from a site to each node, and says in plain words which step fails.
package doctor

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Step is one part of the way.
type Step string

// The steps, in order.
const (
	Proxy      Step = "proxy"
	Name       Step = "name"
	Connection Step = "connection"
	TLS        Step = "tls"
	Node       Step = "node"
	Token      Step = "token"
	Link       Step = "link"
	Marker     Step = "marker"
)

// Finding is what one step showed.
type Finding struct {
	Step Step   `json:"step"`
	OK   bool   `json:"ok"`
	Says string `json:"says"`
	// Next is what to do about a failure, or about a warning if OK.
	Next string `json:"next,omitempty"`
}

// Report has the findings for one address, up to the first that fails.
type Report struct {
	Address  string    `json:"address"`
	Findings []Finding `json:"findings"`
}

// OK is true if the node can be used.
func (r Report) OK() bool { return r.Findings[len(r.Findings)-1].OK }

// Options say how to look.
type Options struct {
	// Proxy is as in http.Transport.
	Proxy func(*http.Request) (*url.URL, error)
	// Timeout bounds each request.
	Timeout time.Duration
	// Revoked may be nil.
	Revoked *client.Revoked
}

// Examine tries every address of the credentials at once. It changes nothing in the cluster.
func Examine(ctx context.Context, credentials wire.Credentials, o Options) ([]Report, error) {
	tlsConfig, err := client.TLSConfig(credentials)
	if err != nil {
		return nil, fmt.Errorf("the credentials file is damaged: %w", err)
	}
	o.Revoked.Enforce(tlsConfig)
	reports := make([]Report, len(credentials.Addresses))
	var visits sync.WaitGroup
	var measuring sync.Mutex
	for i, address := range credentials.Addresses {
		target, err := url.Parse(address)
		if err != nil || target.Scheme != "https" {
			return nil, fmt.Errorf("the credentials file is damaged: %q is not an https address", address)
		}
		visits.Go(func() {
			v := newVisit(target, credentials, tlsConfig, o)
			defer v.http.CloseIdleConnections()
			if v.reach(ctx) && v.ready(ctx) && v.token(ctx) && v.mayUpload(ctx) {
				measuring.Lock() // the nodes share the site's one link
				defer measuring.Unlock()
				if v.link(ctx) && credentials.Role == wire.RoleAdmin {
					v.marker(ctx)
				}
			}
			reports[i] = Report{address, v.findings}
		})
	}
	visits.Wait()
	return reports, nil
}

func (v *visit) ready(ctx context.Context) bool {
	switch a := v.ask(ctx, http.MethodGet, "/readyz", ""); {
	case a.err != nil:
		return v.broke(a.err)
	case a.refusal != nil:
		return v.fail(Node, "try again in a minute; if no node is serving, tell the operator", "the node is running but not serving: %s", a.refusal.Detail)
	case a.status != http.StatusOK:
		return v.stranger(a)
	}
	return v.pass(Node, "it is serving")
}

func (v *visit) token(ctx context.Context) bool {
	c, path := v.credentials, "/v1/exchanges"
	if c.Exchange != nil {
		path = client.ExchangePath(c.Exchange.Name) + "/generation"
	}
	switch a := v.ask(ctx, http.MethodGet, path, ""); {
	case a.err != nil:
		return v.broke(a.err)
	case a.refusal != nil && a.refusal.Final:
		return v.fail(Token, a.refusal.Next, "it is refused: %s", a.refusal.Detail)
	case a.refusal != nil:
		return v.fail(Node, a.refusal.Next, "the node could not check the token: %s", a.refusal.Detail)
	case a.status != http.StatusOK:
		return v.stranger(a)
	}
	return v.pass(Token, "it is accepted, as that of %s %s", c.Role, c.Name)
}

// mayUpload has a finding only if the node would refuse a site's uploads.
func (v *visit) mayUpload(ctx context.Context) bool {
	if v.credentials.Role != wire.RoleSite || v.credentials.Exchange == nil {
		return true
	}
	var status wire.SiteStatus
	switch a := v.ask(ctx, http.MethodGet, client.ExchangePath(v.credentials.Exchange.Name)+"/site", ""); {
	case a.err != nil || json.Unmarshal(a.body, &status) != nil: // the test of the link says what is wrong
	case status.Withdrawn:
		return v.fail(Token, "ask the operator to admit the site again", "the operator has withdrawn this site, so its uploads are refused")
	case status.DiskFull:
		return v.fail(Node, "tell the operator; uploads wait while most nodes say this", "its disk is nearly full, so it stores no uploads")
	}
	return true
}

// probeBytes is a few uploads' worth: enough to show a link that passes only small packets, and a second of a clinic's.
const probeBytes = 32 << 10

func (v *visit) link(ctx context.Context) bool {
	small := v.ask(ctx, http.MethodGet, "/healthz", "")
	if small.err != nil {
		return v.broke(small.err)
	}
	trip := small.took.Round(100 * time.Microsecond)
	if v.credentials.Role != wire.RoleSite || v.credentials.Exchange == nil {
		return v.pass(Link, "a round trip takes %v", trip)
	}
	nothing := strings.Repeat(" ", probeBytes) + `{"uploads":[]}`
	large := v.ask(ctx, http.MethodPost, client.ExchangePath(v.credentials.Exchange.Name)+"/lookups", nothing)
	switch {
	case large.err != nil:
		return v.fail(Link, "ask IT whether a VPN or firewall drops large packets (the MTU), or try a longer --timeout",
			"small requests pass, but one of %d kB does not: %v", probeBytes>>10, large.err)
	case large.refusal == nil && large.status != http.StatusOK:
		return v.stranger(large)
	}
	return v.pass(Link, "a round trip takes %v, and sending %d kB takes %v", trip, probeBytes>>10, large.took.Round(100*time.Microsecond))
}

// marker warns of a node that a power cut would keep from voting beside a dead one. The node can be used in any case.
func (v *visit) marker(ctx context.Context) {
	var status wire.Status
	if a := v.ask(ctx, http.MethodGet, "/v1/status", ""); a.status != http.StatusOK || json.Unmarshal(a.body, &status) != nil {
		v.pass(Marker, "the node did not say where it keeps its rollback marker")
		return
	}
	for _, n := range status.Nodes {
		if n.Name == status.Node && n.RollbackMarker == wire.MarkerInMemory && !n.TrustsDisk && len(status.Nodes) > 1 {
			v.findings = append(v.findings, Finding{Step: Marker, OK: true,
				Says: "its rollback marker is in memory, so if it crashes or loses power while another node is dead, the cluster may stop until that one is back or you run \"logitx node vouch\"",
				Next: "keep the marker on a second device, as docs/guides/install.md says, and remove a dead node early"})
		}
	}
}
