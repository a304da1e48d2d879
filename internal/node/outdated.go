package node

import (
	"context"
	"fmt"
	"strings"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// CheckLevelServes refuses below level 2. Sites and readers are told to ask elsewhere, since a node of their release may be left.
func (n *Node) CheckLevelServes(c Caller) error {
	if n.level() >= wire.Level2 {
		return nil
	}
	return n.current(func(s *exchange.State) error { // this node may only lag
		if s.Level >= wire.Level2 {
			return nil
		}
		if c.Role.IsClusterWide() {
			return s.Require(wire.Level2, "this request")
		}
		refusal := wire.Refuse(wire.Unavailable, "node %s serves no site or reader at level %d", n.Self.Name, s.Level)
		refusal.Next = `keep your work, and wait until the operator has run "logitx upgrade finalize"`
		refusal.RetryAfterMs = exchange.OperatorWait.Milliseconds()
		return refusal
	})
}

// CheckClient refuses a site or reader whose client is of release 0.1 or 0.2, from level 3. Until then it notes who has
// one, and refuses only while a restore's undone uploads may return, which such a client does not tell from new ones.
// The refusal is final so that the client shows it. It is of the whole request, so the client keeps every upload.
func (n *Node) CheckClient(c Caller, isOutdated bool) error {
	var isServed, isFinalized bool
	n.Machine.View(func(s *exchange.State) {
		isFinalized = s.Level >= wire.Level3
		if isOutdated && !isFinalized {
			e, refusal := c.enter(s)
			isServed = refusal == nil && !e.MayGetUndoneUploads()
		}
	})
	mayNote := (!isFinalized || isOutdated) && n.Ledger.Ready() == nil // a node that is cut off may have missed the token's end
	if mayNote && !isFinalized {
		n.Recent.Client(clientsKey(n.ActivityKey(c.Of), c.Role), c.Name, isOutdated)
	}
	if !isOutdated || isServed {
		return nil
	}
	refusal := wire.Refuse(wire.NeedsUpgrade, "this program uses logitx 0.1 or 0.2, which the cluster no longer serves. "+
		"Install the logitx package of release %s from the operator, and start it again. Its waiting uploads are kept", wire.ReleaseNumber)
	refusal.Next = "update the logitx package, and keep the spool as it is"
	if mayNote && c.Role == wire.RoleSite {
		n.Recent.Contact(n.ActivityKey(c.Of), c.Name, refusal)
	}
	return refusal
}

// clientsKey keeps the readers apart from the sites that the activity shows. No exchange's name has a slash.
func clientsKey(activityKey string, role wire.Role) string {
	if role == wire.RoleReader {
		return activityKey + "/readers"
	}
	return activityKey
}

// addOutdatedClients says whom the rise to level 3 would shut out. Only the nodes' memories know, so it also counts the sites that they have not heard.
func (n *Node) addOutdatedClients(ctx context.Context, u *wire.Upgrade) {
	n.learnActivity(ctx, n.otherMembers(), true)
	type member struct {
		exchange, name string
		role           wire.Role
	}
	var members []member
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			for _, site := range e.Sites {
				if !site.Revoked {
					members = append(members, member{e.Name, site.Name, wire.RoleSite})
				}
			}
			for _, reader := range e.Readers {
				if !reader.Revoked {
					members = append(members, member{e.Name, reader.Name, wire.RoleReader})
				}
			}
		}
	})
	var unheard int
	var last member
	var heard map[string]bool
	for _, m := range members {
		if m.exchange != last.exchange || m.role != last.role {
			last, heard = m, n.Recent.OutdatedClients(clientsKey(n.ActivityKey(m.exchange), m.role))
		}
		if isOutdated, wasHeard := heard[m.name]; isOutdated {
			u.OutdatedClients = append(u.OutdatedClients, fmt.Sprintf("%s %s of %s", m.role, m.name, m.exchange))
		} else if !wasHeard {
			unheard++
		}
	}
	if len(u.OutdatedClients) > 0 {
		u.Summary = append(u.Summary, fmt.Sprintf("These still run logitx 0.1 or 0.2, which level 3 refuses until they are updated: %s. Their waiting uploads are kept, but may go stale.",
			strings.Join(u.OutdatedClients, ", ")))
	}
	if unheard > 0 {
		u.Summary = append(u.Summary, fmt.Sprintf("%d sites and readers have not called a node of this release, so they may run 0.1 or 0.2, which level 3 refuses.", unheard))
	}
}
