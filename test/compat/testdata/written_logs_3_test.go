package fsm

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// These logs of level 3 have what chance seldom brings about.

// story writes a log with one exchange, whose sites are clinics of different regions.
type story struct {
	*level3Script
	log *pinnedLog
	r   *rig
}

func newStory(t *testing.T, level wire.Level, shards uint32, sites int) *story {
	st := &story{newLevel3Script(0, level), &pinnedLog{}, newRigInMemory(t)}
	st.apply(st.next(st.r.state))
	created := st.newExchange(0)
	created.Shards, created.ItemsPerShard, created.StalenessBound, created.ParticipationPercent = shards, largeShard, new(uint32(2)), new(uint32(10))
	st.apply(st.op(st.r.state, exchange.AdminOp{Create: created}))
	for id := range sites {
		st.enrol(wire.Enrolment{Name: fmt.Sprint("site", id), Kind: wire.Clinic, Region: fmt.Sprint("r", id), TokenHash: wire.HashToken(fmt.Sprint(id))})
	}
	return st
}

func (st *story) end() []*pinnedLog {
	st.log.Snapshot = snapshotOfRig(st.r)
	return []*pinnedLog{st.log}
}

func (st *story) apply(c exchange.Command) { st.log.apply(st.r, c.Encode()) }
func (st *story) x() *exchange.Exchange    { return st.r.state.Exchanges[0] }

func (st *story) site(id int) exchange.Principal {
	p, _ := st.r.state.Principal(st.x().Sites[id].TokenHash)
	return p
}

func (st *story) administer(a exchange.AdminOp) {
	a.Exchange = "x0"
	st.apply(st.op(st.r.state, a))
}

func (st *story) enrol(e wire.Enrolment) {
	st.administer(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{e}}})
}

func amendment(id int, a wire.Amendment) exchange.AdminOp {
	return exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint("site", id), Amendment: a}}
}

// upload sends one for each of the first shards. By default it is of the present generation, and has any content.
func (st *story) upload(id int, shards uint32, u exchange.Upload) {
	u.Site, u.Serial, u.Positives, u.KeepsFate = uint32(id), st.site(id).Serial, []byte{9}, true
	if u.Generation == 0 {
		u.Generation = st.x().Generation
	}
	if u.Digest == (wire.Digest{}) {
		u.Digest = st.digest()
	}
	record := &exchange.Record{StampMs: st.r.state.ClockMs, Epoch: 1, Holders: []uint64{1}}
	for u.Shard = range shards {
		record.Uploads = append(record.Uploads, u)
	}
	st.apply(exchange.Command{Record: record})
}

func (st *story) lose(digest wire.Digest) {
	st.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: 1, By: "a", Payloads: []wire.Digest{digest}}})
	st.apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: 1, Inquiry: st.r.state.LastInquiry, Payloads: []wire.Digest{digest}}})
}

func (st *story) wait(steps int) {
	for range steps {
		st.now = st.now.Add(exchange.MaxStepMs * time.Millisecond)
		st.apply(exchange.Command{Tick: &exchange.Tick{FromMs: st.r.state.ClockMs, StepMs: exchange.MaxStepMs, UnixS: st.now.Unix()}})
	}
}

func (st *story) prove(id int, generation uint32) {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint32(bytes.Clone(st.x().Key[:]), generation))
	seen := wire.Seen{Generation: generation, Proof: binary.LittleEndian.Uint64(sum[:])>>12 + 1}
	st.apply(exchange.Command{RecallGeneration: &exchange.RecallGeneration{By: st.site(id), Seen: seen, Time: st.now, HalfwaySuffices: true}})
}

func (st *story) genesis() *exchange.Genesis {
	return &exchange.Genesis{
		AdminTokenHash: wire.HashToken(st.now.String()), Incarnation: st.incarnation(st.r.state.Incarnation + 1), Time: st.now, BackupTime: st.now.Add(-time.Second),
	}
}

func (st *story) beginIncarnation() exchange.Command {
	after := st.r.state.Incarnation
	return exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: after, Incarnation: after + 1, Time: st.now}}
}

func lossesAndARestore(t *testing.T) []*pinnedLog {
	const shards = 101 // one more than a line of the audit log names
	st := newStory(t, wire.Level2, shards, 8)
	st.administer(exchange.AdminOp{Audit: protectingAudit(1), AwaitsUploads: true}) // labels that are in doubt, and are given again
	st.level = wire.Level3
	snapshotOfRig(st.r) // since the replay saves here
	st.setLevel(st.log, st.r)
	st.administer(exchange.AdminOp{Audit: protectingAudit(1)})

	// Uploads are lost. Their sites still hold the generation, and they return with their weights whatever has changed.
	lost := wire.HashToken("lost")
	st.upload(0, shards, exchange.Upload{Revision: 1, Digest: lost})
	st.upload(1, 1, exchange.Upload{Revision: 1})
	for id := 2; id < 7; id++ {
		st.upload(id, 1, exchange.Upload{Revision: 1, Digest: lost})
	}
	st.lose(lost)
	st.wait(3)
	st.upload(1, 1, exchange.Upload{Revision: 2})
	st.wait(3)
	again := exchange.Upload{Revision: 2, Generation: 1, Digest: lost}
	st.administer(amendment(2, wire.Amendment{PositivesCap: new(uint32(2))}))
	st.administer(amendment(2, wire.Amendment{Kind: wire.Hospital}))
	st.upload(2, 1, again)
	st.administer(amendment(5, wire.Amendment{Mute: &wire.MuteChange{Class: "a"}}))
	st.upload(5, 1, again)

	for outage := range 40 { // more than the state has marks for
		st.now = st.now.Add(time.Duration(2+outage*7%11) * time.Second)
		st.wait(1)
	}

	// Nothing is declared lost in a provisional incarnation. Afterwards sites prove a generation for which no clock has room.
	restore := st.genesis()
	restore.Provisional = true
	st.apply(exchange.Command{Genesis: restore})
	st.lose(lost)
	st.apply(st.beginIncarnation())
	st.administer(amendment(3, wire.Amendment{Mute: &wire.MuteChange{Class: "a"}}))
	st.wait(2)
	st.administer(exchange.AdminOp{Open: &struct{}{}})
	st.administer(amendment(3, wire.Amendment{Mute: &wire.MuteChange{Class: "a", Undo: true}}))
	again.Replaces = 20
	st.upload(3, 1, again)
	for id, generation := range []uint32{5000, 5000, 5000, 9000} {
		st.prove(id, generation)
	}
	st.administer(exchange.AdminOp{Change: &wire.ExchangeChange{SettleGeneration: true}})
	for turn := range 7 { // until no undone upload can count
		for id := range min(1+3*turn, 4) {
			st.upload(id, 1, exchange.Upload{Revision: uint64(10 + turn)})
		}
		st.wait(3)
	}

	// The sites that have not returned since a restore hold the generation, though nothing of theirs is live.
	next := newStory(t, wire.Level3, 1, 5)
	for id := range 5 {
		next.upload(id, 1, exchange.Upload{Revision: 1})
	}
	next.wait(1)
	override := next.genesis()
	override.BackupTime = next.now.Add(-time.Minute)
	next.apply(exchange.Command{Genesis: override})
	next.administer(exchange.AdminOp{Open: &struct{}{}})
	next.prove(0, 10)
	next.administer(exchange.AdminOp{Change: &wire.ExchangeChange{SettleGeneration: true}})
	next.upload(0, 1, exchange.Upload{Revision: 2})
	next.wait(5)
	return append(st.end(), next.end()...)
}

func lateCommands(t *testing.T) []*pinnedLog {
	st := newStory(t, wire.Level3, 1, 2)
	admin, _ := st.r.state.Principal(st.r.state.Admin.TokenHash)
	saved := exchange.Command{LogSaved: &exchange.LogSaved{Incarnation: st.r.state.Incarnation, AuditEntries: st.r.state.AuditEntries, By: admin}}
	st.apply(saved)
	st.administer(exchange.AdminOp{StopLogBackup: &struct{}{}})
	st.apply(saved)

	// The node's clock says that the second model is the later one, and the site's own does not.
	for i, siteMs := range []int64{5000, 4000} {
		at := st.now.UnixMilli() + int64(i)*1000
		st.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: st.site(0), AfterRestore: true, Models: wire.Models{
			Models: []wire.Model{{ID: uint64(1 + i), Revision: 3 * wire.RevisionTags, Generation: 1}}, AboveIsParent: true,
			Made: []wire.Made{{AtMs: at, LatestMs: at, SiteMs: siteMs}}, AskedAtMs: at, SiteClockMs: 6000,
		}}})
	}

	// Each of these is overtaken. A rotation reserves its account, a revocation joins it, and a recovery takes a reservation over.
	send := func(a exchange.AdminOp, request uint64, after wire.CommandPoint, by exchange.Principal) {
		a.Request, a.After, a.Insists = request, &after, true
		c := st.op(st.r.state, a)
		if by.Name != "" {
			c.AdminOp.By = by
		}
		st.apply(c)
		st.wait(1)
	}
	onSite := func(a wire.Amendment) exchange.AdminOp {
		op := amendment(1, a)
		op.Exchange = "x0"
		return op
	}
	rotation, revocation, early := onSite(wire.Amendment{TokenHash: wire.HashToken("next")}), onSite(wire.Amendment{Revoke: true}), st.r.state.Point()
	send(onSite(wire.Amendment{PositivesCap: new(uint32(8))}), 1, early, admin)
	send(rotation, 2, early, admin)
	reserved := st.r.state.Point()
	send(onSite(wire.Amendment{PositivesCap: new(uint32(16))}), 3, reserved, admin)
	send(revocation, 4, early, admin)
	send(revocation, 4, reserved, admin)
	early = st.r.state.Point()
	send(exchange.AdminOp{AdminTokenHash: new(wire.HashToken("first"))}, 5, early, admin)
	send(exchange.AdminOp{AdminTokenHash: new(wire.HashToken("second"))}, 6, early, exchange.Principal{})
	send(exchange.AdminOp{AdminTokenHash: new(wire.HashToken("third"))}, 7, early, exchange.Principal{Role: wire.RoleAdmin, Name: exchange.Authority})

	// An override keeps a fork in doubt. Two sites are then enough to back a proof, since the others have only been invited.
	for id := range 3 {
		invitation := &wire.Invitation{SecretHash: wire.HashToken(fmt.Sprint("secret", id)), Lifetime: wire.Duration(time.Hour)}
		st.enrol(wire.Enrolment{Name: fmt.Sprint("invited", id), TokenHash: invitation.NoToken(), Invite: invitation})
	}
	st.wait(12)
	st.administer(amendment(1, wire.Amendment{TokenHash: wire.HashToken("last")}))
	override := st.genesis()
	st.log.apply(st.r, append(exchange.InDoubt(override.Incarnation), st.beginIncarnation().Encode()...))
	st.apply(exchange.Command{Genesis: override})
	st.administer(exchange.AdminOp{Open: &struct{}{}})
	st.prove(0, 5000)
	st.prove(1, 5000)
	st.wait(2)
	return st.end()
}

// An upload that returns after a replay does not renew a score that had lapsed by the end of the replay.
func aLapsedScore(t *testing.T) []*pinnedLog {
	st := newStory(t, wire.Level3, 1, 1)
	request := exchange.ScoreRequest{By: st.site(0), ValidationSerial: st.x().Validation.Serial, Revision: 1, Generation: 1, Digest: st.digest()}
	st.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{15}, Offset: []int8{1}, Losses: []uint32{800}}})
	for revision := uint64(1); st.x().Generation < 4; revision++ {
		st.upload(0, 1, exchange.Upload{Revision: revision})
		st.wait(1)
	}
	first := st.end()
	st.log, st.r = st.goOn(t, st.asReplayed(t, first[0].Snapshot, st.log.Mark), st.now, nil, st.log.Mark, false)
	st.administer(exchange.AdminOp{Open: &struct{}{}})
	st.upload(0, 1, exchange.Upload{Revision: 100, Generation: 3, Replaces: 50})
	st.wait(1)
	return append(first, st.end()...)
}
