package quality

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// The labels were tested when they were loaded, so the uploads are judged by the labels and never the labels by the uploads.
// journal/check-rows.md has the figures behind these constants.
const (
	nat = 65536
	// A balance that still lacks some of its site's live uploads must be so many times as low to fail. Otherwise each new
	// leader, which starts from nothing, would give every honest site a fresh chance of an unlucky start.
	partialFailsAt = 4
	// Labels that are partly wrong cost all sites something. So a site may lose so many times what the best one does
	// for each item, up to mostExcused, on top of the failing balance.
	sharedLossAllowed = 3
	mostExcused       = nat
	// Values that go against the labels by so many standard errors have a loss that excuses nobody's.
	reversedErrors = 2
	// In a class with too few validation cases for a fit, no score tames an overconfident model, and it loses on right labels.
	// So a site is spared there if its values go with the labels by so many standard errors, and by this share of
	// what the best site's do. Without the share, a liar could hide behind a little skill.
	skilledErrors      = 2
	skilledShareOfBest = 0.5
	// Applying a mute visits every shard, and receipts wait meanwhile. One report may make so many visits, or have one mute.
	mutedShardsPerReport = 1 << 15
)

// failing gives the lowest balances first. Those for which the report has no room are in the next.
func (a *audit) failing(e *exchange.Exchange) (failing []exchange.SiteClass) {
	for class := range a.shape.Classes {
		if !e.AuditVerdict().Doubts(class) {
			failing = append(failing, a.failingIn(e, class)...)
		}
	}
	slices.SortFunc(failing, func(x, y exchange.SiteClass) int {
		return cmp.Compare(a.sites[x.Site].balances[x.Class], a.sites[y.Site].balances[y.Class])
	})
	return failing[:min(len(failing), max(mutedShardsPerReport/len(a.shards), 1))]
}

// A record is how one site that answers a class has done there.
type record struct {
	site    int
	balance int64
	association
}

// failingIn is the whole judgement of one class.
func (a *audit) failingIn(e *exchange.Exchange, class int) (failing []exchange.SiteClass) {
	records := a.recordsIn(class)
	excused, skilled := excusedLoss(e, records), skilledFrom(records)
	// The only teacher of a class must not excuse its own noise. A site that is merely the first to upload may, or wrong labels would mute all in turn.
	if len(records) == 1 && records[0].errors() < skilled && a.hasAbstainer(class) {
		excused = 0
	}
	for _, r := range records {
		live, limit := e.Sites[r.site].Live, int64(scoring.FailingBalance)
		if a.sites[r.site].counted < live {
			limit *= partialFailsAt
		}
		isSpared := !a.scales[class].Fitted && r.errors() >= skilled
		if live > 0 && r.balance <= limit-excused*r.items && !isSpared {
			failing = append(failing, exchange.SiteClass{Site: uint32(r.site), Class: uint16(class)})
		}
	}
	return failing
}

// hasAbstainer says whether a site that was never muted in a class answers only others.
func (a *audit) hasAbstainer(class int) bool {
	answers := func(s classSums) bool { return s.items > 0 }
	return slices.ContainsFunc(a.sites, func(s auditedSite) bool {
		return s.mutesBegun[class] == 0 && !answers(s.sums[class]) && slices.ContainsFunc(s.sums, answers)
	})
}

// recordsIn forgives the shift of uploads with no score only beside a scored site, where they count for almost nothing.
// Elsewhere they count in full, and noise about any constant would pass for a shifted guess.
func (a *audit) recordsIn(class int) (records []record) {
	hasScored := slices.ContainsFunc(a.sites, func(s auditedSite) bool { return s.sums[class].items > 0 && !s.sums[class].hasUnscored() })
	for id, site := range a.sites {
		sums := &site.sums[class]
		if sums.items == 0 {
			continue
		}
		r := record{id, site.balances[class], sums.association}
		if hasScored {
			r.balance += sums.lostToShift()
		}
		records = append(records, r)
	}
	return records
}

// skilledFrom is by how many standard errors a site's values must go with the labels to spare it.
func skilledFrom(records []record) float64 {
	errors := float64(skilledErrors)
	for _, r := range records {
		errors = max(errors, skilledShareOfBest*r.errors())
	}
	return errors
}

// excusedLoss is what each site may lose for each item. It goes by the best hospital or the median clinic, since the best of many clinics is lucky.
func excusedLoss(e *exchange.Exchange, records []record) int64 {
	var losses, ofClinics []int64
	for _, r := range records {
		switch loss := -r.balance / r.items; {
		case r.errors() <= -reversedErrors:
		case e.Sites[r.site].Kind == wire.Hospital:
			losses = append(losses, loss)
		default:
			ofClinics = append(ofClinics, loss)
		}
	}
	if len(ofClinics) > 0 {
		slices.Sort(ofClinics)
		losses = append(losses, ofClinics[(len(ofClinics)-1)/2])
	}
	if len(losses) == 0 {
		return 0
	}
	return min(max(sharedLossAllowed*slices.Min(losses), 0), mostExcused)
}
