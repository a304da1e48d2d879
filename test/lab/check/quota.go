package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// A quota belongs to a site and spans its shards. So each shard only reports what it may have cost each site, and
// the refusals that it saw. They are judged once all shards are done.

// retentionSlack is how much longer than it must the cluster may keep a payload or a row, on the ledger's clock.
const retentionSlack = 3 * time.Second

// A cost is an upload that may have counted against its site's quota.
type cost struct {
	site uint32
	sent time.Duration
	// isFirst marks the site's earliest on the shard, which cannot have put another into the archive.
	isFirst bool
	// replacedBy is a generation by the end of which it had surely been replaced, or math.MaxUint64.
	replacedBy uint64
}

type quotaRefusal struct {
	shard uint32
	// isCost is true if the refused upload is itself among the costs.
	isCost bool
	*history.Attempt
}

func hasQuotaRefusals(r *history.Record) bool {
	overQuota := history.Refused(wire.OverQuota)
	return slices.ContainsFunc(r.Shards, func(s history.Shard) bool {
		return slices.ContainsFunc(s.Attempts, func(a history.Attempt) bool { return a.Outcome == overQuota })
	})
}

// gatherCosts lists the shard's costs, if there is a refusal to judge by them.
func (s *shard) gatherCosts() {
	if !s.metQuota {
		return
	}
	for peers := range runs(s.uploads, func(a, b *upload) bool { return a.Site == b.Site }) {
		from := len(s.costs)
		for i := range peers {
			u := &peers[i]
			if !u.mayCount() {
				continue
			}
			c := cost{site: u.Site, sent: u.first.Sent, replacedBy: math.MaxUint64}
			if u.next != nil && u.next.receipt != nil {
				c.replacedBy = s.clock.atMost(u.next.receipt.Done)
			}
			s.costs = append(s.costs, c)
		}
		if ofSite := s.costs[from:]; len(ofSite) > 0 {
			slices.SortFunc(ofSite, func(a, b cost) int { return cmp.Compare(a.sent, b.sent) })
			ofSite[0].isFirst = true
		}
	}
}

// checkOverQuota applies the rules for an over_quota refusal that need only this shard.
func (s *shard) checkOverQuota(u *upload, a *history.Attempt) {
	seen, _ := s.newest.before(&a.Call)
	generation, _ := s.clock.reached.before(&a.Call)
	isEarlier := func(p *upload) bool {
		return p.Revision < u.Revision && p.mayCount() && p.first.Sent <= a.Done+s.Slack
	}
	isLaterAndSaved := func(p *upload) bool { return p.Revision > u.Revision && p.version != 0 && p.version <= seen }
	var problem string
	switch {
	case a.Lookup:
		problem = "a lookup is not subject to the quota"
	case s.wasWithdrawn(u.Site, a.Sent), s.pastBound(u.Generation, generation), u.anyPeer(isLaterAndSaved):
		problem = "a final refusal applied first"
	case !u.anyPeer(isEarlier):
		problem = "a site's first upload of a shard is always accepted"
	default:
		s.quotaRefusals = append(s.quotaRefusals, quotaRefusal{s.number, u.mayCount(), a})
		return
	}
	s.violate(ruleQuota, "%v was refused as %v %v, but %s", u, wire.OverQuota, when(a.Call), problem)
}

// siteCosts has one site's costs, each list in order.
type siteCosts struct {
	sent, firstsSent []time.Duration
	replacedBy       []uint64
}

// checkQuotas requires of each over_quota refusal that the site can have been at its quota.
func (c *run) checkQuotas(shards []findings, total *findings) {
	sites := make([]siteCosts, len(c.Sites))
	for i := range shards {
		for _, cost := range shards[i].costs {
			site := &sites[cost.site]
			site.sent = append(site.sent, cost.sent)
			site.replacedBy = append(site.replacedBy, cost.replacedBy)
			if cost.isFirst {
				site.firstsSent = append(site.firstsSent, cost.sent)
			}
		}
	}
	for _, site := range sites {
		slices.Sort(site.sent)
		slices.Sort(site.firstsSent)
		slices.Sort(site.replacedBy)
	}
	for i := range shards {
		for _, r := range shards[i].quotaRefusals {
			needed := c.mostNeeded(&sites[r.Site], r)
			if needed <= c.Exchange.SiteQuotaBytes {
				total.violate(ruleQuota, "shard %d: site %d's revision %d was refused as %v %v, but with it the site would use at most %d of %d bytes",
					r.shard, r.Site, r.Revision, wire.OverQuota, when(r.Call), needed, c.Exchange.SiteQuotaBytes)
			}
		}
	}
}

// mostNeeded is the most that a site can have been using at a refusal, with the refused upload added.
// The charges are those of docs/reference/api.md.
func (c *run) mostNeeded(site *siteCosts, r quotaRefusal) uint64 {
	call := &r.Call
	payloadBytes := c.shape.ContentBytes() + 160
	rowBytes := 84 + (3*c.shape.Classes+1)/2
	sentBy := func(times []time.Duration) int {
		return sort.Search(len(times), func(i int) bool { return times[i] > call.Done+c.Slack })
	}
	// The ledger's clock may stand still for any time. Only the generations that have passed show that it has moved.
	generation, _ := c.clock.reached.before(call)
	replacedBefore := func(span time.Duration) int {
		generations := uint64((span+retentionSlack)/c.period.shortest) + 2
		return sort.Search(len(site.replacedBy), func(i int) bool { return site.replacedBy[i] > generation-min(generation, generations) })
	}
	uploads := sentBy(site.sent)
	if !r.isCost {
		uploads++
	}
	payloads := uploads - replacedBefore(c.payloadRetention.longest)
	rows := uploads - sentBy(site.firstsSent) - replacedBefore(c.receiptRetention.longest+max(c.receiptRetention.longest/4, time.Second))
	return uint64(max(payloads, 0)*payloadBytes + max(rows, 0)*rowBytes)
}

// mayListWithdrawn says whether an earlier version can list an upload of a site that had been withdrawn by t.
func (s *shard) mayListWithdrawn(version uint64, t time.Duration) bool {
	for i := range s.uploads {
		u := &s.uploads[i]
		hadEnded := u.absentFrom != 0 && u.absentFrom <= version || u.next != nil && u.next.version <= version
		if u.mayCount() && u.version <= version && !hadEnded && s.mayBeWithdrawn(u.Site, t) {
			return true
		}
	}
	return false
}
