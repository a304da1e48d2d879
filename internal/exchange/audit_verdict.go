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
	// Awaited says that labels have come, and that the uploads have yet to bear them out.
	Awaited bool `json:",omitempty"`
	// Misfits lists the classes whose labels fit no site, in rising order.
	Misfits []uint16 `json:",omitempty"`
	// OnOneWord says that a single site speaks against each of those. It must not be able to bring back the trimming of the other classes.
	OnOneWord bool `json:",omitempty"`
}

// Equal says whether two verdicts are the same.
func (v AuditVerdict) Equal(w AuditVerdict) bool {
	return v.Awaited == w.Awaited && v.OnOneWord == w.OnOneWord && slices.Equal(v.Misfits, w.Misfits)
}

func (v AuditVerdict) keepsTrimming() bool { return v.Awaited || len(v.Misfits) > 0 && !v.OnOneWord }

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
func (e *Exchange) awaitAuditVerdict(evenWithNoUploads bool) {
	if e.state.Level >= wire.Level2 {
		e.setAuditVerdict(AuditVerdict{Awaited: evenWithNoUploads || e.hasAuditedUploads()})
	}
}

func (e *Exchange) hasAuditedUploads() bool {
	return slices.ContainsFunc(e.audit.Items, func(item uint64) bool { return e.NewestNumber(uint32(item/uint64(e.ItemsPerShard))) != 0 })
}

// AuditAwaitsUploads says that there can be no verdict yet, since no shard with an audit item has had an upload.
func (e *Exchange) AuditAwaitsUploads() bool {
	return e.AuditVerdict().Awaited && !e.hasAuditedUploads()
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
func (e *Exchange) auditDoubt(class int, awaitsUploads bool) wire.AuditDoubt {
	switch v := e.AuditVerdict(); {
	case len(e.audit.Of(class)) == 0:
		return ""
	case e.suspendsAudit():
		return wire.DoubtValidationLabels
	case slices.Contains(v.Misfits, uint16(class)):
		return wire.DoubtFitsNobody
	case v.Awaited && !awaitsUploads:
		return wire.DoubtUnchecked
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
			"Correct the table, run \"logitx exchange audit clear\", and load it again. Meanwhile the audit mutes only crude liars there, and protects nothing. "+
			"If the table is right, the uploads of the sites that teach those classes are wrong.", listed(names))
	}
}
