package exchange

import (
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/wire"
)

// A deleted exchange leaves a tombstone with its ID. That has no shards, and of its sites and readers only their access, so
// that one which returns after months is told what has happened. It also has the highest numbers that were given out.
// From level 2 it keeps what a list of revocations carries, for an operator who brings the exchange back from a backup.

// Existing lists the exchanges that have not been deleted.
func (s *State) Existing() []*Exchange {
	return slices.DeleteFunc(slices.Clone(s.Exchanges), func(e *Exchange) bool {
		e.testSettings()
		return e.Deleted
	})
}

func (e *Exchange) refuseDeleted() *wire.Refusal {
	refusal := wire.Refuse(wire.UnknownExchange, "the operator has deleted the exchange %s that these credentials are for", e.Name)
	refusal.Next = "stop taking part, or ask the operator for the credentials of another exchange"
	return refusal
}

// deletedExchange begins the audit log's entry for a deletion.
const deletedExchange = "deleted exchange "

// delete returns words for the audit log. e must not be used again.
func (e *Exchange) delete() string {
	s, c := e.state, e.state.changes
	keepsRecords, record := s.Level >= wire.Level2, e.record()
	config := Config{ID: e.ID, Settings: e.Settings, Deleted: true, VersionFloor: e.dropSlots()}
	if keepsRecords {
		config.DeletedShards = e.Shards
		config = record.Config.withLocal(config)
	}
	tomb := s.newExchange(config)
	if keepsRecords {
		tomb.Progress = record.Progress
	}
	tomb.succeed(e)
	s.exchangeIDs.delete(e.Name)
	c.Deleted = append(c.Deleted, e.ID)
	c.deleted = append(c.deleted, e)

	e.releaseEarly(func(Payload) bool { return true }, s.ClockMs+erasedPayloadsLastMs, 0)
	tomb.FirstBucket = math.MaxUint32
	s.Hashes.forgot(e.ID, tomb.FirstBucket)
	c.Forgotten = append(c.Forgotten, Forgotten{e.ID, tomb.FirstBucket})
	for i := range e.calibrations {
		kept := &e.calibrations[i]
		e.testCalibration(kept)
		s.rowsSum.add(-kept.row.hash())
		c.DroppedCalibrations = append(c.DroppedCalibrations, DroppedCalibration{Exchange: e.ID, ID: kept.id})
	}
	for id := range uint32(len(e.Sites)) {
		site := e.TestedSite(id)
		e.setPredictions(id, nil)
		kept := Profile{Account: site.Account, Kind: site.Kind, Region: site.Region, Withdrawn: site.Withdrawn, ReleasedBeforeS: site.ReleasedBeforeS}
		if keepsRecords {
			kept = site.record().keptIn(kept)
		}
		tomb.addSite(kept)
		tomb.Sites[id].profileHash = site.profileHash
		tomb.saveSite(id)
	}
	for id := range uint32(len(e.Readers)) {
		tomb.addReader(*e.TestedReader(id))
	}
	tomb.hashes = e.hashes
	tomb.LastCalibration, tomb.Key = e.LastCalibration, e.Key
	tomb.saveProgress()
	tomb.saveValidation(new(ValidationSet))
	tomb.saveAudit(new(AuditSet))
	tomb.setTrend(Trend{})
	return fmt.Sprintf(deletedExchange+"%s, which had %d sites", e.Name, len(e.Sites))
}

// noteMutedUploads has the tombstone name the uploads that abstain, which a list otherwise finds in the slots.
func (e *Exchange) noteMutedUploads() {
	e.testSites()
	listed := make([][]Mute, len(e.Sites))
	parallel.For(workersFor(e.state.Slots()), len(e.Sites), func(_, id int) { listed[id] = e.listedMutes(uint32(id)) })
	for id, mutes := range listed {
		if len(mutes) > 0 {
			e.changeSite(uint32(id), func(s *Site) { s.Mutes = mutes })
		}
	}
}

// dropSlots takes the shards out of the state's sums, and ends the use of the live payloads. It leaves the slots themselves
// as they are, for a save that is under way. It returns the highest version that the exchange's name has had.
func (e *Exchange) dropSlots() (highest uint64) {
	e.rewriteAll()
	s, untilMs := e.state, e.state.ClockMs+erasedPayloadsLastMs
	sums, uses := make([]uint64, e.Shards), make([][]Use, e.Shards)
	parallel.For(workersFor(s.Slots()), len(e.shards), func(_, number int) {
		uses[number] = make([]Use, 0, len(e.shards[number].seats))
		for i, r := range e.slots(&e.shards[number]) {
			sums[number] += e.slotHash(uint32(number), i)
			if r.Status == Live {
				uses[number] = append(uses[number], Use{Digest: r.Digest, Shard: uint32(number), UntilMs: untilMs, Early: true})
			}
		}
	})
	highest = e.VersionFloor
	for number := range e.Shards {
		sh := &e.shards[number]
		if freed := e.freedOf(sh); freed.End != 0 {
			sums[number] += Keyed[FreedOfShard]{e.ID, number, freed}.hash()
		}
		s.rowsSum.add(-sums[number])
		s.slots.add(-uint64(len(sh.seats)))
		highest = max(highest, e.NewestNumber(number))
	}
	s.changes.Uses = slices.Concat(slices.Insert(uses, 0, s.changes.Uses)...)
	return highest
}

// numbersUsedBy gives the highest version and calibration of the deleted exchanges of a name.
func (s *State) numbersUsedBy(name string) (version uint64, calibration wire.CalibrationID) {
	for _, e := range s.Exchanges {
		e.testSettings()
		if e.Name == name {
			version, calibration = max(version, e.VersionFloor), max(calibration, e.LastCalibration)
		}
	}
	return version, calibration
}

// asLastTaken gives an exchange even if it has been deleted since TakeChanges. It is nil if there never was one of this ID.
func (s *State) asLastTaken(id uint32) *Exchange {
	if i := slices.Index(s.changes.Deleted, id); i >= 0 {
		return s.changes.deleted[i]
	}
	if int(id) >= len(s.Exchanges) {
		return nil
	}
	return s.Exchanges[id]
}
