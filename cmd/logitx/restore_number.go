package main

import (
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// clockTolerance is how far the nodes' clocks and this machine's may differ without a warning.
const clockTolerance = time.Minute

// A declaration numbers the incarnation that goes on from a backup.
type declaration struct {
	config.Restore
	// toNote is for the authority's file. A later restore or override is numbered above it.
	toNote uint32
	// warning is empty if the clock fits.
	warning string
}

// highestIncarnation takes every record that a restore is given. The list may be nil, and the authority's file empty.
func highestIncarnation(s backup.Summary, list *wire.Revocations, authorityFile string) (highest uint32, err error) {
	if authorityFile != "" {
		if highest, err = config.LastIncarnation(authorityFile); err != nil {
			return 0, err
		}
	}
	highest = max(highest, s.Incarnation)
	if list != nil {
		highest = max(highest, list.Incarnation)
	}
	if !wire.HasRoomAfter(highest) {
		return 0, fmt.Errorf("no history can follow history %d\nNext: see whether the list, or last_history in the authority's file, is damaged", highest)
	}
	return highest, nil
}

// declare never refuses a clock, since nothing says whether this one is wrong or an earlier one was.
func declare(s backup.Summary, highest uint32, now time.Time) declaration {
	const next = "\nNext: if it is this clock, set it and the nodes' clocks. The restore goes on either way"
	incarnation, clockFits := wire.IncarnationAfter(highest, now)
	d := declaration{Restore: config.Restore{Backup: s.Checksum, Incarnation: incarnation, Time: now}, toNote: incarnation}
	switch {
	case !clockFits:
		d.toNote += wire.IncarnationSpread // the nodes' clocks may not fit either, and they then take another step at their first start
		d.warning = fmt.Sprintf("logitx: this machine's clock says %s, which does not fit history %d, so one of the clocks is wrong", now.Format(time.RFC3339), highest) + next
	case now.Add(clockTolerance).Before(s.Time):
		d.warning = fmt.Sprintf("logitx: this machine's clock says %s, and the backup is dated %s, so one of the clocks is wrong", now.Format(time.RFC3339), s.Time.Format(time.RFC3339)) + next
	}
	return d
}
