package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/wire"
)

// listedExchange is an entry of a list of revocations, decoded and matched with an earlier state.
type listedExchange struct {
	*wire.ExchangeAccess
	// own is nil if the exchange is newer than that state.
	own     *Exchange
	deleted bool
	// record is nil below level 2. Otherwise sites has one for each site among the Members, by name.
	record *exchangeRecord
	sites  map[string]siteRecord
}

// CheckRevocations refuses a list that does not follow from this state, which is a backup's as it was saved, or a survivor's.
func (s *State) CheckRevocations(list *wire.Revocations) error {
	if !list.Follows(s.auditPoint()) {
		return errors.New("the revocations do not follow from the backup: they are older, or of a history that branched off before it")
	}
	entries, err := s.matchRevocations(list)
	for _, x := range entries {
		// A backup does not name its authority, and a restore may make a new one.
		if x.own != nil && s.Level >= wire.Level1 && x.Fingerprint != x.own.fingerprint() {
			return x.own.errAnotherListed()
		}
	}
	return err
}

// IsPast says whether the state has had every act that a list has, and more.
func (s *State) IsPast(list *wire.Revocations) bool {
	s.testUsers()
	own := wire.Revocations{AuditPoint: s.auditPoint(), Ancestors: s.Ancestors}
	return own.Follows(list.AuditPoint) && own.AuditPoint != list.AuditPoint
}

// MayHaveBranched is for a list that has passed CheckRevocations, and the commands that a survivor has yet to apply.
// It is true if those have acts that the list's cluster may never have had. The list would then not fit the state that they lead to.
func (s *State) MayHaveBranched(list *wire.Revocations, unapplied []Command) bool {
	var acts []time.Time
	for _, c := range unapplied {
		switch {
		case c.AdminOp != nil:
			acts = append(acts, c.AdminOp.Time)
		case c.SetLevel != nil:
			acts = append(acts, c.SetLevel.Time)
		case c.RecallGeneration != nil:
			acts = append(acts, c.RecallGeneration.Time)
		}
	}
	reachesList := list.LastActAt.Equal
	if list.LastActAt.IsZero() { // only the clocks can tell
		reachesList = list.Time.Before
	}
	return len(acts) > 0 && s.auditPoint() != list.AuditPoint && !slices.ContainsFunc(acts, reachesList)
}

// CheckKinship is for a list that no authority ties to the backup. At level 0 no fingerprint does either, so a token must.
func (s *State) CheckKinship(list *wire.Revocations) error {
	if s.Level >= wire.Level1 {
		return nil
	}
	own := map[wire.Mark]bool{}
	for _, e := range s.Exchanges {
		for _, p := range e.members() {
			own[wire.MarkOf(s.account(p).TokenHash)] = true
		}
	}
	named := slices.Clone(list.EndedTokens)
	for _, x := range slices.Concat(list.Former, list.Exchanges) {
		for _, m := range x.Members {
			named = append(named, wire.MarkOf(m.TokenHash))
		}
	}
	if len(own) > 0 && !slices.ContainsFunc(named, func(token wire.Mark) bool { return own[token] }) {
		return errors.New("the revocations name no token of the backup's sites and readers, and may be another cluster's")
	}
	return nil
}

// matchRevocations gives the deleted exchanges first. Those of one name are then in order of creation.
func (s *State) matchRevocations(list *wire.Revocations) ([]listedExchange, error) {
	if err := errors.Join(list.Level.Check(), checkListedUsers(list.Users)); err != nil {
		return nil, fmt.Errorf("the revocations: %w", err)
	}
	var entries []listedExchange
	inUse := map[string]bool{}
	for _, x := range slices.Concat(list.Former, list.Exchanges) {
		entries = append(entries, listedExchange{ExchangeAccess: &x, deleted: slices.Contains(list.Deleted, x.Fingerprint)})
	}
	for _, e := range s.Exchanges {
		if err := e.matchAmong(entries); err != nil {
			return nil, err
		}
	}
	for i := range entries {
		x := &entries[i]
		x.deleted = x.deleted || x.own != nil && x.own.Deleted
		if !x.deleted && inUse[x.Name] {
			return nil, fmt.Errorf(`the revocations have two exchanges %s that are not under "deleted"`, x.Name)
		}
		inUse[x.Name] = inUse[x.Name] || !x.deleted
		if err := x.decode(); err != nil {
			return nil, fmt.Errorf("the revocations do not fit, in exchange %.80q: %w", x.Name, err)
		}
	}
	return entries, nil
}

func checkListedUsers(users []wire.UserAccess) error {
	if len(users) > MaxUsers {
		return fmt.Errorf("there are more than %d users", MaxUsers)
	}
	for _, u := range users {
		if !u.Role.IsClusterWide() {
			return fmt.Errorf("user %.80q has the role %.40q", u.Name, u.Role)
		}
	}
	return nil
}

func (e *Exchange) matchAmong(entries []listedExchange) error {
	e.testSettings()
	first := slices.IndexFunc(entries, func(x listedExchange) bool { return x.Name == e.Name })
	i := slices.IndexFunc(entries, func(x listedExchange) bool { return x.Name == e.Name && x.Fingerprint == e.fingerprint() })
	switch {
	case i >= 0:
		entries[i].own = e
	case e.Deleted:
	case first < 0:
		return fmt.Errorf("the revocations do not say what has become of the backup's exchange %s", e.Name)
	case e.Identity == 0:
		// The upgrade may have drawn another key for an exchange from level 0 than a restore does.
		// But level 0 deletes nothing, so such an exchange is the first of its name.
		entries[first].own = e
	default:
		return e.errAnotherListed()
	}
	return nil
}

func (e *Exchange) errAnotherListed() error {
	return fmt.Errorf("the revocations are for another cluster's exchange %s than the backup has, or for a newer one of that name", e.Name)
}

// decode refuses whatever the merge could not carry out.
func (x *listedExchange) decode() error {
	if err := x.checkMembers(); err != nil || x.Record == nil {
		return err
	}
	x.record, x.sites = new(exchangeRecord), map[string]siteRecord{}
	if err := strictjson.Unmarshal(x.Record, x.record); err != nil {
		return err
	}
	if err := x.record.check(x.Name, x.own); err != nil {
		return err
	}
	poolOf := map[string]uint8{}
	for _, m := range x.Members {
		if m.Role != wire.RoleSite {
			continue
		}
		var r siteRecord
		if err := strictjson.Unmarshal(m.Record, &r); err != nil {
			return fmt.Errorf("the record of %s: %w", m.Name, err)
		}
		pool, known := poolOf[m.Region]
		if m.Kind == wire.Clinic && m.Region != "" {
			poolOf[m.Region] = r.Place.Pool
		}
		if !r.fits(m.Kind, len(x.record.Config.Classes)) || m.Kind == wire.Clinic && known && pool != r.Place.Pool {
			return fmt.Errorf("the record of %s is at odds with its kind, its region or the exchange", m.Name)
		}
		x.sites[m.Name] = r
	}
	return nil
}

func (x *listedExchange) checkMembers() error {
	seen, known := map[[2]string]bool{}, 0
	for _, m := range x.Members {
		key := [2]string{string(m.Role), m.Name}
		if m.Role != wire.RoleSite && m.Role != wire.RoleReader || seen[key] {
			return fmt.Errorf("%.80q has the role %.40q, or is listed twice", m.Name, m.Role)
		}
		seen[key] = true
		if refusal := cmp.Or(wire.CheckName(string(m.Role), m.Name), checkKindAndRegion(m.Name, m.Kind, m.Region)); refusal != nil {
			return errors.New(refusal.Detail)
		}
		if x.own == nil {
			continue
		}
		if _, enrolled := x.own.member(m.Role, m.Name); enrolled {
			known++
		}
	}
	// An exchange never loses a member.
	if x.own != nil && known < len(x.own.Sites)+len(x.own.Readers) {
		return errors.New("they lack some of the backup's sites and readers, and may be for another exchange of that name")
	}
	return nil
}

// check refuses a record that no exchange could have, or that own, unless it is nil, cannot have come to.
func (r *exchangeRecord) check(name string, own *Exchange) error {
	c, p := &r.Config, &r.Progress
	if c.Name != name || !reflect.DeepEqual(c.Settings, WithDefaults(c.Settings)) || p.Generation == 0 {
		return errors.New("its record is incomplete")
	}
	if refusal := checkConfig(c.Settings); refusal != nil {
		return errors.New(refusal.Detail)
	}
	isTooWide := func(count uint32) bool { return count == 0 || int(count) >= len(c.Classes) }
	if p.WithdrawalMarks != nil && len(*p.WithdrawalMarks) != len(c.Classes) || slices.ContainsFunc(c.ClassCounts, isTooWide) {
		return errors.New("its record is at odds with its classes")
	}
	switch {
	case own == nil:
	case len(c.Classes) < len(own.Classes) || !slices.Equal(c.Classes[:len(own.Classes)], own.Classes) || c.SingleLabel != own.SingleLabel:
		return errors.New("it has other classes than in the backup")
	case c.Shards < own.Shards || c.ItemsPerShard != own.ItemsPerShard || own.Manifest != wire.Digest{} && p.Manifest != own.Manifest:
		return errors.New("it has other items than in the backup")
	}
	return nil
}

func (r *siteRecord) fits(kind string, classes int) bool {
	for i, m := range r.Mutes {
		if int(m.Class) >= classes || i > 0 && m.Class <= r.Mutes[i-1].Class {
			return false
		}
	}
	for _, s := range r.FrozenScores {
		if !s.Frozen() || len(s.Scale) != len(s.Offset) || max(len(s.Scale), len(s.FrozenWeights)) > classes {
			return false
		}
	}
	isPlaced := kind != "" && (r.Place.Pool == wire.HospitalPool) == (kind == wire.Hospital) && r.Place.Pool <= wire.MaxPools && r.Place.Group < wire.HospitalGroups
	return isPlaced && validCap(r.PositivesCap) && r.OwnQuotaBytes <= MaxQuotaBytes &&
		!slices.ContainsFunc(r.DroppedClasses, func(class uint16) bool { return int(class) >= classes })
}
