package fsm

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// make_fixtures.py runs this in a copy of a release of level 3. The logs follow each other as those of level 2 do.
// Half of the clusters begin at a lower level, and half of the restores are from a log backup that has been replayed.
func TestWriteRandomLogsOfLevel3(t *testing.T) {
	exchange.FewestSlotsToFree = 0
	logs := slices.Concat(lossesAndARestore(t), lateCommands(t), aLapsedScore(t))
	for seed := range uint64(6) {
		script := newLevel3Script(seed, []wire.Level{3, 2, 3, 2, 3, 1}[seed])
		log, r := &pinnedLog{}, newRigInMemory(t)
		for turn := range uint64(3) {
			script.draw(log, r, 200)
			script.level = wire.Level3
			snapshotOfRig(r) // since the replay saves here
			script.setLevel(log, r)
			script.draw(log, r, 100)
			backup, backupTime := snapshotOfRig(r), script.now
			script.undone, script.sent = nil, nil
			script.setLevel(log, r)
			script.draw(log, r, 150)
			log.Snapshot = snapshotOfRig(r)
			logs = append(logs, log)
			if turn == 2 {
				break
			}
			script.undone = script.sent
			var list *wire.Revocations
			if (seed+turn)%3 != 0 {
				list = listOf(r)
			}
			byOverride := (seed/2+turn)%3 == 2
			if !byOverride && seed%2 == 0 {
				backup = script.asReplayed(t, backup, log.Mark)
			}
			log, r = script.goOn(t, backup, backupTime, list, log.Mark, byOverride)
		}
	}
	f := must(os.Create(os.Getenv("OUT")))
	must(0, gob.NewEncoder(f).Encode(logs))
	must(0, f.Close())
}

// level3Script adds the commands and fields of level 3 to level2Script's.
type level3Script struct {
	level2Script
	// insisting has the commands that may have made a reservation. Their senders try again.
	insisting []exchange.AdminOp
}

func newLevel3Script(seed uint64, level wire.Level) *level3Script {
	ls := new(level3Script)
	ls.random, ls.level, ls.seen = rand.New(rand.NewPCG(seed, 3)), level, map[uint32][]wire.Seen{}
	ls.now, ls.later = time.Unix(1_800_000_000, 0).UTC(), ls.raise
	return ls
}

// asReplayed gives a backup that lacks some payloads.
func (ls *level3Script) asReplayed(t *testing.T, backup, mark []byte) []byte {
	r := newRigInMemory(t)
	must(r.Restore(bytes.NewReader(backup)))
	r.state.EndReplay(func(row exchange.Row) bool { return row.Digest[0]%3 != 0 })
	r.Apply(nil, ledger.Mark{Index: r.Mark().Index + 1, Opaque: mark}) // so that it saves again
	return snapshotOfRig(r)
}

func (ls *level3Script) op(s *exchange.State, a exchange.AdminOp) exchange.Command {
	ls.made++
	a.By, _ = s.Principal(s.Admin.TokenHash)
	a.AdminOpID, a.Time = exchange.AdminOpID{StampMs: s.ClockMs, Nonce: ls.made}, ls.now
	return exchange.Command{AdminOp: &a}
}

func (ls *level3Script) raise(s *exchange.State, c exchange.Command) exchange.Command {
	if s.Level < wire.Level3 {
		return c
	}
	// The others must go on in their order.
	mayGiveWay := c.Record != nil || c.RecordTurnedAway != nil || c.HearSite != nil
	switch {
	case mayGiveWay && s.IsClosed() && ls.oneIn(10):
		return ls.op(s, exchange.AdminOp{Open: &struct{}{}})
	case mayGiveWay && len(s.Existing()) > 0 && ls.oneIn(4):
		if e := s.Existing()[ls.random.IntN(len(s.Existing()))]; len(e.Sites) > 0 {
			return ls.ofLevel3(s, e)
		}
	case c.Tick != nil:
		if ls.oneIn(12) { // an outage
			ls.now = ls.now.Add(time.Duration(ls.seconds(1, 9)))
		}
		if s.NeedsClockMark(*c.Tick, ls.now.Unix()) || ls.oneIn(3) {
			c.Tick.UnixS = ls.now.Unix()
		}
	case c.RegisterModels != nil:
		models := &c.RegisterModels.Models
		models.SiteClockMs = ls.now.UnixMilli() - ls.random.Int64N(20_000)
		for i := range models.Made {
			models.Made[i].SiteMs = models.SiteClockMs - ls.random.Int64N(20_000)
		}
	case c.AdminOp != nil && c.AdminOp.Create != nil && ls.oneIn(2):
		c.AdminOp.Create.SensitivityPercent = 90
		c.AdminOp.Create.ValidationGroups = ls.groups(len(c.AdminOp.Create.ValidationLabels) / len(c.AdminOp.Create.Classes))
	case c.AdminOp != nil && c.AdminOp.Validation != nil && ls.oneIn(2):
		c.AdminOp.Validation.Groups = ls.groups(2)
	}
	return c
}

// groups are now and then for another number of items.
func (ls *level3Script) groups(items int) []wire.Grouping {
	of := ls.bytesBelow(items+ls.random.IntN(8)/7, 2)
	if ls.oneIn(3) && len(of) > 0 {
		of[0] = wire.NoGroup
	}
	return []wire.Grouping{{Name: ls.name("by", 2), Groups: []string{"young", "old"}, Items: of}}
}

func (ls *level3Script) ofLevel3(s *exchange.State, e *exchange.Exchange) exchange.Command {
	id := ls.random.IntN(len(e.Sites))
	site, isActive := s.Principal(e.Sites[id].TokenHash)
	change := func(c wire.ExchangeChange) exchange.Command {
		return ls.op(s, exchange.AdminOp{Exchange: e.Name, Change: &c})
	}
	switch roll := ls.random.IntN(24); {
	case roll == 0:
		return change(wire.ExchangeChange{ParticipationPercent: new([]uint32{0, 10, 50, 100, 101}[ls.random.IntN(5)])})
	case roll == 1:
		return change(wire.ExchangeChange{SensitivityPercent: new([]uint32{0, 40, 90, 95, 100}[ls.random.IntN(5)])})
	case roll == 2:
		return change(wire.ExchangeChange{Features: new(wire.HashToken(ls.name("features", 2)))})
	case roll == 3:
		return ls.op(s, exchange.AdminOp{Exchange: e.Name, Manifest: new(wire.HashToken("manifest0"))})
	case roll == 4:
		set := &wire.ValidationSet{Name: e.Validation.Name, Labels: e.Validation.Labels, Groups: ls.groups(e.ValidationShape().Items)}
		return ls.op(s, exchange.AdminOp{Exchange: e.Name, Validation: set})
	case roll == 5:
		return ls.op(s, []exchange.AdminOp{{StopLogBackup: &struct{}{}}, {Open: &struct{}{}}}[ls.random.IntN(2)])
	case roll == 6: // whose clock may be wrong
		taken := ls.now.Add(-time.Duration(ls.seconds(0, 60)))
		return ls.op(s, exchange.AdminOp{BackedUp: &wire.SavedBackup{Time: taken, Checksum: ls.digest()}})
	case roll < 10:
		admin, _ := s.Principal(s.Admin.TokenHash)
		return exchange.Command{LogSaved: &exchange.LogSaved{
			Incarnation: s.Incarnation - ls.random.Uint32N(8)/7, AuditEntries: s.AuditEntries + 1 - min(s.AuditEntries, ls.random.Uint64N(4)),
			ClockMs: s.ClockMs - min(s.ClockMs, ls.random.Uint64N(3000)), By: admin, Time: ls.now,
		}}
	case roll < 13 && isActive:
		c := &exchange.RecordTriage{By: site, ValidationSerial: e.Validation.Serial, Digest: ls.digest(), AUROCs: joined(len(e.Classes), ls.aurocs), IsAlone: true}
		c.After = e.ScoreBefore(c).Serial
		return exchange.Command{RecordTriage: c}
	case roll < 15 && s.IsClosed():
		return change([]wire.ExchangeChange{{Shards: e.Shards + 1}, {AddClasses: []string{ls.name("c", 4)}}}[ls.random.IntN(2)])
	case roll < 19 && len(ls.insisting) > 0:
		a := ls.insisting[0]
		a.After, ls.insisting = new(s.Point()), ls.insisting[1:]
		a.After.Commands -= min(a.After.Commands, ls.random.Uint64N(3))
		return ls.op(s, a)
	}
	amendment := []wire.Amendment{{Revoke: true}, {TokenHash: wire.HashToken(fmt.Sprint("token of ", ls.made))}}[min(ls.random.IntN(4), 1)]
	a := exchange.AdminOp{Exchange: e.Name, Amend: &exchange.Amend{Role: wire.RoleSite, Name: e.Sites[id%2].Name, Amendment: amendment}}
	a.Request, a.After, a.Insists = ls.made+1<<32, new(s.Point()), !ls.oneIn(4)
	a.After.Commands -= min(a.After.Commands, ls.random.Uint64N(8))
	ls.insisting = append(ls.insisting, a)
	return ls.op(s, a)
}
