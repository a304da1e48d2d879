package quality

import (
	"cmp"
	"math"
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
	// Labels that are partly wrong cost all sites something. So a site may lose so many times what the best of its judges does
	// for each item, up to a limit, on top of the failing balance.
	sharedLossAllowed = 3
	usualMostExcused  = nat
	// A model with at most this validation loss is rightly so sure that wrong labels can cost it several nats for each item.
	expertLoss        = scoring.GuessLoss / 2
	expertMostExcused = 4 * nat
	// Wrong labels cost a site the more, the surer it is. So a site judges another if its values spread by this share of the other's,
	// or if they go with the labels better, by so many standard errors, and by as many more than the luckiest of the judges' would.
	judgeSpreadShare = 0.8
	judgeLeadErrors  = 1
	// Values that go against the labels by so many standard errors have a loss that excuses nobody's.
	reversedErrors = 3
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

func (r record) loss() int64 { return -r.balance / r.items }

func (r record) isReversed() bool { return r.errors() <= -reversedErrors }

// failingIn is the whole judgement of one class.
func (a *audit) failingIn(e *exchange.Exchange, class int) (failing []exchange.SiteClass) {
	records := a.recordsIn(class)
	judges, skilled := judgesAmong(e, records), skilledFrom(records)
	// The only teacher of a class must not excuse its own noise. A site that is merely the first to upload may, or wrong labels would mute all in turn.
	isOnlyTeacher := len(records) == 1 && records[0].errors() < skilled && a.hasAbstainer(class)
	for _, r := range records {
		live, limit := e.Sites[r.site].Live, int64(scoring.FailingBalance)
		if a.sites[r.site].counted < live {
			limit *= partialFailsAt
		}
		isSpared := !a.scales[class].Fitted && r.errors() >= skilled
		if live == 0 || r.balance > limit || isSpared {
			continue
		}
		excused := min(excusedLoss(r, judges), a.mostExcused(e, r.site, class))
		if isOnlyTeacher || r.balance <= limit-excused*r.items {
			failing = append(failing, exchange.SiteClass{Site: uint32(r.site), Class: uint16(class)})
		}
	}
	return failing
}

// mostExcused is for each item. Values that are wild lose more, on any labels.
func (a *audit) mostExcused(e *exchange.Exchange, site, class int) int64 {
	if score := e.NewestScore(uint32(site)); score != nil && a.scales[class].Fitted && class < len(score.Losses) && score.Losses[class] <= expertLoss {
		return expertMostExcused
	}
	return usualMostExcused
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

// judgesAmong gives the hospitals and the median clinic, since the best of many clinics is lucky.
func judgesAmong(e *exchange.Exchange, records []record) (judges []record) {
	var clinics []record
	for _, r := range records {
		switch {
		case r.isReversed():
		case e.Sites[r.site].Kind == wire.Hospital:
			judges = append(judges, r)
		default:
			clinics = append(clinics, r)
		}
	}
	if len(clinics) > 0 {
		slices.SortStableFunc(clinics, func(x, y record) int { return cmp.Compare(x.loss(), y.loss()) })
		judges = append(judges, clinics[(len(clinics)-1)/2])
	}
	return judges
}

// excusedLoss is what a site may lose for each item. That a flatter model loses less shows nothing, since it does so on wrong labels too.
func excusedLoss(r record, judges []record) int64 {
	luck := math.Sqrt(2 * math.Log(float64(len(judges)+1))) // about the most that so many sites reach on unrelated labels
	spread, ahead := judgeSpreadShare*r.moments().spread, max(r.errors(), luck)+judgeLeadErrors
	least := r.loss()
	if r.isReversed() {
		least = 0
	}
	for _, j := range judges {
		if j.moments().spread >= spread || j.errors() >= ahead {
			least = min(least, j.loss())
		}
	}
	return max(sharedLossAllowed*least, 0)
}
