package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// A node tests audit labels on their check rows before it proposes them. Release 0.3 took them untested, and its leader
// passed a verdict on them by the uploads. Where that verdict is against a class or is still awaited, the labels
// mute nobody and protect nothing until they are loaded again.
//
// At level 2 every change of the labels awaits a verdict, so the node that has tested them reports it.

// AuditVerdict says which of the audit's labels are in doubt. It is replaced, never modified.
type AuditVerdict struct {
	// Awaited puts every class in doubt.
	Awaited bool `json:",omitempty"`
	// Misfits lists the classes that are in doubt, in rising order.
	Misfits []uint16 `json:",omitempty"`
	// OnOneWord says that a single site spoke against each of those. It must not be able to bring back the trimming of the other classes.
	OnOneWord bool `json:",omitempty"`
}

// Equal says whether two verdicts are the same.
func (v AuditVerdict) Equal(w AuditVerdict) bool {
	return v.Awaited == w.Awaited && v.OnOneWord == w.OnOneWord && slices.Equal(v.Misfits, w.Misfits)
}

// Doubts says whether a class's labels must not be relied on.
func (v AuditVerdict) Doubts(class int) bool {
	return v.Awaited || slices.Contains(v.Misfits, uint16(class))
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

// AuditVerdictAfter gives what is left of an earlier verdict once a change has been made.
// A class stays in doubt if it has a label that the change did not bring.
func (e *Exchange) AuditVerdictAfter(before AuditVerdict, c *wire.AuditChange) (after AuditVerdict) {
	set, brought := e.TestedAudit(), &AuditSet{Items: c.Items, Labels: c.Labels}
	for class := range e.Classes {
		if before.Doubts(class) && !brought.includes(set, class) {
			after.Misfits = append(after.Misfits, uint16(class))
		}
	}
	after.OnOneWord = before.OnOneWord && !before.Awaited && len(after.Misfits) > 0
	return after
}

// includes says whether a set has every label that another has of a class.
func (a *AuditSet) includes(other *AuditSet, class int) bool {
	own := a.Of(class)
	for i, label := range other.Of(class) {
		at, found := slices.BinarySearch(a.Items, other.Items[i])
		if label != wire.NotLabelled && (!found || len(own) == 0 || own[at] != label) {
			return false
		}
	}
	return true
}

// renewAuditVerdict follows a change of the audit's labels.
func (e *Exchange) renewAuditVerdict(c *wire.AuditChange, awaitsUploads bool) {
	switch {
	case e.state.Level >= wire.Level3:
		e.setAuditVerdict(e.AuditVerdictAfter(e.AuditVerdict(), c))
	case e.state.Level == wire.Level2:
		e.setAuditVerdict(AuditVerdict{Awaited: awaitsUploads && !c.Clear || e.hasAuditedUploads()})
	}
}

// relyOnAuditLabels ends the doubt about labels that have been loaded again unchanged. It returns words for the audit log, if it does.
func (e *Exchange) relyOnAuditLabels(c *wire.AuditChange) string {
	after := e.AuditVerdictAfter(e.AuditVerdict(), c)
	if e.state.Level < wire.Level3 || after.Equal(e.AuditVerdict()) {
		return ""
	}
	e.setAuditVerdict(after)
	e.voidQualityReports()
	return "gave the audit again some labels that were in doubt"
}

func (e *Exchange) hasAuditedUploads() bool {
	return slices.ContainsFunc(e.audit.Items, func(item uint64) bool { return e.hasHadUpload(uint32(item / uint64(e.ItemsPerShard))) })
}

// recordAuditVerdict also ends the mutes that misfitting labels had led to before there were enough uploads to show them up.
func (e *Exchange) recordAuditVerdict(v AuditVerdict) {
	e.setAuditVerdict(v)
	for id, site := range e.Sites {
		for _, m := range site.Mutes {
			if m.Until > e.Generation && slices.Contains(v.Misfits, m.Class) {
				e.TestedSite(uint32(id))
				m.Until = 0
				e.setMute(uint32(id), m)
			}
		}
	}
}

// auditDoubt says what keeps a class from being protected, however many labels it has.
func (e *Exchange) auditDoubt(class int) wire.AuditDoubt {
	switch v := e.AuditVerdict(); {
	case !e.audit.hasLabels(class):
		return ""
	case e.suspendsAudit():
		return wire.DoubtValidationLabels
	case slices.Contains(v.Misfits, uint16(class)):
		return wire.DoubtFitsNobody
	case v.Awaited:
		return wire.DoubtUnchecked
	}
	return ""
}

// suspendsAudit is true while the audit can mute nobody, since no upload is calibrated.
func (e *Exchange) suspendsAudit() bool { return e.state.Level >= wire.Level2 && e.LabelsFitNobody() }

func (a *AuditSet) hasLabels(class int) bool {
	_, items := countLabels(a.Of(class))
	return items > 0
}

// DoubtedAuditClasses names the classes whose audit labels have passed no test.
func (e *Exchange) DoubtedAuditClasses() (names []string) {
	for class, name := range e.Classes {
		if e.AuditVerdict().Doubts(class) && e.audit.hasLabels(class) {
			names = append(names, name)
		}
	}
	return names
}
