package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// CheckLevel refuses an operation that a later level has brought. The node asks before it proposes the operation, and the rules ask again.
func (s *State) CheckLevel(a *AdminOp) *wire.Refusal {
	switch {
	case a.Change != nil && a.Change.ParticipationPercent != nil:
		return s.Require(wire.Level3, "changing an exchange's participation")
	case a.Change != nil && a.Change.SensitivityPercent != nil, a.Create != nil && a.Create.SensitivityPercent != 0:
		return s.Require(wire.Level3, "a sensitivity for triage models")
	case a.Change != nil && a.Change.Features != nil:
		return s.Require(wire.Level3, "pinning a backbone's features")
	case a.Create != nil && len(a.Create.ValidationGroups) > 0, a.Validation != nil && len(a.Validation.Groups) > 0:
		return s.Require(wire.Level3, "a validation set with groups")
	case a.Amend != nil && a.Amend.moves():
		return s.Require(wire.Level1, "changing a site's kind or region")
	case a.Amend != nil && a.Amend.Mute != nil:
		return s.Require(wire.Level1, "muting a site")
	case a.Change != nil && (a.Change.SettleGeneration || a.Change.ConfirmRepeated):
		return s.Require(wire.Level2, "ending a wait after a restore")
	case a.Change != nil && a.Change.SmallCopy != nil:
		return s.Require(wire.Level1, "pinning a small copy of the items")
	case a.Change != nil && changesConfig(a.Change):
		return s.Require(wire.Level1, "changing an exchange's times, classes or shards")
	case a.StopLogBackup != nil:
		return s.Require(wire.Level3, "a log backup")
	case a.Open != nil:
		return s.Require(wire.Level3, "opening the cluster")
	case a.RevokeAdmins:
		return s.Require(wire.Level2, "revoking every administrator at once")
	case a.Delete != nil:
		return s.Require(wire.Level1, "deleting an exchange")
	case a.needsInvitations():
		return s.Require(wire.Level1, "an invitation")
	case a.AddUser != nil, a.ChangeUser != nil:
		return s.Require(wire.Level1, "having users")
	case a.BackedUp != nil:
		return s.Require(wire.Level1, "a record of backups")
	case a.Audit != nil:
		return s.Require(wire.Level1, "an audit")
	case a.Create != nil && slices.Contains(a.Create.ValidationLabels, wire.NotLabelled),
		a.Validation != nil && slices.Contains(a.Validation.Labels, wire.NotLabelled):
		return s.Require(wire.Level1, "a validation set with blanks")
	}
	return nil
}
