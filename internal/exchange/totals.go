package exchange

import "github.com/lanternway/logitx/internal/wire"

// Totals is all that the status and the metrics say of an exchange's sites together. One pass gathers it, a stretch at a time, so
// the sites need not have been seen at the same moment. No rule may depend on it.
type Totals struct {
	// NearQuota names the sites that can upload and have used most of their quota.
	NearQuota []string
	// ArchivedReceipts counts the rows that are still in the archive.
	ArchivedReceipts uint64
	// PayloadBytes is what the sites are charged for the payloads that the exchange needs.
	PayloadBytes uint64
	// Warned names the sites that have warnings, and Warnings counts those of each kind.
	Warned   []string
	Warnings map[wire.WarningKind]int
	// GroupsDisagreeOn has the shard of each fault of that kind.
	GroupsDisagreeOn []uint32
	// WithPredictions counts the sites of which any validation predictions are kept, even if their score has lapsed.
	WithPredictions int
	// Measured says whom the AUROC of the consensus describes.
	Measured wire.Measured

	// seen counts the sites so far.
	seen int
	// turnout is that of generation, unless another has begun during the pass.
	turnout    turnout
	generation uint32
	// lastOfRegionS has the last receipt of each region's active sites.
	lastOfRegionS map[string]uint32
	// doubting counts, by class, the newest scores that have left it unscaled.
	doubting map[uint16]int
}

// Totals goes through all the sites at once, and is for a caller that holds up nobody.
func (e *Exchange) Totals() *Totals {
	t := new(Totals)
	t.Add(e, AllSites)
	return t
}

// Add takes the next stretch.
func (t *Totals) Add(e *Exchange, of Stretch) {
	e.testSettings()
	if t.seen == 0 {
		*t = Totals{generation: e.Generation, Warnings: map[wire.WarningKind]int{}, lastOfRegionS: map[string]uint32{}, doubting: map[uint16]int{}}
	}
	since := e.expectedSince()
	for i, site := range e.SitesIn(of) {
		id := uint32(i)
		e.testBriefly(site)
		t.seen++
		t.ArchivedReceipts += site.ArchivedReceipts()
		t.PayloadBytes += e.payloadsCharge(site)
		if e.isNearQuota(id) {
			t.NearQuota = append(t.NearQuota, e.TestedSite(id).Name)
		}
		if site.Findings.Fault.Kind != "" || site.Findings.Skill != "" {
			t.addFindings(e.TestedSite(id))
		}
		if site.HasPredictions() {
			t.WithPredictions++
		}
		if site.Live > 0 {
			t.addLive(e, id)
		}
		e.addToTurnout(&t.turnout, site, since, site.UploadedIn == e.Generation)
		if site.Receipts > 0 && site.Active() {
			t.lastOfRegionS[site.Region] = max(t.lastOfRegionS[site.Region], site.UploadedAtS)
		}
		if score := e.NewestScore(id); score != nil {
			for _, class := range score.Doubted {
				t.doubting[class]++
			}
		}
	}
}

func (t *Totals) addLive(e *Exchange, id uint32) {
	if summary := e.currentSummary(id); summary == nil || summary.Items != e.ValidationShape().Items {
		t.Measured.LeftOutSites++
		return
	}
	t.Measured.Sites++
	t.Measured.LiveUploads += e.Sites[id].Live
}

func (t *Totals) addFindings(site *Site) {
	kinds := site.WarningKinds()
	for _, kind := range kinds {
		t.Warnings[kind]++
	}
	if len(kinds) > 0 {
		t.Warned = append(t.Warned, site.Name)
	}
	if fault := &site.Findings.Fault; fault.Kind == wire.WarnGroupsDisagree {
		t.GroupsDisagreeOn = append(t.GroupsDisagreeOn, fault.Shard)
	}
}

// AllTotals has those of each existing exchange, by ID.
type AllTotals map[uint32]*Totals

// WithTotals calls view as often as it takes to gather all totals, each time for a stretch's worth of sites. The last call also runs f.
// Commands may be applied between the calls, and the state may be replaced.
func WithTotals(view func(func(*State)), f func(*State, AllTotals)) {
	var all AllTotals
	var of *State
	for done := false; !done; {
		view(func(s *State) {
			if s != of {
				all, of = AllTotals{}, s
			}
			if done = all.addStretch(s); done {
				f(s, all)
			}
		})
	}
}

func (all AllTotals) addStretch(s *State) (done bool) {
	room := stretchSites
	for _, e := range s.Existing() {
		if all[e.ID] == nil {
			all[e.ID] = new(Totals)
		}
		t := all[e.ID]
		left := len(e.Sites) - t.seen
		t.Add(e, Stretch{t.seen, t.seen + min(left, room)})
		if room -= left; room < 0 {
			return false
		}
	}
	return true
}
