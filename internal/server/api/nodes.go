package api

import (
	"cmp"
	"crypto/hmac"
	"net/http"
	"strconv"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) placement(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	layout, err := a.node.Layout(c)
	return reply(w, layout, err)
}

func (a *API) placeNode(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var p wire.Placement
	signed, err := readSigned(w, r, maxSiteBody, &p)
	if err != nil {
		return err
	}
	change := ledger.Change{Verb: ledger.Add, Node: ledger.Member{Name: r.PathValue("name"), Peer: p.Peer, Public: p.Public, Zone: p.Zone}}
	if err := (config.Address{Name: change.Node.Name, Peer: p.Peer, Public: p.Public, Zone: p.Zone}).Check(); err != nil {
		return wire.Refuse(wire.Malformed, "%.300s", err)
	}
	if p.Replace {
		change.Verb, change.Revokes = ledger.Replace, p.Succession
	}
	return a.changeNodes(w, r, c, signed, change)
}

func (a *API) removeNode(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	if err := config.CheckName(r.PathValue("name")); err != nil {
		return wire.Refuse(wire.Malformed, "%.300s", err)
	}
	change := ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: r.PathValue("name")}, EvenIfUnknown: true}
	var err error
	if change.Revokes, err = numberIn(r, "succession"); err != nil {
		return err
	}
	return a.changeNodes(w, r, c, wire.WholeRequest(r, bearerToken(r), nil), change)
}

func (a *API) setZones(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var z wire.NewZones
	signed, err := readSigned(w, r, maxSiteBody, &z)
	if err != nil {
		return err
	}
	if len(z.ZoneOf) == 0 || len(z.ZoneOf) > roster.MaxZones {
		return wire.Refuse(wire.Malformed, "each node becomes a zone, so name 3 or 5, not %d; if the cluster has more, first remove some", len(z.ZoneOf))
	}
	for name, zone := range z.ZoneOf {
		if err := cmp.Or(config.CheckName(name), config.CheckZone(name, zone)); err != nil {
			return wire.Refuse(wire.Malformed, "%.300s", err)
		}
	}
	serial, err := a.node.Consents(signed, r.Header)
	if err != nil {
		return err
	}
	return noContent(w, a.node.ChangeNodes(c, ledger.Change{Verb: ledger.SetZones, ZoneOf: z.ZoneOf}, serial))
}

// numberIn gives a parameter of the query, or 0 if there is none.
func numberIn(r *http.Request, parameter string) (uint64, error) {
	number, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get(parameter), "0"), 10, 64)
	if err != nil {
		return 0, wire.Refuse(wire.Malformed, "%s must be a decimal number", parameter)
	}
	return number, nil
}

func (a *API) changeNodes(w http.ResponseWriter, r *http.Request, c node.Caller, signed wire.SignedRequest, change ledger.Change) (err error) {
	if change.Seen, err = numberIn(r, "epoch"); err != nil {
		return err
	}
	// First, since a node that lags may not know the level yet.
	if err := a.node.ReadCluster(c, func(*exchange.State) {}); err != nil {
		return err
	}
	serial, err := a.node.Consents(signed, r.Header)
	if err != nil {
		return err
	}
	if limit := wire.SuccessionLimit(a.node.WallClock()); max(change.Revokes, serial) >= limit {
		return wire.Refuse(wire.Malformed, "a succession must be below %d, a limit that rises with the node's clock", limit)
	}
	if err := a.node.ChangeNodes(c, change, serial); err != nil {
		return err
	}
	return reply(w, a.node.Retirements(change), nil)
}

// readSigned is readJSON for a request that the authority must have signed. It gives what the signature has to cover.
func readSigned(w http.ResponseWriter, r *http.Request, limit int64, v any) (wire.SignedRequest, error) {
	body, err := readBody(w, r, limit)
	if err != nil {
		return wire.SignedRequest{}, err
	}
	return wire.WholeRequest(r, bearerToken(r), body), decodeJSON(w, body, v)
}

const overrideRoute = "POST /v1/override"

func (a *API) override(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var tokenFromFile *wire.Digest
	if c.Role != wire.RoleAdmin {
		tokenFromFile = new(wire.HashToken(bearerToken(r)))
	}
	var o wire.Override
	signed, err := readSigned(w, r, maxAdminBody, &o)
	if err != nil {
		if refusal := wire.AsRefusal(err); refusal != nil && refusal.Reason == wire.TooLarge {
			refusal.Next = `leave out --revocations, and repeat the list's changes before you run "logitx open"`
		}
		return err
	}
	// A node without a majority cannot know whether the token has been replaced, so the token alone must not be enough.
	if o.Confirm || tokenFromFile != nil || o.Proof != (wire.Digest{}) {
		if want := a.node.OverrideProof(wire.HashToken(bearerToken(r))); !hmac.Equal(o.Proof[:], want[:]) {
			refusal := wire.Refuse(wire.Forbidden, "an override needs the file that %s runs with, as well as the administrator's token", a.node.Self.Name)
			refusal.Next = `copy /etc/logitx/node.json from that node's host, and give it to "logitx node override" with --config`
			return refusal
		}
		guard.Vouch(r.Context(), wire.HashToken(bearerToken(r))) // the count may take long, and only the file may know this token
	} else if _, _, err := a.statusFor(r); err != nil {
		return err
	}
	if _, err := a.node.Consents(signed, r.Header); err != nil && o.Confirm {
		return err
	}
	// The point is signed, so a copy of this request is of no use at a later loss of the majority.
	if after, err := wire.ParseCommandPoint(r.Header.Get(wire.AfterHeader)); err == nil && o.Confirm {
		if err := a.node.CheckPoint(*after); err != nil {
			return err
		}
	}
	plan, err := a.node.Override(r.Context(), o, tokenFromFile)
	return reply(w, plan, err)
}
