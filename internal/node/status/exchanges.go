package status

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// QuotaNotes names the sites that are near their quotas. That is no fault of the cluster, so it stays healthy.
func QuotaNotes(s *exchange.State, totals exchange.AllTotals) (notes []string) {
	for _, e := range s.Existing() {
		names := totals[e.ID].NearQuota
		if len(names) == 0 {
			continue
		}
		notes = append(notes, fmt.Sprintf("In exchange %s, these sites are at or near their quota: %s. See `logitx site list`.", e.Name, exchange.FirstFew(names)))
	}
	return notes
}

// QualityNotes are the lines of status about exchanges whose quality needs attention.
func QualityNotes(s *exchange.State, totals exchange.AllTotals) (notes []string) {
	for _, e := range s.Existing() {
		if names := totals[e.ID].Warned; len(names) > 0 {
			notes = append(notes, fmt.Sprintf("In exchange %s, the predictions of these sites need attention: %s. See `logitx exchange quality %s`.", e.Name, exchange.FirstFew(names), e.Name))
		}
		if len(wording.Figures(e, totals[e.ID]).Warnings) > 0 {
			notes = append(notes, fmt.Sprintf("In exchange %s, the consensus needs attention. See `logitx exchange quality %s`.", e.Name, e.Name))
		}
	}
	return notes
}

// ShortageNotes has a sentence for each exchange whose labels are not all protected by a vote.
func ShortageNotes(exchanges []wire.Exchange, shortages map[string]wire.Shortage) (notes []string) {
	for _, e := range exchanges {
		shortage := shortages[e.Name]
		shortOf := "fewer than three voices, so a site that is wrong cannot be outvoted there"
		switch {
		case shortage.FewVoices > 0 || shortage.ClassesWithFewVoices() > 0:
		case shortage.FewHospitals > 0 || shortage.ClassesWithFewHospitals() > 0:
			shortOf = "too few hospitals, which gives a single site more sway"
		default:
			continue
		}
		notes = append(notes, fmt.Sprintf("In exchange %s, some shards or classes have %s. See `logitx exchange quality %s`.", e.Name, shortOf, e.Name))
	}
	return notes
}

// lossNotedFor is how long status speaks of a loss.
const lossNotedFor = 24 * time.Hour

// LossNote is a line for the summary if an upload has lately been lost. It is not one of the troubles that
// make a cluster unhealthy, because the shards have gone on and waiting mends nothing.
func LossNote(s *exchange.State) (lines []string) {
	if s.LostReceipts == 0 || s.ClockMs-s.LastLostMs > uint64(lossNotedFor.Milliseconds()) {
		return nil
	}
	last := s.LastLost
	lines = append(lines, fmt.Sprintf(`Uploads lost because no node had their content: %d. The last was receipt %s, of site %s on shard %d. `+
		`The count includes those that their sites have sent again, and "logitx exchange lost %s" lists the others.`, s.LostReceipts, last, last.Site, last.Shard, last.Exchange))
	return lines
}

// RestoreNotes are lines for the summary, about each exchange whose sites wait for the operator after a restore.
func RestoreNotes(s *exchange.State) (lines []string) {
	if s.IsClosed() { // which comes first, and may end these waits
		return nil
	}
	for _, e := range s.Existing() {
		if highest := e.MayReturnTo(); highest != 0 {
			lines = append(lines, fmt.Sprintf(`A restore or an override has put exchange %s back to generation %d, and it may have reached %d. Uploads that would be stale by then wait, `+
				`for at most 11 minutes from the first site's call. If you know that it got no further, run "logitx exchange set %[1]s --settle-generation".`,
				e.Name, e.Generation, highest))
		}
		if e.UnconfirmedAppends() != nil {
			lines = append(lines, fmt.Sprintf(`Classes or shards have been appended to exchange %s since a restore or an override, so uploads that may be for undone ones wait until they are stale. `+
				`If nothing has taken the place of other classes or items, run "logitx exchange set %[1]s --confirm-repeated".`, e.Name))
		}
		if sites, highest := e.AwaitingBacking(); sites > 0 {
			lines = append(lines, fmt.Sprintf(`A restore or an override has put exchange %s back to generation %d, and it refuses %d of its sites, which had seen up to %d. `+
				`If you had shortened its period since the backup, repeat that with "logitx exchange set %[1]s --generation". You may lengthen it again at once.`,
				e.Name, e.Generation, sites, highest))
		}
	}
	return lines
}
