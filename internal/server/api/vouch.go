package api

import (
	"cmp"
	"crypto/hmac"
	"net/http"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

const vouchRoute = "POST /v1/vouch"

// mostStopped is more than any cluster has voters.
const mostStopped = 16

func (a *API) vouch(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var v wire.Vouch
	if err := readJSON(w, r, maxSiteBody, &v); err != nil {
		return err
	}
	// A node without a majority cannot know whether the token has been replaced, so the token alone must not be enough.
	if v.Confirm || c.Role != wire.RoleAdmin {
		if want := a.node.OverrideProof(wire.HashToken(bearerToken(r))); !hmac.Equal(v.Proof[:], want[:]) {
			refusal := wire.Refuse(wire.Forbidden, "a vouch needs the file that %s runs with, as well as the administrator's token", a.node.Self.Name)
			refusal.Next = `copy /etc/logitx/node.json from that node's host, and give it to "logitx node vouch" with --config`
			return refusal
		}
	} else if _, _, err := a.statusFor(r); err != nil {
		return err
	}
	if len(v.Stopped) > mostStopped {
		return wire.Refuse(wire.Malformed, "stopped may name at most %d nodes", mostStopped)
	}
	for _, name := range v.Stopped {
		if err := config.CheckName(name); err != nil {
			return wire.Refuse(wire.Malformed, "%.300s", err)
		}
	}
	plan, err := a.node.Vouch(cmp.Or(c.Name, "the holder of the node's file"), v)
	return reply(w, plan, err)
}
