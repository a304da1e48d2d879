package node

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// Vouch takes an operator's word that this node's disk has not been restored, or only says whether it would.
// There is no majority to ask about the caller's token, so the caller must have shown the OverrideProof too.
func (n *Node) Vouch(by string, request wire.Vouch) (wire.VouchPlan, error) {
	statement := ledger.Vouch{Moved: request.Moved, Torn: request.Torn, Stopped: request.Stopped}
	excused, err := n.Ledger.CheckVouch(statement)
	if err == nil && request.Confirm {
		err = n.Ledger.Vouch(statement, n.describeVouch(by, request, excused))
	}
	switch {
	case errors.Is(err, ledger.ErrNeedsNoVouch):
		return wire.VouchPlan{Node: n.Self.Name}, nil
	case errors.Is(err, ledger.ErrVouchTooEarly):
		return wire.VouchPlan{}, wire.Refuse(wire.Unavailable, "%s: %v", n.Self.Name, err)
	case err != nil:
		return wire.VouchPlan{}, n.ledgerRefusal(err)
	}
	return wire.VouchPlan{Node: n.Self.Name, Needed: true, Excused: excused}, nil
}

// describeVouch has the time and the caller in it, since the audit log may get it much later.
func (n *Node) describeVouch(by string, request wire.Vouch, excused []string) string {
	what := fmt.Sprintf("%s vouched at %s that the disk of %s was not restored", by, n.WallClock().UTC().Format(time.RFC3339Nano), n.Self.Name)
	if request.Moved {
		what += ", and that its files were only moved"
	}
	if len(request.Stopped) > 0 {
		what += fmt.Sprintf(", and that %s had stopped", strings.Join(request.Stopped, " and "))
	}
	if request.Torn {
		what += ", and accepted that the end of its log was dropped"
	}
	if len(excused) > 0 {
		what += "; there was no word from " + strings.Join(excused, ", ")
	}
	return what
}

// logVouches puts each vouch in the audit log as soon as the cluster serves. It is the node that reports it, since the
// caller's token may turn out to have been replaced.
func (n *Node) logVouches(ctx context.Context) {
	pace.Every(ctx, incarnationPoll, func() {
		if n.Ledger.Ready() != nil {
			return
		}
		for _, record := range n.Ledger.UnloggedVouches() {
			sum := fnv.New64a() // so that a repeat after a crash is known for one
			sum.Write([]byte(record))
			c := Caller{Request: sum.Sum64() | 1}
			n.Machine.View(func(s *exchange.State) {
				c.Principal = exchange.Principal{Role: wire.RoleAdmin, Name: s.Admin.Name, Serial: s.Admin.Serial}
			})
			if n.Administer(c, exchange.AdminOp{Note: record}) == nil {
				n.Ledger.ForgetVouch(record)
			}
		}
	})
}
