package exchange

import (
	"github.com/lanternway/logitx/internal/wire"
)

// A site's revisions only rise, and end at wire.MaxRevision. If one request could name the last of them, no model
// of that site could ever follow it. So a site may use any revision in the lower half of the range, which holds
// every timestamp down to microseconds, but can climb through the upper half only by steps. That takes 2^24 requests.
const (
	freeRevisions = 1 << 52
	// revisionStep has room for wire.MaxModels models that are each raised by two counts.
	revisionStep = 1 << 28
)

// highestRevision is the highest that the site has uploaded, had scored or been given.
func (e *Exchange) highestRevision(site uint32) uint64 {
	return max(e.DescribeSite(site).HighestRevision, e.Sites[site].Models.highest())
}

// checkLeap refuses a revision that would use up too many of the site's remaining ones.
func (e *Exchange) checkLeap(site uint32, revision uint64) *wire.Refusal {
	if revision <= freeRevisions {
		return nil
	}
	limit := max(e.highestRevision(site), freeRevisions) + revisionStep
	if revision <= limit {
		return nil
	}
	return wire.Refuse(wire.Leap, "revision %d would leave the site too few later ones; it may use any up to %d", revision, limit).
		With("revision", revision).With("limit", limit)
}
