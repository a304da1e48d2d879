package wire

// Overview is what the dashboard shows of an exchange. It has only a page of the sites, and counts the rest.
type Overview struct {
	// Role is the caller's, so that a page offers only what it may ask for.
	Role Role `json:"role"`
	// Quality and Coverage leave out what they otherwise say of each site.
	Quality  Quality  `json:"quality"`
	Coverage Coverage `json:"coverage"`
	// A site is in touch if it has been heard from in the last SilentAfterS.
	SilentAfterS float64    `json:"silent_after_s"`
	Totals       SiteTotals `json:"totals"`
	// Problems has those that some site has, the most serious first.
	Problems []SharedProblem `json:"problems"`
	Regions  []Region        `json:"regions"`
	// Sites is a page of the Matching sites.
	Matching int            `json:"matching"`
	Sites    []SiteOverview `json:"sites"`
}

// SiteTotals counts sites. Active ones are neither revoked nor withdrawn, and Started and InTouch count only those.
type SiteTotals struct {
	Enrolled int `json:"enrolled"`
	Active   int `json:"active"`
	Started  int `json:"started"`
	InTouch  int `json:"in_touch"`
	// Doubted counts those whose predictions are suspect or cannot be judged.
	Doubted          int `json:"doubted"`
	DoubtedHospitals int `json:"doubted_hospitals"`
	// IdleS is the time since any site's last receipt.
	IdleS *float64 `json:"idle_s,omitempty"`
}

// SiteState is a problem that a site has, or how it is if it has none. docs/reference/dashboard.md explains each.
type SiteState string

// SharedProblem counts the sites that have a problem, and has the first few of them.
type SharedProblem struct {
	Problem SiteState `json:"problem"`
	Count   int       `json:"count"`
	// WorstOf counts those that have no worse one.
	WorstOf int            `json:"worst_of"`
	Sites   []SiteOverview `json:"sites"`
}

// Region counts the active sites of a region.
type Region struct {
	Name    string `json:"name"`
	Sites   int    `json:"sites"`
	Started int    `json:"started"`
	// InTouch and AgoS count only the sites that have started.
	InTouch int `json:"in_touch"`
	// State is not_started, waiting (while the cluster is closed), dark, mostly_dark or in_touch.
	State string `json:"state"`
	// AgoS is the time since any of them was heard from.
	AgoS *float64 `json:"ago_s,omitempty"`
}

// SiteOverview joins what Site, SiteQuality, Contribution and Contact say of one site.
type SiteOverview struct {
	Site
	State    SiteState   `json:"state"`
	Problems []SiteState `json:"problems,omitempty"`
	// AgoS is the time since it was heard from, if it ever was.
	AgoS *float64 `json:"ago_s,omitempty"`
	// RefusedFor is the reason of its last refusal, if that will not pass until somebody acts.
	RefusedFor      Reason            `json:"refused_for,omitempty"`
	Refusals        map[Reason]uint64 `json:"refusals,omitempty"`
	Shards          uint32            `json:"shards"`
	QualityWeight   *float64          `json:"quality_weight,omitempty"`
	ValidationAUROC *float64          `json:"validation_auroc,omitempty"`
	Disagreement    *float64          `json:"disagreement,omitempty"`
	Warnings        []string          `json:"warnings,omitempty"`
	WarningKinds    []WarningKind     `json:"warning_kinds,omitempty"`
	Advice          []string          `json:"advice,omitempty"`
}
