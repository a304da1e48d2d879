package exchange

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/consensus/schedule"
	"github.com/lanternway/logitx/internal/wire"
)

// changesConfig is true of the changes that need level 1 or more.
func changesConfig(c *wire.ExchangeChange) bool {
	return c.StalenessBound != nil || c.HalfLife != nil || c.GenerationPeriod != 0 || c.ReceiptRetention != 0 || c.PayloadRetention != 0 ||
		c.Shards != 0 || len(c.AddClasses) > 0 || c.Manifest != nil || c.ParticipationPercent != nil || c.SensitivityPercent != nil
}

// settingsAfter gives the settings that a change leads to, which may be invalid.
func (e *Exchange) settingsAfter(c *wire.ExchangeChange) wire.Settings {
	s := e.Settings
	s.StalenessBound = cmp.Or(c.StalenessBound, s.StalenessBound)
	if least := leastHalfLife(*s.StalenessBound); *s.HalfLife != 0 && *s.HalfLife < least {
		s.HalfLife = &least
	}
	s.HalfLife = cmp.Or(c.HalfLife, s.HalfLife)
	s.ParticipationPercent = cmp.Or(c.ParticipationPercent, s.ParticipationPercent)
	s.SensitivityPercent = *cmp.Or(c.SensitivityPercent, &s.SensitivityPercent)
	s.GenerationPeriod = cmp.Or(c.GenerationPeriod, s.GenerationPeriod)
	s.ReceiptRetention = cmp.Or(c.ReceiptRetention, s.ReceiptRetention)
	s.PayloadRetention = cmp.Or(c.PayloadRetention, s.PayloadRetention)
	s.Shards = cmp.Or(c.Shards, s.Shards)
	isKnown := func(class string) bool { return slices.Contains(e.Classes, class) }
	s.Classes = slices.Concat(e.Classes, slices.DeleteFunc(slices.Clone(c.AddClasses), isKnown))
	if s.SiteQuotaBytes == defaultQuotaBytes(e.Settings) {
		s.SiteQuotaBytes = defaultQuotaBytes(s)
	}
	return s
}

func (e *Exchange) checkConfigChange(c *wire.ExchangeChange) *wire.Refusal {
	if !changesConfig(c) {
		return nil
	}
	next := e.settingsAfter(c)
	if refusal := cmp.Or(e.state.CheckLevel(&AdminOp{Change: c}), checkConfig(next)); refusal != nil {
		return refusal
	}
	pinned := cmp.Or(e.ExtendedManifest, e.Manifest)
	isPinned := pinned != wire.Digest{}
	switch {
	case next.Shards < e.Shards:
		return wire.Refuse(wire.Malformed, "exchange %s has %d shards, and shards can only be appended", e.Name, e.Shards)
	case c.Manifest == nil && isPinned && next.Shards > e.Shards:
		refusal := wire.Refuse(wire.Malformed, "exchange %s is pinned to a manifest, which must list the items of the new shards", e.Name)
		refusal.Next = `list them with "logitx manifest append"; "logitx manifest pin" then appends the shards`
		return refusal
	case c.Manifest == nil, c.Manifest.Digest == pinned && next.Shards == e.Shards:
		return nil
	case !isPinned || c.Manifest.Extends != pinned || c.Manifest.Digest == wire.Digest{} || next.Shards == e.Shards:
		return wire.Refuse(wire.Malformed, "a manifest must come with more shards, and extend the one that exchange %s is pinned to", e.Name)
	}
	return nil
}

// changeConfig carries out a change that has been checked, and returns words for the audit log. e must not be used again.
func (e *Exchange) changeConfig(c *wire.ExchangeChange) (done []string) {
	next := e.Config
	next.Settings = e.settingsAfter(c)
	if *next.StalenessBound != *e.StalenessBound {
		next.StaleBelow = e.oldestAccepted()
		e.noteRepeatedBound(next.StalenessBound)
	}
	if n := len(e.HalfLives); *next.HalfLife != *e.HalfLife && (n == 0 || e.HalfLives[n-1].Through < e.Generation) {
		next.HalfLives = append(slices.Clip(e.HalfLives), wire.EarlierHalfLife{Through: e.Generation, HalfLife: *e.HalfLife})
	}
	if len(next.Classes) > len(e.Classes) {
		next.ClassCounts = append(slices.Clip(e.ClassCounts), uint32(len(e.Classes)))
		// The undone classes may have come in other steps, and the sites' uploads have those widths.
		for count := len(e.Classes) + 1; e.IsUnconfirmed() && count < len(next.Classes); count++ {
			next.ClassCounts = append(next.ClassCounts, uint32(count))
		}
	}
	next.Appended += uint32(len(next.Classes)-len(e.Classes)) + next.Shards - e.Shards
	done = e.adopt(next)
	if next.Shards > e.Shards && c.Manifest == nil && e.state.Level >= wire.Level2 {
		e = e.state.Exchanges[e.ID]
		e.LengthenedIn = e.state.Incarnation
		e.saveProgress()
	} else if next.Shards > e.Shards && c.Manifest != nil {
		replaced := wire.EarlierManifest{Digest: c.Manifest.Extends, Shards: e.Shards}
		e = e.state.Exchanges[e.ID]
		if e.state.Level >= wire.Level2 {
			e.EarlierManifests = new(append(slices.Clip(e.earlierManifests()), replaced))
		}
		e.ExtendedManifest = c.Manifest.Digest
		e.saveProgress()
		done = append(done, fmt.Sprintf("extended the manifest to %s", c.Manifest.Digest))
	}
	return done
}

// adopt gives the exchange a later config, and returns words for the audit log.
//
// A copy takes the exchange's place in the state, and e must not be used again. So a Config never changes for those who
// read it outside the state's lock, and whatever a node has cached or begun for the old object is not taken for the new one's.
func (e *Exchange) adopt(c Config) (done []string) {
	next := new(*e)
	next.Config = c
	if e.state.Level >= wire.Level2 {
		next.StaleBelow = max(c.StaleBelow, e.StaleBelow)
	}
	if next.Config.hash() == e.Config.hash() {
		return nil
	}
	note := func(changed bool, format string, args ...any) bool {
		if changed {
			done = append(done, fmt.Sprintf(format, args...))
		}
		return changed
	}
	note(*c.StalenessBound != *e.StalenessBound, "set the staleness bound to %d", *c.StalenessBound)
	if n := len(c.HalfLives); n > 0 {
		note(*c.HalfLife != *e.HalfLife, "set the half-life to %d from generation %d on", *c.HalfLife, c.HalfLives[n-1].Through+1)
	}
	note(*c.ParticipationPercent != *e.ParticipationPercent, "set the participation to %d%%", *c.ParticipationPercent)
	note(c.SensitivityPercent != e.SensitivityPercent, "set the sensitivity to %d%%", c.SensitivityPercent)
	changesPeriod := note(c.GenerationPeriod != e.GenerationPeriod, "set the generation's period to %v", time.Duration(c.GenerationPeriod))
	if note(c.ReceiptRetention != e.ReceiptRetention, "set the horizon to %v", time.Duration(c.ReceiptRetention)) {
		next.Buckets = e.bucketsWith(c.ReceiptRetention)
	}
	if note(c.PayloadRetention != e.PayloadRetention, "set the window to %v", time.Duration(c.PayloadRetention)) {
		next.FirstPayloadRetention = e.firstPayloadRetention()
		next.ClosedBeforeMs = e.closedBeforeMs()
	}
	newClasses := c.Classes[len(e.Classes):]
	widens := note(len(newClasses) > 0, "appended the classes %s", strings.Join(newClasses, ", "))
	lengthens := note(c.Shards > e.Shards, "appended shards %d to %d", e.Shards, c.Shards-1)
	next.succeed(e)

	if changesPeriod && e.Resumed.Generation != 0 && e.state.Level >= wire.Level2 {
		next.Resumed.EarlierPeriod = e.shortestPeriod()
		next.saveProgress()
	}
	if widens {
		next.widen(len(e.Classes))
	}
	if lengthens {
		next.lengthen(e.Shards)
	}
	next.followConfig(e)
	return done
}

// followConfig brings what depends on the config up to date, in an exchange that has succeeded old.
func (e *Exchange) followConfig(old *Exchange) {
	e.reviewProtection()
	e.voidQualityReports()
	e.setReferenceLoss()
	if e.oldestAccepted() > old.oldestAccepted() {
		e.expireAtTick()
	}
}

// succeed puts an exchange in the place of the one that it was made from.
func (e *Exchange) succeed(old *Exchange) {
	s := e.state
	s.Exchanges[e.ID] = e
	e.checksums.config = configLayout.Of(0, &e.Config)
	s.rowsSum.add(e.Config.hash() - old.Config.hash())
	s.changes.Configs = append(s.changes.Configs, e.Config)
}

// lengthen follows the appending of shards. The sites keep their plans, since they have fetched those shards' items.
func (e *Exchange) lengthen(before uint32) {
	e.shards = slices.Concat(e.shards, make([]shard, e.Shards-before))
	e.raiseToFirstVersion(e.shards[before:])
	for id, site := range e.Sites {
		if len(site.Plan) > 0 {
			e.changeSite(uint32(id), func(s *Site) {
				s.Plan = schedule.DecodePlan(before, s.Plan).Lengthened(e.Shards).Encode()
				s.Plans++ // a plan that is on its way is for the old number of shards
			})
		}
	}
}

// HalfLifeOf gives the half-life with which a version's labels are made.
func (c *Config) HalfLifeOf(v *Version) uint32 { return c.HalfLifeIn(v.Generation, *c.HalfLife) }

// ShapeWith is the shape of a version, or of an upload, that has the first so many classes.
func (c *Config) ShapeWith(classes int) wire.Shape {
	return wire.Shape{Classes: classes, Items: int(c.ItemsPerShard)}
}

// NewestIsLike says whether a shard's newest version is blended in the same way as an earlier one.
func (e *Exchange) NewestIsLike(shard, generation uint32, rule wire.Rule, classes int) bool {
	return rule == e.NewestRule(shard) && classes == e.NewestClasses(shard) &&
		e.HalfLifeIn(generation, *e.HalfLife) == e.HalfLifeIn(e.shards[shard].generation, *e.HalfLife)
}
