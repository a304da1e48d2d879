package exchange

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Authority is the name under which the built-in administrator's token is recovered. No account can have it.
const Authority = "the authority"

// AdminOpID tells a repeat of an administrative command from a new one like it.
type AdminOpID struct {
	StampMs uint64
	Nonce   uint64
}

// AdminOp is an administrator's command, or an invited site's Join. One of its actions is set.
type AdminOp struct {
	AdminOpID
	// Request, unless it is 0, is the same in every copy of a request that the caller has sent to several nodes.
	Request uint64 `json:",omitempty"`
	// After, if set, is the point that the caller had seen.
	After *wire.CommandPoint `json:",omitempty"`
	// Insists, from level 3, lets an operation that is overtaken make a Reservation.
	Insists bool `json:",omitempty"`
	// Node names the node whose change the caller is about to make. Such an operation has a Note, or else no action.
	Node string `json:",omitempty"`
	// NodeChange is that change, in a form that only nodes read. It is empty in the operation which says that it was refused.
	NodeChange string `json:",omitempty"`
	By         Principal
	Time       time.Time
	// Exchange is the one that Change, Delete, Enrol, Amend, Join, Manifest, Validation and Audit are for.
	Exchange string `json:",omitempty"`

	Create *wire.NewExchange    `json:",omitempty"`
	Change *wire.ExchangeChange `json:",omitempty"`
	Delete *struct{}            `json:",omitempty"`
	// KeepsMuted goes with Delete, from level 2: see noteMutedUploads.
	KeepsMuted bool                `json:",omitempty"`
	Enrol      *Enrol              `json:",omitempty"`
	Amend      *Amend              `json:",omitempty"`
	Join       *Join               `json:",omitempty"`
	Manifest   *wire.Digest        `json:",omitempty"`
	Validation *wire.ValidationSet `json:",omitempty"`
	Audit      *wire.AuditChange   `json:",omitempty"`
	// AdminTokenHash replaces the token of the administrator who acts.
	AdminTokenHash *wire.Digest      `json:",omitempty"`
	AddUser        *wire.NewUser     `json:",omitempty"`
	ChangeUser     *ChangeUser       `json:",omitempty"`
	BackedUp       *wire.SavedBackup `json:",omitempty"`
	// StopLogBackup needs level 3.
	StopLogBackup *struct{} `json:",omitempty"`
	// Open ends a Closure.
	Open *struct{} `json:",omitempty"`
	// RevokeAdmins, beside AdminTokenHash, also revokes every user who is an administrator. It needs level 2.
	RevokeAdmins bool `json:",omitempty"`
	// AwaitsUploads, beside Audit, keeps the trimming until the verdict even if there is no upload yet. It needs level 2.
	AwaitsUploads bool `json:",omitempty"`
	// Staged is the digest of an action that has been sent ahead in pieces.
	Staged *wire.Digest `json:",omitempty"`
	// Note logs an operation that takes effect elsewhere, such as a change of nodes.
	Note string `json:",omitempty"`
}

// Enrol adds sites or readers, all or none.
type Enrol struct {
	Role wire.Role
	List []wire.Enrolment
}

// Amend changes a site or reader.
type Amend struct {
	Role wire.Role
	Name string
	wire.Amendment
	// NotesFormerKind, from level 2, sets Profile.WasHospital. The first logs of that level lack it.
	NotesFormerKind bool `json:",omitempty"`
}

// Found starts an incarnation: the first of a cluster, or a later one after a restore.
func (s *State) Found(g Genesis) {
	s.testMeta() // a restore calls this outside Apply
	defer s.updateMetaChecksum()
	s.tokens.delete(s.Admin.TokenHash)
	s.raiseLevel(g.Level, g.Time)
	if s.Level >= wire.Level2 && !g.Provisional && s.HasEnded(wire.MarkOf(g.AdminTokenHash)) {
		g.AdminTokenHash = s.Admin.TokenHash // the end of the survivor's log has replaced it
	}
	if s.Admin.TokenHash != g.AdminTokenHash {
		s.rememberEnded(s.Admin.TokenHash)
	}
	s.close(&g)
	s.carryWindowsInto(&g)
	s.noteResumption(&g)
	s.noteAncestor()
	s.Incarnation = g.Incarnation
	s.IncarnationIsProvisional = g.Provisional
	s.Inquiries = nil // they were held among the members of the incarnation before
	s.interruptLogBackup()
	s.Admin = Account{Name: wire.BuiltInAdmin, TokenHash: g.AdminTokenHash, Serial: s.Admin.Serial + 1}
	s.register(Principal{Role: wire.RoleAdmin}, &s.Admin)
	if g.Provisional {
		s.restoreUsers(s.userAccess(), false)
	}
	what := fmt.Sprintf(beganHistory, g.Incarnation)
	if g.From != "" {
		what += ", restored from " + g.From
	}
	s.log(&AdminOp{Time: g.Time, By: Principal{Name: s.Admin.Name}}, what)
	if !g.Provisional { // an override may end a provisional incarnation
		s.endInvitations(g.Time)
		// The audit log has any step that is refused.
		_ = s.repeatRevocations(g.Time)
		_ = s.mergeRevocations(g.Revocations, "the override", g.Time, g.KeepsCorrections)
		s.doubtExchanges(false)
		s.publishFirstVersions()
	}
}

func (s *State) beginIncarnation(c *BeginIncarnation) *wire.Refusal {
	if s.Incarnation != c.After || c.Incarnation <= s.Incarnation {
		return nil
	}
	s.IncarnationRaisedBy += c.Incarnation - s.Incarnation
	s.noteAncestor()
	s.Incarnation = c.Incarnation
	endsRestore := s.IncarnationIsProvisional
	s.IncarnationIsProvisional = false
	s.log(&AdminOp{Time: c.Time, By: Principal{Name: "the cluster"}}, fmt.Sprintf(beganHistory+", %s", c.Incarnation, c.Why))
	s.endInvitations(c.Time)
	refusal := s.repeatRevocations(c.Time)
	if endsRestore {
		s.doubtExchanges(true)
	}
	s.publishFirstVersions()
	return refusal
}

// Administer carries out an operation, and logs it if it changed anything.
func (s *State) Administer(a *AdminOp) *wire.Refusal {
	s.testRequests()
	defer s.updateRequestsChecksum()
	// Without these two checks a late repeat could undo a later operation, such as a revocation.
	if slices.Contains(s.RecentAdminOps, a.AdminOpID) {
		return nil
	}
	if a.StampMs < s.CutoffMs() {
		return wire.Refuse(wire.Unavailable, "the command took too long to reach the ledger")
	}
	// The authority has shown no token, so a rotation of the administrator's does not end its request.
	if refusal := s.Recognise(a.By); refusal != nil && (s.Level < wire.Level2 || a.By.Name != Authority) {
		return refusal
	}
	if refusal, decided := s.answerAgain(a); decided {
		return refusal
	}
	if a.Staged != nil {
		var refusal *wire.Refusal
		if a, refusal = s.withStagedAction(a); refusal != nil {
			return refusal
		}
	}
	if refusal := s.checkOrder(a); refusal != nil {
		return refusal
	}
	what, refusal := s.carryOut(a)
	s.endReservationOf(a)
	s.rememberRequest(a, refusal)
	if refusal != nil {
		return refusal
	}
	s.RecentAdminOps = append(slices.Clip(s.RecentAdminOps), a.AdminOpID)
	if what != "" {
		s.log(a, what)
	}
	return nil
}

func (s *State) log(a *AdminOp, what string) {
	s.AuditEntries++
	// Bytes that are not UTF-8 would be saved as others, and no longer match the hash.
	entry := wire.AuditEntry{Number: s.AuditEntries, Time: a.Time, By: a.By.Name, Exchange: a.Exchange, What: strings.ToValidUTF8(what, "\uFFFD")}
	s.auditSum.add(AuditEntryHash(&entry))
	s.changes.AuditEntries = append(s.changes.AuditEntries, entry)
}

func (s *State) carryOut(a *AdminOp) (what string, refusal *wire.Refusal) {
	switch {
	case a.Note != "" || a.Node != "":
		return a.Note, nil
	case a.Create != nil:
		return s.create(*a.Create, a.Nonce)
	case a.AdminTokenHash != nil && a.RevokeAdmins:
		return s.replaceAllAdmins(a)
	case a.AdminTokenHash != nil:
		return s.replaceOwnToken(a.By, *a.AdminTokenHash)
	case a.BackedUp != nil:
		return s.noteBackup(a.BackedUp), nil
	case a.StopLogBackup != nil:
		return s.stopLogBackup(), nil
	case a.Open != nil:
		return s.open(), nil
	case a.AddUser != nil:
		return s.addUser(a.AddUser, a.Time)
	case a.ChangeUser != nil:
		return s.changeUser(a.ChangeUser, a.Time)
	}
	e, refusal := s.Exchange(a.Exchange)
	switch {
	case refusal != nil:
		return "", refusal
	case a.Change != nil:
		return e.changeOrRepeat(a.Change)
	case a.Delete != nil:
		if a.KeepsMuted {
			e.noteMutedUploads()
		}
		return e.delete(), nil
	case a.Enrol != nil:
		return e.enrol(a.Enrol, a.Time)
	case a.Amend != nil:
		return e.amend(a.Amend, a.Time)
	case a.Join != nil:
		return e.join(a.Join, a.Time)
	case a.Manifest != nil:
		return e.pin(*a.Manifest)
	case a.Validation != nil:
		return e.replaceValidation(a.Validation)
	case a.Audit != nil:
		return e.changeAudit(a.Audit, a.AwaitsUploads)
	}
	return "", wire.Refuse(wire.Malformed, "the command asks for nothing")
}

func (s *State) create(n wire.NewExchange, nonce uint64) (string, *wire.Refusal) {
	n.Settings = WithDefaults(n.Settings)
	if refusal := checkConfig(n.Settings); refusal != nil {
		return "", refusal
	}
	if len(n.ValidationLabels) > 0 {
		if refusal := s.checkValidationLabels(&n.Settings, n.ValidationLabels); refusal != nil {
			return "", refusal
		}
	}
	initial := &wire.ValidationSet{Name: wire.InitialValidationSet, Labels: n.ValidationLabels, Groups: n.ValidationGroups}
	if refusal := s.checkGroups(initial, len(n.Classes)); refusal != nil {
		return "", refusal
	}
	if e, unknown := s.Exchange(n.Name); unknown == nil {
		// A restore has created it again, but cannot have had its labels.
		if reflect.DeepEqual(e.Settings, n.Settings) && e.Awaited != nil && !e.HasValidationSet() && len(n.ValidationLabels) > 0 {
			return e.replaceValidation(initial)
		}
		if reflect.DeepEqual(e.Settings, n.Settings) && e.wasCreatedWith(n.ValidationLabels) {
			if e.Validation.Name == initial.Name {
				return e.regroup(initial.Groups), nil
			}
			return "", nil
		}
		refusal := wire.Refuse(wire.Exists, "exchange %s exists, with other settings", n.Name)
		if e.Awaited != nil {
			refusal.Next = fmt.Sprintf(`a restore has kept all but its labels: give them with "logitx exchange replace-validation %s --set %s"`, e.Name, e.Awaited.Name)
		}
		return "", refusal
	}
	lastVersion, lastCalibration := s.numbersUsedBy(n.Name)
	e := s.addExchange(Config{ID: uint32(len(s.Exchanges)), Settings: n.Settings, VersionFloor: lastVersion})
	e.LastCalibration = lastCalibration // giveIdentity saves it
	e.giveIdentity(nonce)               // before the set, whose mark needs the key
	if len(n.ValidationLabels) > 0 {
		e.setValidation(initial, false, nil)
	}
	s.changes.Configs = append(s.changes.Configs, e.Config)
	return fmt.Sprintf("created exchange %s: %d classes, %d shards of %d items", n.Name, len(n.Classes), n.Shards, n.ItemsPerShard), nil
}

// pin fixes the reference set for good: receipts already issued are for those very items.
func (e *Exchange) pin(manifest wire.Digest) (string, *wire.Refusal) {
	switch e.Manifest {
	case manifest:
		return "", nil
	case wire.Digest{}:
		e.Manifest = manifest
		e.saveProgress()
		return fmt.Sprintf("pinned the reference set to manifest %s", manifest), nil
	}
	return "", wire.Refuse(wire.Exists, "exchange %s is pinned to manifest %s", e.Name, e.Manifest)
}

func joinActions(name string, parts []string) string {
	if parts = slices.DeleteFunc(parts, func(p string) bool { return p == "" }); len(parts) == 0 {
		return ""
	}
	return name + ": " + strings.Join(parts, "; ")
}
