package exchange

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// The rules keep the audit's labels, and mute the sites that the leader reports as failing. They never look at an
// upload's values: package quality works out the balances in the background.

// A class is protected once it has this many labelled items for each shard, and this many in all. That is three
// quarters of what an operator is asked for, so that some may be left blank.
const (
	protectingPerShard = 3
	protectingItems    = 300
	// mostListedShards bounds the list of the shards that lack labels in a report.
	mostListedShards = 1 << 14
)

// AuditSet has the secret labels of some reference items. It is replaced as a whole and never modified.
type AuditSet struct {
	// Items and Labels are as in wire.AuditChange. Only the nodes ever see them.
	Items  []uint64 `json:",omitempty"`
	Labels []byte   `json:",omitempty"`
}

// Of gives the labels of a class, one for each item. It is empty for a class that came after the labels.
func (a *AuditSet) Of(class int) []byte {
	items := len(a.Items)
	return a.Labels[min(class*items, len(a.Labels)):min((class+1)*items, len(a.Labels))]
}

// countLabels passes over those that are not known.
func countLabels(labels []byte) (cases, items int) {
	cases = bytes.Count(labels, []byte{1})
	return cases, cases + bytes.Count(labels, []byte{0})
}

// TestedAudit gives the audit set, which is never nil, to one who will use its labels.
func (e *Exchange) TestedAudit() *AuditSet {
	e.state.expect(e.checksums.audit, auditLayout.Of(0, e.audit))
	return e.audit
}

// IsAuditedWith says cheaply whether a set is still the exchange's.
func (e *Exchange) IsAuditedWith(set *AuditSet) bool { return e.audit == set }

func (e *Exchange) holdAudit(set *AuditSet) {
	e.audit = set
	e.checksums.audit = auditLayout.Of(0, set)
}

func (e *Exchange) saveAudit(set *AuditSet) {
	e.holdAudit(set)
	row := Keyed[AuditSet]{Exchange: e.ID, Value: *set}
	e.state.replaceRow(&e.hashes.audit, row.hash())
	e.state.changes.Audits = append(e.state.changes.Audits, row)
}

// Rule is the one that a shard follows from its next upload on.
func (e *Exchange) Rule() wire.Rule {
	switch {
	case e.state.Level == wire.Level0:
		return wire.RuleOfLevel0
	case e.Protected && !e.suspendsAudit():
		return wire.RuleAudited
	}
	return wire.RuleUnaudited
}

func (e *Exchange) auditItemsNeeded() int {
	return max(protectingItems, protectingPerShard*int(e.Shards))
}

// auditItemsCounted is the most that one shard adds to those: as many as an operator is asked for. Otherwise a site
// could pay for its lies on appended shards, which everyone knows, with what it earns on the first ones.
func (e *Exchange) auditItemsCounted() int {
	thirds := 3 * int(e.Shards)
	return (4*e.auditItemsNeeded() + thirds - 1) / thirds
}

// reviewProtection must follow any change of the audit set or its verdict, the validation set, the classes or the number of shards.
func (e *Exchange) reviewProtection() {
	unprotected := func(s AuditScale) bool { return !s.Protects }
	if e.state.Level < wire.Level4 {
		unprotected = func(s AuditScale) bool { return !s.Usable || s.Labelled < e.auditItemsNeeded() }
	}
	if protected := !e.AuditVerdict().keepsTrimming() && !slices.ContainsFunc(e.AuditScales(), unprotected); protected != e.Protected {
		e.Protected = protected
		e.saveProgress()
	}
}

// auditAfter gives the set that a change would lead to, or nil if it would change nothing.
func (e *Exchange) auditAfter(c *wire.AuditChange) (*AuditSet, *wire.Refusal) {
	if refusal := e.CheckAuditChange(c); refusal != nil {
		return nil, refusal
	}
	old, set := e.TestedAudit(), new(AuditSet)
	if !c.Clear {
		set = old.with(c, len(e.Classes))
	}
	if slices.Equal(set.Items, old.Items) && bytes.Equal(set.Labels, old.Labels) {
		return nil, nil
	}
	if refusal := e.checkAuditSet(set); refusal != nil {
		return nil, refusal
	}
	return set, nil
}

// clearedAudit is the entry of the audit log by which a list of revocations knows of a removal.
const clearedAudit = "removed the audit labels"

// changeAudit carries out an administrator's change. It returns words for the audit log, which name no item.
func (e *Exchange) changeAudit(c *wire.AuditChange, awaitsUploads bool) (string, *wire.Refusal) {
	set, refusal := e.auditAfter(c)
	if refusal != nil {
		return "", refusal
	}
	if set == nil {
		return e.relyOnAuditLabels(c), nil
	}
	what := clearedAudit
	if !c.Clear {
		what = fmt.Sprintf("gave the audit labels for %d items, of which it now has %d", len(c.Items), len(set.Items))
	}
	e.saveAudit(set)
	e.renewAuditVerdict(c, awaitsUploads)
	e.reviewProtection()
	e.voidQualityReports()
	if c.Clear {
		e.forgiveFailures()
	}
	return what, nil
}

// CheckAuditChange refuses a change that does not have the exchange's shape.
func (e *Exchange) CheckAuditChange(c *wire.AuditChange) *wire.Refusal {
	if c.Clear && len(c.Items)+len(c.Labels) == 0 {
		return nil
	}
	if !e.HasValidationSet() {
		refusal := wire.Refuse(wire.Malformed, "exchange %s has no validation set, and without calibration sound models would fail an audit", e.Name)
		refusal.Next = `give it one with "logitx exchange replace-validation"`
		return refusal
	}
	impossible := func(label byte) bool { return label > 1 && label != wire.NotLabelled }
	if c.Clear || len(c.Items) == 0 || len(c.Labels) != len(c.Items)*len(e.Classes) || slices.ContainsFunc(c.Labels, impossible) {
		return wire.Refuse(wire.Malformed, "audit labels are a 0, a 1 or %d for each class and item, and cannot come with clear", wire.NotLabelled)
	}
	all := uint64(e.Shards) * uint64(e.ItemsPerShard)
	for i, item := range c.Items {
		if item >= all || i > 0 && item <= c.Items[i-1] {
			return wire.Refuse(wire.Malformed, "the audit items are numbers below %d, in rising order", all)
		}
	}
	return nil
}

// with gives the set that a change leads to.
func (a *AuditSet) with(c *wire.AuditChange, classes int) *AuditSet {
	items := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Items, c.Items))))
	merged := &AuditSet{Items: items, Labels: bytes.Repeat([]byte{wire.NotLabelled}, classes*len(items))}
	for _, from := range []*AuditSet{a, {Items: c.Items, Labels: c.Labels}} {
		for i, item := range from.Items {
			at, _ := slices.BinarySearch(items, item)
			for class := range len(from.Labels) / len(from.Items) {
				if label := from.Of(class)[i]; label != wire.NotLabelled {
					merged.Of(class)[at] = label
				}
			}
		}
	}
	return merged
}

func (e *Exchange) checkAuditSet(set *AuditSet) *wire.Refusal {
	inShard := map[uint64]int{}
	for _, item := range set.Items {
		inShard[item/uint64(e.ItemsPerShard)]++
	}
	if len(set.Labels) > wire.MaxAuditLabels || len(inShard) > 0 && slices.Max(slices.Collect(maps.Values(inShard))) > wire.MaxAuditItemsPerShard {
		return wire.Refuse(wire.TooLarge, "an audit has at most %d items in a shard, and %d labels (items times classes)", wire.MaxAuditItemsPerShard, wire.MaxAuditLabels)
	}
	for class, name := range e.Classes {
		cases, items := countLabels(set.Of(class))
		expected, among := e.ValidationCases(class)
		if scoring.DifferInPrevalence(cases, items, expected, among) {
			refusal := wire.Refuse(wire.Malformed, "%d of %d audit items would be positive for %s, and %d of %d validation items are, so sound models would fail the audit",
				cases, items, name, expected, among)
			refusal.Next = "write 0 where a finding is absent, since a blank means not known; label the drawn items without picking among them; and draw the validation set as the reference set is drawn"
			return refusal
		}
	}
	return nil
}

// ValidationCases counts the validation items that are positive in a class, and all that are labelled in it.
func (e *Exchange) ValidationCases(class int) (cases, items int) {
	size := e.ValidationShape().Items
	return countLabels(e.Validation.Labels[class*size:][:size])
}

// An AuditScale is what the audit takes from the two sets for one class.
type AuditScale struct {
	Guess int8
	// Labelled counts the audit items that have a label, and Cases the positive ones.
	Labelled, Cases int
	// Fitted is false if the set has too few cases for a loss to claim anything.
	Fitted bool
	// Usable is false if the two sets disagree about the class's prevalence, as they can once the validation set has been replaced.
	Usable bool
	// Counted is Labelled without the items that a shard has beyond its share. BareShards counts the shards that have none.
	Counted, BareShards int
	// Protects says that it is usable, has a guess that fits the audit, and has enough items on all the shards.
	Protects bool
}

// AuditScales has one for each class.
func (e *Exchange) AuditScales() []AuditScale {
	set := e.TestedAudit()
	e.TestedValidation()
	runs, share := set.runs(e.ItemsPerShard), e.auditItemsCounted()
	scales := make([]AuditScale, len(e.Classes))
	for class := range scales {
		cases, items := e.ValidationCases(class)
		found, among := countLabels(set.Of(class))
		s := AuditScale{
			Labelled: among, Cases: found, BareShards: int(e.Shards), Fitted: min(cases, items-cases) >= scoring.FewestCases,
			Usable: !scoring.DifferInPrevalence(found, among, cases, items),
		}
		// Few validation labels cannot prove that the shares differ, but a liar gains from their guess all the same.
		hasDoubtfulGuess := s.Fitted && items < protectingItems && scoring.SharesAreApart(found, among, cases, items)
		// A guess from so few cases is easy to beat, and a liar would pay for its lies with that.
		// In a fitted class the models are calibrated to the validation set, so only its own guess is fair to them.
		if !s.Fitted {
			cases, items = cases+found, items+among
		}
		s.Guess = scoring.Guess(cases, items)
		for _, run := range runs {
			labelled := run.labelledIn(set.Of(class))
			s.Counted += min(labelled, share)
			s.BareShards -= min(labelled, 1)
		}
		s.Protects = s.Usable && !hasDoubtfulGuess && s.BareShards == 0 && s.Counted >= e.auditItemsNeeded()
		scales[class] = s
	}
	return scales
}

// An auditRun is the range of one shard's items in an audit set.
type auditRun struct {
	shard      uint32
	first, end int
}

// runs has one for each shard that has an item, in rising order.
func (a *AuditSet) runs(itemsPerShard uint32) (runs []auditRun) {
	for at, item := range a.Items {
		if shard := uint32(item / uint64(itemsPerShard)); len(runs) == 0 || runs[len(runs)-1].shard != shard {
			runs = append(runs, auditRun{shard: shard, first: at})
		}
		runs[len(runs)-1].end = at + 1
	}
	return runs
}

// labelledIn takes what AuditSet.Of gives.
func (r auditRun) labelledIn(labels []byte) (items int) {
	for _, label := range labels[min(r.first, len(labels)):min(r.end, len(labels))] {
		if label != wire.NotLabelled {
			items++
		}
	}
	return items
}

// unauditedShards lists the first shards that have no label in a class which has labels on other shards.
func (e *Exchange) unauditedShards(scales []AuditScale) (shards []uint32) {
	var partial [][]byte
	for class, scale := range scales {
		if scale.Labelled > 0 && scale.BareShards > 0 {
			partial = append(partial, e.audit.Of(class))
		}
	}
	runs := e.audit.runs(e.ItemsPerShard)
	for shard := uint32(0); len(partial) > 0 && shard < e.Shards && len(shards) < mostListedShards; shard++ {
		var run auditRun
		if len(runs) > 0 && runs[0].shard == shard {
			run, runs = runs[0], runs[1:]
		}
		if slices.ContainsFunc(partial, func(labels []byte) bool { return run.labelledIn(labels) == 0 }) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// LossesBehind gives the losses of the score that weighed a receipt, or nil if none is kept. The result must not be modified.
func (e *Exchange) LossesBehind(site uint32, l *wire.Listed) []uint32 {
	for _, score := range slices.Backward(e.TestedSite(site).Scores) {
		if score.Revision <= l.Revision && score.Calibration == l.Calibration {
			return score.Losses
		}
	}
	return nil
}

// DescribeAudit adds what the audit has and does in each class.
func (e *Exchange) DescribeAudit(q *wire.Quality) {
	q.AuditItemsNeeded = uint32(e.auditItemsNeeded())
	scales := e.AuditScales()
	q.UnauditedShards = e.unauditedShards(scales)
	for class, scale := range scales {
		c := &q.Classes[class]
		c.AuditItems, c.AuditPositives = uint32(scale.Labelled), uint32(scale.Cases)
		c.SurplusAuditItems = uint32(scale.Labelled - scale.Counted)
		if scale.Labelled > 0 {
			c.UnauditedShards = uint32(scale.BareShards)
		}
		c.AuditDoubt = e.auditDoubt(class)
		c.Protected = scale.Protects && c.AuditDoubt == ""
	}
	for _, site := range e.EverMuted() {
		for _, m := range site.Mutes {
			if site.Active() && m.HoldsIn(e.Generation) {
				q.Classes[m.Class].MutedSites++
			}
		}
	}
}
