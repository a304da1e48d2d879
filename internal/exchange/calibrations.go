package exchange

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/wire"
)

// A calibration is kept once, and scores and receipts name it by its id. It passes through three stages:
//
//  1. It is in use while a score or a slot names it. A slot counts even if its receipt has ended, because earlier
//     lists are rebuilt from slots as well as from the archive.
//  2. When the last of those goes, only archived rows can name it, and none is from a later bucket than the current one.
//     Nothing can begin to name it again, because a new score shares only the calibration of a score that is kept.
//  3. It is dropped in the step that forgets that bucket.
const (
	// calibrationOverheadBytes is about what a calibration takes in memory besides its scales and offsets.
	calibrationOverheadBytes = 128
	// A site's calibrations may take an eighth as much as its quota. With the default settings an honest site needs
	// about 200 kB, and the smallest default quota gives it 3 MB.
	calibrationSharesPerQuota = 8
)

// CalibrationRow is what is saved of a calibration.
type CalibrationRow struct {
	Exchange uint32
	// Site is the one whose model it was fitted to, and whose quota it counts against.
	Site        uint32
	Calibration *wire.Calibration
	// DropInBucket is 0 while the calibration is in use. Otherwise it is dropped once the archive begins with this bucket.
	DropInBucket uint32 `json:"DropInEra,omitempty" hash:"DropInEra"`
}

// DroppedCalibration says that a calibration's row is to be deleted.
type DroppedCalibration struct {
	Exchange uint32
	ID       wire.CalibrationID
}

type keptCalibration struct {
	// id repeats that of the row, so that a search follows no pointers.
	id wire.CalibrationID
	// uses counts the scores and slots that name it. It follows from those, so it is not saved.
	uses           uint32
	row            CalibrationRow
	storedChecksum checksum.Sum
}

func (k *keptCalibration) checksum() checksum.Sum {
	c := k.row.Calibration
	return checksum.Of(checksum.Of(0, c.Scale), c.Offset).With(
		uint64(k.id), uint64(c.ID), uint64(k.uses), uint64(k.row.Exchange), uint64(k.row.Site), uint64(k.row.DropInBucket))
}

func (e *Exchange) testCalibration(k *keptCalibration) {
	e.state.expect(k.storedChecksum, k.checksum())
}

// likelyCalibration may be nil, or another. A read looks up the calibration of every receipt in its list, under the state's lock.
// Ids are given out one after another and recent ones have seldom been dropped, so counting back from the newest nearly always finds the place.
func (e *Exchange) likelyCalibration(id wire.CalibrationID) *keptCalibration {
	if kept := len(e.calibrations); kept > 0 {
		if newer := uint64(e.calibrations[kept-1].id - id); newer < uint64(kept) {
			return &e.calibrations[kept-1-int(newer)]
		}
	}
	return nil
}

// findCalibration is nil for the identity, and for an id that is not kept.
func (e *Exchange) findCalibration(id wire.CalibrationID) *keptCalibration {
	if id == wire.Identity {
		return nil
	}
	if likely := e.likelyCalibration(id); likely != nil && likely.id == id {
		return likely
	}
	i, found := slices.BinarySearchFunc(e.calibrations, id, func(k keptCalibration, id wire.CalibrationID) int { return cmp.Compare(k.id, id) })
	if !found {
		for near := max(i-1, 0); near <= i && near < len(e.calibrations); near++ { // as in findSlot
			e.testCalibration(&e.calibrations[near])
		}
		return nil
	}
	return &e.calibrations[i]
}

// Calibration is nil for the identity, and for an id that is not kept. The result may be used outside the state's lock.
func (e *Exchange) Calibration(id wire.CalibrationID) *wire.Calibration {
	if kept := e.findCalibration(id); kept != nil {
		e.testCalibration(kept)
		return kept.row.Calibration
	}
	return nil
}

// KeptCalibrations counts the calibrations in the exchange's state.
func (e *Exchange) KeptCalibrations() int { return len(e.calibrations) }

// hasRoomForCalibration says whether a site's share of its quota can take one more.
func (e *Exchange) hasRoomForCalibration(site uint32) bool {
	eachBytes := uint64(calibrationOverheadBytes + 2*len(e.Classes))
	return (e.Sites[site].Calibrations+1)*eachBytes <= e.QuotaBytes(site)/calibrationSharesPerQuota
}

// internCalibration gives the id for a site's newly fitted map. The caller must then call useCalibration.
func (e *Exchange) internCalibration(site uint32, scale []uint8, offset []int8) wire.CalibrationID {
	fitted := &wire.Calibration{Scale: scale, Offset: offset}
	if fitted.ChangesNothing() {
		return wire.Identity
	}
	for _, score := range e.Sites[site].Scores {
		if score.Calibration != wire.Identity && e.Calibration(score.Calibration).SameMap(fitted) {
			return score.Calibration
		}
	}
	// Ids jump with the incarnation as version numbers do, so an id that a restore has undone is not given again.
	e.LastCalibration = max(e.LastCalibration, wire.CalibrationID(e.state.versionFloor())) + 1
	e.saveProgress()
	fitted.ID = e.LastCalibration
	row := CalibrationRow{Exchange: e.ID, Site: site, Calibration: fitted}
	e.addCalibration(row)
	e.state.changes.Calibrations = append(e.state.changes.Calibrations, row)
	return fitted.ID
}

// addCalibration expects an id above all that are kept.
func (e *Exchange) addCalibration(row CalibrationRow) {
	kept := keptCalibration{id: row.Calibration.ID, row: row}
	kept.storedChecksum = kept.checksum()
	e.calibrations = append(e.calibrations, kept)
	e.state.rowsSum.add(row.hash())
	e.count(row.Site, func(s *Site) { s.Calibrations++ })
}

func (e *Exchange) mustFindCalibration(id wire.CalibrationID) *keptCalibration {
	kept := e.findCalibration(id)
	if kept == nil {
		panic(fmt.Sprintf("exchange %s names calibration %d, and does not have it", e.Name, id))
	}
	e.testCalibration(kept)
	return kept
}

// useCalibration notes that one more score or slot names a calibration.
func (e *Exchange) useCalibration(id wire.CalibrationID) { e.addCalibrationUses(id, 1) }

func (e *Exchange) addCalibrationUses(id wire.CalibrationID, uses uint32) {
	if id != wire.Identity {
		kept := e.mustFindCalibration(id)
		kept.uses += uses
		kept.storedChecksum = kept.checksum()
	}
}

// releaseCalibration undoes useCalibration.
func (e *Exchange) releaseCalibration(id wire.CalibrationID) {
	if id == wire.Identity {
		return
	}
	kept := e.mustFindCalibration(id)
	kept.uses--
	if kept.uses == 0 {
		before := kept.row.hash()
		kept.row.DropInBucket = e.bucket() + 1
		e.state.rowsSum.add(kept.row.hash() - before)
		e.state.changes.Calibrations = append(e.state.changes.Calibrations, kept.row)
	}
	kept.storedChecksum = kept.checksum()
}

// dropCalibrations drops those that only forgotten rows of the archive named.
func (e *Exchange) dropCalibrations() {
	isForgotten := func(kept *keptCalibration) bool {
		return kept.row.DropInBucket != 0 && kept.row.DropInBucket <= e.FirstBucket
	}
	const atOnce = 1024
	sums := make([]uint64, (len(e.calibrations)+atOnce-1)/atOnce)
	parallel.For(workersFor(len(e.calibrations)), len(sums), func(_, k int) {
		for i := k * atOnce; i < min((k+1)*atOnce, len(e.calibrations)); i++ {
			if kept := &e.calibrations[i]; isForgotten(kept) {
				e.testCalibration(kept)
				sums[k] += kept.row.hash()
			}
		}
	})
	for _, sum := range sums {
		e.state.rowsSum.add(-sum)
	}
	changes := e.state.changes
	e.calibrations = slices.DeleteFunc(e.calibrations, func(kept keptCalibration) bool {
		if !isForgotten(&kept) {
			return false
		}
		e.count(kept.row.Site, func(s *Site) { s.Calibrations-- })
		changes.DroppedCalibrations = append(changes.DroppedCalibrations, DroppedCalibration{Exchange: e.ID, ID: kept.id})
		return true
	})
}

// FindCalibrations fills in v.Calibrations. It refuses only a version whose list has been forgotten since it was read.
func (e *Exchange) FindCalibrations(v *Version) *wire.Refusal {
	v.Calibrations = slices.Grow(v.Calibrations[:0], len(v.List))
	for i := range v.List {
		if i%WarmTogether == 0 {
			e.warmCalibrations(v.List[i:min(i+WarmTogether, len(v.List))])
		}
		id := v.List[i].Calibration
		calibration := e.Calibration(id)
		if calibration == nil && id != wire.Identity {
			return refuseForgotten("this version")
		}
		v.Calibrations = append(v.Calibrations, calibration)
	}
	return nil
}
