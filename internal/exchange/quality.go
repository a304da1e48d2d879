package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// The rules do not measure quality. The leader does, with package quality, and the rules keep what it reports, so that
// every node gives the same answer and none of it is lost with a node. Only what it reports of the audit has any effect on a label.

// Findings is what has been found about one site. It is part of the site's profile.
type Findings struct {
	// Fault is what is wrong with its uploads, if anything is.
	Fault Fault `json:",omitzero"`
	// Skill is what is wrong with its validation predictions, if anything is. It follows from the validation labels,
	// so the site must never be told.
	Skill wire.WarningKind `json:",omitempty"`
	// DisagreementThousandths is 0 until it has been measured: see wire.SiteQuality.
	DisagreementThousandths uint32 `json:",omitempty"`
}

// A Fault is something that is wrong with a site's uploads.
type Fault struct {
	// Kind is empty if there is no fault. It is wire.WarnGroupsDisagree if the site's own kind bears it out against
	// the other kind. That is no accusation, so only the exchange is warned about.
	Kind wire.WarningKind
	// Shard, Version and Revision are those of an upload that shows the fault. A new leader looks there first.
	Shard             uint32
	Version, Revision uint64
	// InOneClass is true of a wire.WarnDisagrees that is not about all classes together, and of a wire.WarnFarFromOthers
	// that is about a class which is misplaced or reversed.
	InOneClass bool `json:",omitempty"`
	// Class is set for that, and for wire.WarnWildValues. Thousandths is the ratio, share or offset that was measured.
	Class, Thousandths uint32
	// FirstRevision and LastRevision span the models that have shown a fault since the site was last clear.
	// The warning stands while any upload of theirs is live, unless the named upload is acquitted.
	FirstRevision, LastRevision uint64 `json:",omitempty"`
	// Basis is package quality's number for the kind of comparison that found the fault.
	Basis uint8 `json:",omitempty"`
	// OnEarlierSet is true once the validation set has been replaced, and with it all predictions that the fault was found with.
	OnEarlierSet bool `json:",omitempty"`
}

// HasSuspectUploads says whether a site has a live upload from one of the models that have shown a fault.
func (e *Exchange) HasSuspectUploads(site uint32, f *Fault) bool {
	for tried := range e.Shards {
		shard := (f.Shard + tried) % e.Shards // the named upload is the likeliest
		seat, live := e.liveSeat(site, shard)
		if !live {
			continue
		}
		r := e.shards[shard].receipt(seat)
		corrected := f.Kind == wire.WarnOffset && r.Calibration != 0
		if f.FirstRevision <= r.Revision && r.Revision <= f.LastRevision && !corrected {
			return true
		}
	}
	return false
}

// Accuses says whether the site itself is warned about.
func (f *Fault) Accuses() bool { return f.Kind != "" && f.Kind != wire.WarnGroupsDisagree }

// WarningKinds gives those of the site's own warnings.
func (s *Site) WarningKinds() (kinds []wire.WarningKind) {
	if s.Findings.Fault.Accuses() {
		kinds = append(kinds, s.Findings.Fault.Kind)
	}
	if s.Findings.Skill != "" && !s.Withdrawn {
		kinds = append(kinds, s.Findings.Skill)
	}
	return kinds
}

// Figures is the quality of the consensus in one generation.
type Figures struct {
	Generation uint32
	// Consensus has the AUROC of each class, and Best that of the best single site in each.
	Consensus, Best []AUROC
	// BestOverall is the highest of the sites' means over classes.
	BestOverall AUROC
}

// Trend is an exchange's figures over time. It is saved as one row, and is replaced as a whole and never modified.
type Trend struct {
	// Points is by rising generation.
	Points []Figures
	// BestSites are the sites that the last point's Best are of, followed by that of its BestOverall.
	BestSites []uint32
	// These are empty until a student or a triage model has been scored, which needs level 1.
	Students []StudentScore   `json:",omitempty"`
	Learners []LearnerFigures `json:",omitempty"`
}

// RecordQuality is the command with which the leader reports what it has measured.
type RecordQuality struct {
	Exchange uint32
	// After is the exchange's QualityRecords when the measuring began. The command is ignored if that has changed,
	// so neither a repeat nor a late report from a deposed leader can undo a newer one.
	After uint64
	// Figures is nil if they have not changed. BestSites is as in Trend.
	Figures   *Figures       `json:",omitempty"`
	BestSites []uint32       `json:",omitempty"`
	Sites     []SiteFindings `json:",omitempty"`
	// Failing are to be muted. Only an exchange with audit labels has any, so level 0 never does.
	Failing []SiteClass `json:",omitempty"`
	// Verdict comes only at level 2, after a change of the audit's labels.
	Verdict *AuditVerdict `json:",omitempty"`
}

// SiteFindings replaces the findings about one site.
type SiteFindings struct {
	Site uint32
	Findings
}

// RecordQuality keeps what the leader has measured. It refuses a report that is out of date, or does not fit the exchange.
func (s *State) RecordQuality(c *RecordQuality) *wire.Refusal {
	if int(c.Exchange) >= len(s.Exchanges) || !s.Exchanges[c.Exchange].awaits(c) {
		return wire.Refuse(wire.Conflict, "the report of quality is out of date")
	}
	e := s.Exchanges[c.Exchange]
	e.testSettings()
	e.voidQualityReports()
	for _, f := range c.Sites {
		e.setFindings(f.Site, f.Findings)
	}
	if c.Verdict != nil {
		e.recordAuditVerdict(*c.Verdict)
	}
	for _, at := range c.Failing {
		e.failAudit(at)
	}
	if c.Figures != nil {
		trend := e.TestedTrend()
		trend.Points = withPoint(trend.Points, *c.Figures, e.mostPoints(), func(f Figures) uint32 { return f.Generation })
		trend.BestSites = c.BestSites
		e.setTrend(trend)
		if len(trend.Learners) > 0 {
			e.noteLearnersOnce()
		}
	}
	return nil
}

func (e *Exchange) awaits(c *RecordQuality) bool {
	unknown := func(site uint32) bool { return int(site) >= len(e.Sites) }
	for _, f := range c.Sites {
		if unknown(f.Site) || int(f.Fault.Class) >= len(e.Classes) || f.Fault.Shard >= e.Shards {
			return false
		}
	}
	if slices.ContainsFunc(c.Failing, func(at SiteClass) bool { return unknown(at.Site) || int(at.Class) >= len(e.Classes) }) {
		return false
	}
	if f := c.Figures; f != nil {
		classes := len(e.Classes)
		if len(f.Consensus) != classes || len(f.Best) != classes || len(c.BestSites) != classes+1 || slices.ContainsFunc(c.BestSites, unknown) {
			return false
		}
	}
	return c.After == e.QualityRecords
}

// voidQualityReports makes the rules ignore every report whose measuring has begun.
func (e *Exchange) voidQualityReports() {
	e.QualityRecords++
	e.saveProgress()
}

func (e *Exchange) setFindings(id uint32, findings Findings) {
	if e.TestedSite(id).Findings != findings {
		e.Sites[id].Findings = findings
		e.saveSite(id)
	}
}

func (e *Exchange) setTrend(trend Trend) {
	e.holdTrend(trend)
	row := Keyed[Trend]{Exchange: e.ID, Value: trend}
	e.state.replaceRow(&e.hashes.trend, row.hash())
	e.state.changes.Trends = append(e.state.changes.Trends, row)
}

// forgetQualityOf is for a site that has been withdrawn.
func (e *Exchange) forgetQualityOf(id uint32) {
	e.voidQualityReports()
	e.setPredictions(id, nil)
	var kept Findings
	if e.state.Level >= wire.Level2 { // its score stays, and weighs its uploads if it is admitted again
		kept.Skill = e.Sites[id].Findings.Skill
	}
	e.setFindings(id, kept)
}

// forgetValidationQuality is for when the validation set is replaced. Predictions for the old set are of no use, and
// figures from two sets cannot be compared. Faults of uploads stand, since the uploads keep their weights.
func (e *Exchange) forgetValidationQuality() {
	e.voidQualityReports()
	e.setTrend(Trend{})
	for id, site := range e.Sites {
		e.setPredictions(uint32(id), nil)
		fault := site.Findings.Fault
		fault.OnEarlierSet = fault.Accuses()
		e.setFindings(uint32(id), Findings{Fault: fault})
	}
}

// mostPoints bounds the trend to about 8,000 figures, or to 16 points if there are very many classes.
func (e *Exchange) mostPoints() int { return min(max(4096/len(e.Classes), 16), 256) }

// withPoint gives the trend's points with new figures, which take the place of any of the same generation.
// If that makes too many, it drops the point that leaves the smallest gap for its age. The first point and the newest
// ones therefore stay, and those between thin out evenly on a logarithmic scale.
func withPoint[P any](points []P, f P, most int, generation func(P) uint32) []P {
	points = slices.DeleteFunc(slices.Clone(points), func(p P) bool { return generation(p) >= generation(f) })
	points = append(points, f)
	if len(points) <= most {
		return points
	}
	gap := func(i int) uint64 { return uint64(generation(points[i+1]) - generation(points[i-1])) }
	age := func(i int) uint64 { return uint64(generation(f) - generation(points[i])) }
	drop := 1
	for i := 2; i < len(points)-1; i++ {
		if gap(i)*age(drop) < gap(drop)*age(i) {
			drop = i
		}
	}
	return slices.Delete(points, drop, drop+1)
}
