package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Audit labels that are those of other items, or of another class, would mute the sound sites and end the trimming of the others.
// Only the leader can tell, from the uploads. So from level 2 it reports a verdict on the labels, and a class is not
// protected while that verdict is against it, or is awaited.

// AuditVerdict is what the leader has made of the audit's labels. It is replaced, never modified.
type AuditVerdict struct {
	// Awaited says that labels have come for shards which have uploads, and that the leader has yet to go through those.
	Awaited bool `json:",omitempty"`
	// Misfits lists the classes whose labels fit no site, in rising order.
	Misfits []uint16 `json:",omitempty"`
}

// AuditVerdict is empty if nothing speaks against the labels, as it always is below level 2.
func (e *Exchange) AuditVerdict() AuditVerdict {
	if e.DoubtedAudit == nil {
		return AuditVerdict{}
	}
	return *e.DoubtedAudit
}

func (e *Exchange) setAuditVerdict(v AuditVerdict) {
	e.DoubtedAudit = nil
	if v.Awaited || len(v.Misfits) > 0 {
		e.DoubtedAudit = &v
	}
	e.saveProgress()
	e.reviewProtection()
}

// awaitAuditVerdict follows a change of the audit's labels.
func (e *Exchange) awaitAuditVerdict() {
	if e.state.Level >= wire.Level2 {
		isUploaded := func(item uint64) bool { return e.NewestNumber(uint32(item/uint64(e.ItemsPerShard))) != 0 }
		e.setAuditVerdict(AuditVerdict{Awaited: slices.ContainsFunc(e.audit.Items, isUploaded)})
	}
}

// recordAuditVerdict also ends the mutes that misfitting labels had led to before there were enough uploads to show them up.
func (e *Exchange) recordAuditVerdict(v AuditVerdict) {
	e.setAuditVerdict(v)
	for id, site := range e.Sites {
		for _, m := range site.Mutes {
			if m.Until > e.Generation && slices.Contains(v.Misfits, m.Class) {
				e.testedSite(uint32(id))
				m.Until = 0
				e.setMute(uint32(id), m)
			}
		}
	}
}

// HasAuditMutes says whether the audit has muted a site that has live uploads in a class.
func (e *Exchange) HasAuditMutes(class uint16) bool {
	return slices.ContainsFunc(e.Sites, func(s *Site) bool { return s.Live > 0 && s.muteOf(class).Until > e.Generation })
}

// auditDoubt says what keeps a class from being protected, however many labels it has.
func (e *Exchange) auditDoubt(class int) wire.AuditDoubt {
	switch v := e.AuditVerdict(); {
	case len(e.audit.Of(class)) == 0:
		return ""
	case e.suspendsAudit():
		return wire.DoubtValidationLabels
	case v.Awaited:
		return wire.DoubtUnchecked
	case slices.Contains(v.Misfits, uint16(class)):
		return wire.DoubtFitsNobody
	}
	return ""
}

// suspendsAudit is true while the audit can mute nobody, since no upload is calibrated.
func (e *Exchange) suspendsAudit() bool { return e.state.Level >= wire.Level2 && e.LabelsFitNobody() }

func (e *Exchange) warnOfAuditLabels(q *wire.Quality) {
	var names []string
	for _, class := range e.AuditVerdict().Misfits {
		names = append(names, e.Classes[class])
	}
	if len(names) > 0 {
		warn(q, wire.WarnAuditFitsNobody, "The audit's labels of %s fit no site's uploads, so its rows or columns are probably out of order. "+
			"Correct the table, run \"logitx exchange audit clear\", and load it again. Meanwhile the audit mutes nobody there, and protects nothing.", listed(names))
	}
}
