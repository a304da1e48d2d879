package exchange

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// This file writes the list of revocations. records.go has what it carries from level 2, revocations_check.go matches
// it with an earlier state, and revocations_merge.go applies it there.

// A site counts as one step of a stretch, and one whose slots must be searched as a step more for each slotsPerStep.
const slotsPerStep = 32

// ListRevocations fills in all that the state knows of a list. view must call its function on the present state, under the lock.
//
// Commands may come between the calls. So the list's point and its ended tokens are read first, and each exchange's
// settings after its members: the list has all that came before its point, and names no class that its settings lack.
func ListRevocations(list *wire.Revocations, view func(func(*State) error) error) error {
	var exchanges int
	err := view(func(s *State) error {
		s.beginRevocations(list)
		exchanges = len(s.Exchanges)
		return nil
	})
	var sites []wire.Member
	for id := 0; id < exchanges && err == nil; {
		err = view(func(s *State) error {
			if s.Incarnation != list.Incarnation {
				return wire.Refuse(wire.Unavailable, "another history began while the revocations were being listed")
			}
			e := s.Exchanges[id]
			e.testSettings()
			sites = e.appendStretchOfSites(sites, list.Level)
			if len(sites) == len(e.Sites) {
				e.addTo(list, sites)
				sites = nil
				id++
			}
			return nil
		})
	}
	return err
}

func (s *State) beginRevocations(list *wire.Revocations) {
	list.AuditPoint = s.auditPoint()
	list.Ancestors = slices.Clone(s.Ancestors)
	list.Users = s.userAccess()
	list.EndedTokens = s.allEndedTokens()
	list.Exchanges = []wire.ExchangeAccess{}
	if s.Level >= wire.Level2 { // release 0.2 refuses a list that has a field which it does not know
		list.Level = s.Level
	}
}

func (e *Exchange) appendStretchOfSites(sites []wire.Member, level wire.Level) []wire.Member {
	for steps := 0; steps < stretchSites && len(sites) < len(e.Sites); steps++ {
		id := uint32(len(sites))
		m := wire.Member{Access: e.accessOf(Principal{Role: wire.RoleSite, Exchange: e.ID, ID: id})}
		if level >= wire.Level2 {
			m.Record = encodeRecord(e.listedRecordOf(id))
		}
		if e.state.Level == wire.Level0 && e.isAsIfErased(id) {
			m.ErasedAtS = max(m.ErasedAtS, e.Sites[id].UploadedAtS+1)
		}
		steps += e.searchesToList(e.Sites[id]) * int(e.Shards/slotsPerStep)
		sites = append(sites, m)
	}
	return sites
}

// isAsIfErased is true of a site whose last uploads were withdrawn, and of whose content nothing is left.
// Level 0 does not record an erasure of such a site, and to repeat one that nobody made destroys nothing that the cluster still had.
func (e *Exchange) isAsIfErased(id uint32) bool {
	site := e.Sites[id]
	if site.Receipts == 0 || site.Live+site.Retained > 0 {
		return false
	}
	return site.Withdrawn || slices.ContainsFunc(e.RecentShards(id), func(shard uint32) bool {
		sh := &e.shards[shard]
		i, found := e.findSlot(sh, id)
		return found && sh.receipt(i).Status == Withdrawn
	})
}

func (e *Exchange) addTo(list *wire.Revocations, sites []wire.Member) {
	x := wire.ExchangeAccess{
		Name: e.Name, Fingerprint: e.fingerprint(), Members: []wire.Member{},
		Settings: e.settingsAsChange(), ClassCounts: e.ClassCounts, StaleBelow: e.StaleBelow,
	}
	for id := range uint32(len(e.Readers)) {
		x.Members = append(x.Members, wire.Member{Access: e.accessOf(Principal{Role: wire.RoleReader, Exchange: e.ID, ID: id})})
	}
	x.Members = append(x.Members, sites...)
	if isTombstoneOfLevel1 := e.Deleted && e.DeletedShards == 0; isTombstoneOfLevel1 { // it has kept too little for records
		for i := range x.Members {
			x.Members[i].Record = nil
		}
	} else if list.Level >= wire.Level2 {
		x.Record = encodeRecord(e.listedRecord())
	}
	if e.Deleted {
		list.Deleted = append(list.Deleted, x.Fingerprint)
		list.Former = append(list.Former, x)
	} else {
		list.Exchanges = append(list.Exchanges, x)
	}
}

// fingerprint is, unlike Identity, also had by an exchange that has been upgraded from level 0.
func (e *Exchange) fingerprint() wire.Mark {
	if e.state.Level < wire.Level1 {
		return 0
	}
	return cmp.Or(e.Identity, e.markOfKey())
}

func (e *Exchange) markOfKey() wire.Mark { return wire.MarkOf(sha256.Sum256(e.Key[:])) }

func (e *Exchange) accessOf(p Principal) wire.Access {
	account := e.state.account(p)
	a := wire.Access{Role: p.Role, Name: account.Name, TokenHash: account.TokenHash, Revoked: account.Revoked}
	if p.Role == wire.RoleSite {
		a.Kind, a.Region = e.Sites[p.ID].Kind, e.Sites[p.ID].Region
		a.Withdrawn = e.Sites[p.ID].Withdrawn
		a.ErasedAtS = e.Sites[p.ID].ReleasedBeforeS
	}
	return a
}

// noteAncestor comes just before the incarnation changes.
func (s *State) noteAncestor() {
	if s.Level >= wire.Level1 && s.AuditEntries > 0 {
		s.testUsers()
		s.Ancestors = append(slices.Clip(s.Ancestors), s.auditPoint())
		s.updateUsersChecksum()
	}
}

func (s *State) auditPoint() wire.AuditPoint {
	return wire.AuditPoint{Incarnation: s.Incarnation, AuditEntries: s.AuditEntries}
}

// beganHistory begins the audit log's entry for each incarnation.
const beganHistory = "began history %d"

// AncestorsIn finds in the audit log the point at which each earlier incarnation was left, which level 0 has not noted in the state.
func AncestorsIn(log []wire.AuditEntry) (ancestors []wire.AuditPoint) {
	var present uint32
	for _, entry := range log {
		var next uint32
		if _, err := fmt.Sscanf(entry.What, beganHistory, &next); err == nil && entry.Exchange == "" && entry.Number > 1 {
			ancestors = append(ancestors, wire.AuditPoint{Incarnation: present, AuditEntries: entry.Number - 1})
			present = next
		}
	}
	return ancestors
}

// AddActsIn fills in each WithdrawnAtAct and AuditClearedAtAct from the audit log.
func AddActsIn(log []wire.AuditEntry, list *wire.Revocations) {
	last := map[[2]string]uint64{}
	clearedBeforeDeletion := map[string]uint64{}
	for _, entry := range log {
		if subject, actions, _ := strings.Cut(entry.What, ": "); slices.Contains(strings.Split(actions, "; "), "withdrawn") {
			last[[2]string{entry.Exchange, subject}] = entry.Number
		} else if entry.What == clearedAudit {
			last[[2]string{entry.Exchange, clearedAudit}] = entry.Number
		} else if strings.HasPrefix(entry.What, deletedExchange) {
			clearedBeforeDeletion[entry.Exchange] = last[[2]string{entry.Exchange, clearedAudit}]
		}
	}
	// A line of an earlier exchange of the name does no harm: a state that lacks it lacks the later exchange too.
	for at, x := range list.Former {
		list.Former[at].AuditClearedAtAct = clearedBeforeDeletion[x.Name]
	}
	for at, x := range list.Exchanges {
		list.Exchanges[at].AuditClearedAtAct = last[[2]string{x.Name, clearedAudit}]
		for i, m := range x.Members {
			x.Members[i].WithdrawnAtAct = last[[2]string{x.Name, fmt.Sprint(m.Role, " ", m.Name)}]
		}
	}
}
