package state

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/canonical"
	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var errRowsChanged = fmt.Errorf("%w: its rows do not add up to their checksum, so one has changed in memory on its way to the disk", ErrDamaged)

// withOwn extends the state's checksum to the rest of the head.
func (h *head) withOwn(c exchange.Checksum) exchange.Checksum {
	c.Rows += xxhash.Sum64(canonical.Append(canonical.Append(nil, &h.Position), h.Archived))
	if h.FiledAlikeFrom != nil {
		c.Rows += xxhash.Sum64(canonical.Append([]byte("alike"), *h.FiledAlikeFrom))
	}
	if h.Gaps != nil {
		c.Rows += xxhash.Sum64(canonical.Append([]byte("gaps"), h.Gaps))
	}
	return c
}

// emptyHead stands for the head of a store in which nothing has been saved. Rows that have lost their head do not add up to it.
func emptyHead() head {
	var h head
	h.Checksum = h.withOwn(exchange.Checksum{Rows: exchange.NewSummer(&exchange.Changes{}).Sum})
	return h
}

// expect compares the head's checksum with that of the rows.
func (h *head) expect(found exchange.Checksum) error {
	if h.Checksum != h.withOwn(found) {
		return errRowsChanged
	}
	return nil
}

// readChecked compares all rows but the archive's with their checksum. It returns what exchange.Load takes, less the windows.
func readChecked(db pebble.Reader, workers int) (head, *exchange.Changes, error) {
	h, c, err := readAndSum(db, workers)
	if err != nil {
		return h, nil, err
	}
	return h, c, h.expect(c.Checksum)
}

// sumRowsMadeByHand gives the head the checksum of the rows as they are.
func (d *database) sumRowsMadeByHand() error {
	h, c, err := readAndSum(d, 1)
	if err != nil {
		return err
	}
	h.Checksum = h.withOwn(c.Checksum)
	encoded, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return d.Set(keyOf(nil, h), encoded, pebble.NoSync)
}

// readAndSum is readChecked without the comparison. The checksum of its Changes is that of the rows as they are.
func readAndSum(db pebble.Reader, workers int) (head, *exchange.Changes, error) {
	h, c, err := readSmallRows(db)
	if err != nil {
		return h, nil, err
	}
	summer := exchange.NewSummer(c)
	if err := eachWindow(db, summer.AddWindow); err != nil {
		return h, nil, fmt.Errorf("a row of the saved state: %w", err)
	}
	slots, err := sumSlots(db, c.Configs, workers)
	if err != nil {
		return h, nil, fmt.Errorf("a slot of the saved state: %w", err)
	}
	c.Checksum.Rows = summer.Sum + slots
	return h, c, nil
}

// readSmallRows gives what exchange.Load takes, less the windows. Of the checksum it has only that of the audit log as it is.
func readSmallRows(db pebble.Reader) (head, *exchange.Changes, error) {
	h, err := readHead(db)
	if err != nil {
		return h, nil, err
	}
	c := &exchange.Changes{Meta: h.Meta}
	err = errors.Join(checkKinds(db), scanJSON(db, kindConfig, &c.Configs), scanJSON(db, kindProgress, &c.Progress),
		scanJSON(db, kindSite, &c.Sites), scanJSON(db, kindReader, &c.Readers), scanJSON(db, kindFreed, &c.Freed),
		scanJSON(db, kindValidation, &c.Validations), scanJSON(db, kindAudit, &c.Audits), scanJSON(db, kindCalibration, &c.Calibrations),
		scanJSON(db, kindTrend, &c.Trends), scanJSON(db, kindEndedToken, &c.EndedTokens), scanPredictions(db, &c.Predictions), scanPieces(db, &c.Pieces))
	_, auditEntries, auditErr := readAuditEntries(db)
	if err = errors.Join(err, auditErr); err != nil {
		return h, nil, fmt.Errorf("a row of the saved state: %w", err)
	}
	c.Checksum.AuditEntries = auditEntries
	return h, c, nil
}

func readAuditEntries(db pebble.Reader) (auditEntries []wire.AuditEntry, sum uint64, err error) {
	auditEntries = []wire.AuditEntry{}
	err = scanJSON(db, kindAuditEntry, &auditEntries)
	for i := range auditEntries {
		sum += exchange.AuditEntryHash(&auditEntries[i])
	}
	return auditEntries, sum, err
}

// condemnIfChanged is for an error from reading a database that has been loaded. This release has understood all that
// was in it then, and has written the rest, so a row that cannot be decoded has changed too.
func (s *Store) condemnIfChanged(d *database, err error) {
	switch {
	case errors.Is(err, errRowsChanged):
		s.condemn(d, err)
	case errors.Is(err, exchange.ErrRowChanged), errors.Is(err, ErrArchiveDiffers), errors.Is(err, errMalformed), errors.Is(err, strictjson.ErrNotUnderstood),
		pebble.IsCorruptionError(err) && d.reads.lastFailure() == nil: // Pebble's listener does not hear of a bad footer
		s.condemn(d, fmt.Errorf("%w: %w", ErrDamaged, err))
	}
}
