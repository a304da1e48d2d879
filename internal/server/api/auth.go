package api

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// caller says who is asking, if the route is for their role and their exchange.
func (a *API) caller(rt route, r *http.Request) (node.Caller, error) {
	if rt.roles == nil {
		return node.Caller{}, a.checkLevelServes(rt, node.Caller{})
	}
	token := bearerToken(r)
	if token == "" {
		return node.Caller{}, wire.Refuse(wire.BadToken, "the request has no bearer token")
	}
	if (rt.pattern == statusRoute || rt.pattern == metricsRoute) && a.node.IsFoundingAdmin(token) {
		return node.Caller{}, nil
	}
	hash := wire.HashToken(token)
	p, err := a.authenticate(r, hash)
	if err != nil && (rt.pattern == overrideRoute || rt.pattern == vouchRoute) && !wire.IsFinal(err) && a.node.FileNamesToken(hash) {
		return node.Caller{}, nil // the node may have missed a rotation, or its file may have; the handler demands the proof
	}
	if wire.IsRefusal(err, wire.BadToken) && slices.ContainsFunc(rt.roles, func(role wire.Role) bool { return !role.IsClusterWide() }) {
		err = a.node.UnlessClosed(hash, err)
	}
	if err != nil {
		return node.Caller{}, err
	}
	guard.Vouch(r.Context(), hash)
	if !slices.Contains(rt.roles, p.Role) {
		return node.Caller{}, wire.Refuse(wire.Forbidden, "the role %s may not %s", p.Role, rt.pattern)
	}
	c := node.Caller{Principal: p, Of: r.PathValue("exchange")}
	if err := a.checkLevelServes(rt, c); err != nil {
		if _, unknown := a.node.ExchangeConfig(c); unknown == nil && !p.Role.IsClusterWide() {
			_ = a.checkClient(c, r.UserAgent()) // it is turned away in any case, but finalizing must know what it runs
		}
		return node.Caller{}, err
	}
	if p.Role == wire.RoleAdmin {
		if c, err = withCommandHeaders(c, r.Header); err != nil {
			return node.Caller{}, err
		}
	}
	// A site's commands act on its own exchange, whatever the path says, so no handler may run before this check.
	if !p.Role.IsClusterWide() && c.Of != "" {
		if _, err := a.node.ExchangeConfig(c); err != nil {
			return node.Caller{}, err
		}
		if c.Admin, err = a.adminBeside(r); err != nil {
			return node.Caller{}, err
		}
		return a.withOrigin(c, r)
	}
	return c, nil
}

// withCommandHeaders adds the headers that order an administrator's commands.
func withCommandHeaders(c node.Caller, headers http.Header) (_ node.Caller, err error) {
	if request := headers.Get(wire.RequestHeader); request != "" {
		if c.Request, err = strconv.ParseUint(request, 10, 64); err != nil {
			return c, wire.Refuse(wire.Malformed, "%s must be a decimal number below 2^64", wire.RequestHeader)
		}
	}
	if since := headers.Get(wire.InsistHeader); since != "" {
		sinceMs, err := strconv.ParseUint(since, 10, 64)
		if err != nil {
			return c, wire.Refuse(wire.Malformed, "%s must be the clock_ms of a refusal", wire.InsistHeader)
		}
		c.InsistsSinceMs = &sinceMs
	}
	if after := headers.Get(wire.AfterHeader); after != "" {
		c.After, err = wire.ParseCommandPoint(after)
	}
	return c, err
}

// adminBeside gives the owner of the token in wire.AdminTokenHeader, or nil if the request has none.
func (a *API) adminBeside(r *http.Request) (*exchange.Principal, error) {
	token := r.Header.Get(wire.AdminTokenHeader)
	if token == "" {
		return nil, nil
	}
	p, err := a.authenticate(r, wire.HashToken(token))
	if err != nil {
		return nil, err
	}
	if p.Role != wire.RoleAdmin {
		return nil, wire.Refuse(wire.Forbidden, "the token in %s is not the administrator's", wire.AdminTokenHeader)
	}
	return &p, nil
}

// bearerToken returns "" if the request has none.
func bearerToken(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

// authenticate looks at the address only once a token is unknown here, so failures never count against a valid one.
func (a *API) authenticate(r *http.Request, hash wire.Digest) (exchange.Principal, error) {
	p, known := a.node.Known(hash)
	if !known {
		err := a.refuseFlood(r)
		if err != nil {
			return p, err
		}
		if p, err = a.node.Authenticate(hash); err != nil {
			if wire.IsRefusal(err, wire.BadToken) {
				a.failed(r)
			}
			return p, err
		}
	}
	return p, nil
}

func (a *API) refuseFlood(r *http.Request) error {
	if !a.logins.Flooding(r.RemoteAddr) {
		return nil
	}
	a.logins.Hold(r.Context(), guard.MaxDelay)
	return wire.Refuse(wire.Overloaded, "this node does not know the token, and too many unknown ones come from this address to look further")
}

func (a *API) failed(r *http.Request) {
	delay, report := a.logins.Failed(r.RemoteAddr)
	if report {
		// Nothing that the caller wrote is logged: a token may be anywhere in it.
		a.log.Warn("unknown token; more from this address go unlogged for a minute", "from", r.RemoteAddr, "route", r.Pattern)
	}
	a.logins.Hold(r.Context(), delay)
}
