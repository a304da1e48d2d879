package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Doubtful is a model that may be older than some with lower revisions: those above Knew, up to its Rival.
// It does not even replace their uploads of its own generation.
type Doubtful struct {
	Revision, Knew uint64
	// Rival is the last model of another disk.
	Rival Numbering
}

// Numbering has a revision, and a Unix time by which its model and all of lower revisions had been made.
type Numbering struct {
	Revision uint64
	AtMs     int64
	// SiteMs is the same time by the site's own clock. It is 0 below level 3.
	SiteMs int64 `json:",omitempty"`
}

// cameBefore wants two witnesses, since either clock may be wrong: the site's own times, and those that the nodes have
// corrected. Where they differ, the model is in doubt. That costs a refusal with a remedy, and never replaces later work.
func (n Numbering) cameBefore(made wire.Made) bool {
	siteAgrees := made.SiteMs == 0 || made.SiteMs > n.SiteMs
	return made.Knew >= n.Revision || made.AtMs > n.AtMs && siteAgrees
}

// followedBy takes in one more model. Each earlier time is cut down to its clock's present, which forgets one that was ahead.
func (n Numbering) followedBy(revision uint64, asked wire.Models, model int) Numbering {
	next := Numbering{Revision: revision, AtMs: max(min(n.AtMs, asked.AskedAtMs), latestMs(asked, model))}
	if len(asked.Made) > 0 {
		next.SiteMs = max(min(n.SiteMs, asked.SiteClockMs), asked.Made[model].SiteMs)
	}
	return next
}

func latestMs(asked wire.Models, model int) int64 {
	if len(asked.Made) == 0 {
		return asked.AskedAtMs
	}
	return cmp.Or(asked.Made[model].LatestMs, asked.AskedAtMs)
}

// countOf is the same for a model's revision, and for those under which it sends a lost upload again.
func countOf(revision uint64) uint64 { return revision / wire.RevisionTags }

// numberingOf is empty if the site chose its highest revision by itself, or was given it below level 2.
func (ms *Models) numberingOf(highest uint64) Numbering {
	if countOf(highest) > countOf(ms.Last.Revision) {
		return Numbering{}
	}
	return ms.Last
}

func (ms *Models) doubtful(revision uint64) (_ Doubtful, found bool) {
	i, found := slices.BinarySearchFunc(ms.Doubtful, countOf(revision), func(d Doubtful, count uint64) int {
		return cmp.Compare(countOf(d.Revision), count)
	})
	if !found {
		return Doubtful{}, false
	}
	return ms.Doubtful[i], true
}

// mayBeOlder says whether the model of a revision may have been made before that of a lower one.
func (ms *Models) mayBeOlder(revision, lower uint64) bool {
	if !ms.hasBranched(revision) { // first, since only then has the upload had these lists' checksum tested
		return false
	}
	d, found := ms.doubtful(revision)
	return found && countOf(d.Knew) < countOf(lower) && countOf(lower) <= countOf(d.Rival.Revision)
}
