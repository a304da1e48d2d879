package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// A change is an operator's. The record shows only between which generations it took effect, if it was answered at all.
type change struct {
	earliest, latest uint64
	bound, halfLife  uint64
	// staleBelow is what the oldest accepted generation can have been when the change took effect.
	staleBelow between
}

type between struct{ least, most uint64 }

// A duration is one of the exchange's settings, which lay between these throughout the run.
type duration struct{ shortest, longest time.Duration }

func (c *run) durationOf(first wire.Duration, of func(*history.Change) wire.Duration) duration {
	d := duration{time.Duration(first), time.Duration(first)}
	for i := range c.Changes {
		set := time.Duration(cmp.Or(of(&c.Changes[i]), first))
		d = duration{min(d.shortest, set), max(d.longest, set)}
	}
	return d
}

// gatherChanges needs the run's clock.
func (c *run) gatherChanges(f *findings) {
	slices.SortFunc(c.Changes, func(a, b history.Change) int { return cmp.Compare(a.Sent, b.Sent) })
	now := change{bound: uint64(*c.Exchange.StalenessBound), halfLife: uint64(*c.Exchange.HalfLife)}
	for i := range c.Changes {
		asked := &c.Changes[i]
		if asked.Outcome.Final() {
			f.violate(ruleJustified, "a change of the exchange %v was refused as %v", when(asked.Call), asked.Outcome)
			continue
		}
		now.earliest, _ = c.clock.reached.before(&asked.Call)
		now.latest = math.MaxUint32
		if asked.Outcome == history.OK {
			now.latest = uint64(asked.Generation)
		}
		now.staleBelow = between{c.oldestAccepted(now.earliest).least, c.oldestAccepted(now.latest).most}
		if asked.StalenessBound != nil {
			now.bound = uint64(*asked.StalenessBound)
		}
		if asked.HalfLife != nil {
			now.halfLife = uint64(*asked.HalfLife)
		} else if now.halfLife != 0 {
			now.halfLife = max(now.halfLife, (now.bound+halfLivesInBound-1)/halfLivesInBound)
		}
		c.changes = append(c.changes, now)
	}
}

// halfLivesInBound is the most that the staleness bound may span.
const halfLivesInBound = 8

// oldestAccepted says what that can have been at any moment of a generation.
func (c *run) oldestAccepted(generation uint64) between {
	behind := func(bound uint64) uint64 { return max(generation, bound+1) - bound }
	first := behind(uint64(*c.Exchange.StalenessBound))
	oldest := between{first, first}
	for _, ch := range c.changes {
		own := behind(ch.bound)
		switch {
		case generation > ch.latest:
			oldest = between{max(own, ch.staleBelow.least), max(own, ch.staleBelow.most)}
		case generation >= ch.earliest:
			oldest = between{min(oldest.least, max(own, ch.staleBelow.least)), max(own, oldest.most)}
		}
	}
	return oldest
}

// pastBound says whether a model is certainly too old for the exchange at generation now.
func (c *run) pastBound(model uint32, now uint64) bool {
	return uint64(model) < c.oldestAccepted(now).least
}

// mayBePastBound differs from pastBound only in the generations around a change of the bound.
func (c *run) mayBePastBound(model uint32, now uint64) bool {
	return uint64(model) < c.oldestAccepted(now).most
}

// halfLifeIn gives that of a generation's versions, unless the record cannot show it.
func (c *run) halfLifeIn(generation uint64) (halfLife uint64, known bool) {
	halfLife, known = uint64(*c.Exchange.HalfLife), true
	for _, ch := range c.changes {
		if generation > ch.latest {
			halfLife, known = ch.halfLife, true
		} else if generation > ch.earliest && ch.halfLife != halfLife {
			known = false
		}
	}
	return halfLife, known
}

// contentOf derives an upload's content into buf, with an abstention from each class that its site's models lack.
func (c *run) contentOf(buf []byte, u history.Upload) wire.Content {
	content, own := c.Content(buf, u), c.ShapeOf(u.Site).Classes
	if lacking := c.shape.Classes - own; lacking > 0 {
		values := content.Values(own)
		return slices.Concat([]byte(content[:len(content)-len(values)]), make([]byte, lacking), values, make([]byte, lacking*c.shape.Items))
	}
	return content
}

// withClasses gives a score its abstentions from the classes that its model lacks.
func (f fitted) withClasses(classes int) fitted {
	own := len(f.losses)
	widen := func(calibration []byte) []byte {
		wide := identityMap(classes)
		copy(wide, calibration[:own])
		copy(wide[classes:], calibration[own:])
		return wide
	}
	f.calibration, f.atLevel0, f.doubted = widen(f.calibration), widen(f.atLevel0), widen(f.doubted)
	for range classes - own {
		f.losses, f.blind = append(f.losses, guessLoss), append(f.blind, false)
	}
	return f
}
