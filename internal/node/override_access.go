package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// planAccess gives what the command of an override says about tokens and revocations, and the same in sentences.
// Its arguments are those of Override. It may put another list into the request.
func (n *Node) planAccess(ctx context.Context, request *wire.Override, newToken *wire.Digest) (next exchange.Genesis, detail string, err error) {
	list := request.Revocations
	if list != nil && list.Authority != n.Authority {
		return next, "", refuseList("the revocations are another cluster's")
	}
	closing := n.planClosing(ctx, &next)
	n.Machine.View(func(s *exchange.State) {
		if list, detail, err = n.planList(s, &next, list); err != nil {
			return
		}
		request.Revocations = list
		next.LacksRecords = max(s.Level, next.Level) >= wire.Level2 && (list == nil || list.Level < wire.Level2)
		hasEnded := func(token wire.Digest) bool {
			return s.HasEnded(wire.MarkOf(token)) || list != nil && slices.Contains(list.EndedTokens, wire.MarkOf(token))
		}
		// A list from below level 2 does not say whether the built-in administrator's token has been replaced.
		isInDoubt := next.Revocations != nil && list.Level < wire.Level2 && request.Proof != n.OverrideProof(s.Admin.TokenHash)
		next.AdminTokenHash = s.Admin.TokenHash
		switch {
		case newToken != nil && !hasEnded(*newToken):
			next.AdminTokenHash = *newToken
			detail += fmt.Sprintf(" The ledger of %s has another administrator's token than its file. Yours, which is the file's, takes its place. "+
				"If yours is the older one, and may have leaked, use the newer, or run `logitx admin rotate` afterwards.", n.Self.Name)
		case hasEnded(s.Admin.TokenHash), isInDoubt:
			next.AdminTokenHash = wire.HashToken(wire.NewToken())
			detail += " The built-in administrator's token may have been replaced, so it ends. Run `logitx admin recover` afterwards."
		case newToken != nil:
			detail += " Your token has been replaced, and will not work. Use the newer one afterwards, or run `logitx admin recover`."
		}
		detail += closing
		if next.Level > s.Level {
			detail += fmt.Sprintf(" That takes the cluster to level %d, so every node then needs this release.", next.Level)
		}
	})
	if size := len(exchange.Command{Genesis: &next}.Encode()); err == nil && size > maxCommandBytes {
		err = refuseCommandOf(size)
	}
	return next, detail, err
}

// planList gives the list that counts, which is the node's own if only the corrections of the operator's are news.
func (n *Node) planList(s *exchange.State, next *exchange.Genesis, list *wire.Revocations) (_ *wire.Revocations, detail string, _ error) {
	switch {
	case list == nil:
		return nil, fmt.Sprintf(" Without --revocations, any revocation, withdrawal or erasure that %s has missed is undone.", n.Self.Name), nil
	case s.IsPast(list):
		detail = fmt.Sprintf(" %s has every act of the list of revocations, and later ones, so ", n.Self.Name)
		own, corrections, err := s.CarryCorrections(list)
		unused := slices.DeleteFunc(s.NotInForce(list), func(words string) bool { return slices.Contains(corrections, words) })
		toRepeat := askToRepeat("The list also has these, which are not applied", unused)
		if own == nil {
			return list, detail + "neither the list nor any correction of it is used." + toRepeat, err
		}
		next.Apply(own)
		return own, detail + "only these corrections of it are used: " + exchange.FirstFew(corrections) + "." + toRepeat, nil
	}
	if err := s.CheckRevocations(list); err != nil {
		return nil, "", refuseList(fmt.Sprintf("with the state of %s as the backup, %v", n.Self.Name, err))
	}
	next.Apply(list)
	detail = fmt.Sprintf(" The revocations up to line %d of the audit log stay in force.", list.AuditEntries)
	if list.Incarnation != s.Incarnation || list.AuditEntries > s.AuditEntries {
		detail += fmt.Sprintf(" The audit log of %s ends at line %d, and no list has labels, so any later audit labels, validation set and receipts are undone. "+
			"If you have a log backup, restore from that instead, which keeps them.", n.Self.Name, s.AuditEntries)
	}
	return list, detail, nil
}

func askToRepeat(what string, acts []string) string {
	if len(acts) == 0 {
		return ""
	}
	return fmt.Sprintf(" %s: %s. Repeat any that should hold, before you open the cluster.", what, strings.Join(acts, ", "))
}

// planTail says whether an override that applies a list must do without the commands that are in doubt, and gives sentences for the plan.
// It keeps all or none, since each may rest on those before it. Any act that it keeps may be later than the list, and so prevail.
func (n *Node) planTail(next *exchange.Genesis, list *wire.Revocations) (givesUp bool, detail string, _ error) {
	if next.Revocations == nil {
		return false, "", nil
	}
	commands, err := n.unapplied()
	hasActs := slices.ContainsFunc(commands, func(c exchange.Command) bool {
		return c.AdminOp != nil || c.SetLevel != nil || c.RecallGeneration != nil
	})
	n.Machine.View(func(s *exchange.State) {
		if givesUp = s.MayHaveBranched(list, commands); givesUp {
			detail = " The entries that are not known to be committed have acts that the list does not confirm, so they are given up after all. Sites send their uploads again."
		} else if hasActs {
			detail = askToRepeat("The log ends in acts that may be later than the list, so these may not be applied", s.NotInForce(list))
		}
	})
	return givesUp, detail, err
}

func refuseList(why string) error {
	refusal := wire.Refuse(wire.Malformed, "%s", why)
	refusal.Next = "give another list, or leave out --revocations"
	return refusal
}

// dateState tells an override how old this node's state may be, which bounds how far sites may take the generations afterwards.
// The node may have been down for days. Its last act is the latest moment at which it is known to have been up to date.
func (n *Node) dateState(next *exchange.Genesis) {
	var level wire.Level
	n.Machine.View(func(s *exchange.State) { level = max(s.Level, next.Level) })
	log, err := n.Machine.AuditEntries()
	if err != nil { // the last resort must not fail for this
		n.Log.Warn("the override cannot tell how old this node's state is", "error", err)
	} else if level >= wire.Level1 {
		next.BackupTime = lastDateBefore(n.WallClock(), log)
	}
}

// dateOwnList gives a list of the node's own state that state's date, in place of that of the operator's list.
func dateOwnList(next *exchange.Genesis, own *wire.Revocations) {
	if !next.BackupTime.IsZero() {
		own.Time = next.BackupTime
		next.Apply(own)
	}
}

// lastDateBefore passes over the acts that a fast clock has dated, by which no time would have been lost.
func lastDateBefore(now time.Time, log []wire.AuditEntry) time.Time {
	for _, entry := range slices.Backward(log) {
		if !entry.Time.After(now) {
			return entry.Time
		}
	}
	return time.Time{}
}
