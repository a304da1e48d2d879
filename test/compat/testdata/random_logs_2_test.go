package fsm

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// make_fixtures.py runs this in a copy of the last release of level 2. Each seed gives three logs. Each later one goes on from
// the middle of the one before, by a restore or an override, with or without a list from its end. Sites then send again what was undone.
func TestWriteRandomLogsOfLevel2(t *testing.T) {
	exchange.FewestSlotsToFree = 0
	logs := []*pinnedLog{rareCases(t)}
	for seed := range uint64(12) {
		script := &level2Script{fullScript: fullScript{
			randomScript: randomScript{random: rand.New(rand.NewPCG(seed, 2)), level: []wire.Level{2, 1, 2, 0}[seed%4]}, seen: map[uint32][]wire.Seen{},
		}}
		script.now = time.Unix(1_800_000_000, 0).UTC()
		log, r := &pinnedLog{}, newRigInMemory(t)
		for turn := range uint64(3) {
			script.draw(log, r, 200)
			earlierList := listOf(r)
			script.setLevel(log, r)
			script.draw(log, r, 50)
			backup, backupTime := snapshotOfRig(r), script.now
			script.undone, script.sent = nil, nil
			if seed != 1 && seed != 5 || turn > 0 { // those two give a list from level 1
				script.level = wire.Level2
			}
			script.setLevel(log, r)
			if (seed == 1 || seed == 5) && turn == 0 { // so that the list has an exchange which the backup lacks
				deletion := script.adminOp(r.state, exchange.AdminOp{Exchange: r.state.Existing()[0].Name, Delete: &struct{}{}})
				script.fit(r.state, &deletion)
				log.apply(r, deletion.Encode())
			}
			script.draw(log, r, 200)
			log.Snapshot = snapshotOfRig(r)
			logs = append(logs, log)
			if turn == 2 {
				break
			}
			script.undone, script.level = script.sent, wire.Level2
			var list *wire.Revocations
			if (seed+turn)%3 != 0 {
				list = listOf(r)
			}
			byOverride := (seed/3+turn)%3 == 2
			if byOverride && list != nil && list.Level == wire.Level2 && earlierList.Level == wire.Level2 && seed%2 == 0 {
				list = earlierList
			}
			log, r = script.goOn(t, backup, backupTime, list, log.Mark, byOverride)
		}
	}
	f := must(os.Create(os.Getenv("OUT")))
	must(0, gob.NewEncoder(f).Encode(logs))
	must(0, f.Close())
}

// rareCases has what chance seldom brings about.
func rareCases(t *testing.T) *pinnedLog {
	script := &level2Script{fullScript: fullScript{randomScript: randomScript{random: rand.New(rand.NewPCG(0, 0)), level: wire.Level1}}}
	log, r := &pinnedLog{}, newRigInMemory(t)
	apply := func(c exchange.Command) { log.apply(r, c.Encode()) }
	administer := func(a exchange.AdminOp) {
		script.made++
		a.Time = time.Unix(1_799_999_000, 0).UTC()
		apply(script.adminOp(r.state, a))
	}
	site := func(x, id int) exchange.Principal {
		p, _ := r.state.Principal(r.state.Exchanges[x].Sites[id].TokenHash)
		return p
	}
	recall := func(x, id int, generation uint32) { // with a proof that is made from a backup's key
		sum := sha256.Sum256(binary.LittleEndian.AppendUint32(bytes.Clone(r.state.Exchanges[x].Key[:]), generation))
		seen := wire.Seen{Generation: generation, Proof: binary.LittleEndian.Uint64(sum[:])>>12 + 1}
		apply(exchange.Command{RecallGeneration: &exchange.RecallGeneration{By: site(x, id), Seen: seen, HalfwaySuffices: r.state.Level >= wire.Level2}})
	}
	amend := func(name string, a wire.Amendment) {
		administer(exchange.AdminOp{Exchange: "x1", Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: a}})
	}
	upload := func(by exchange.Principal, revision uint64, digest wire.Digest) {
		u := exchange.Upload{Exchange: by.Exchange, Site: by.ID, Serial: by.Serial, Revision: revision, Generation: 1, Digest: digest, Positives: []byte{1}, KeepsFate: true}
		apply(exchange.Command{Record: &exchange.Record{Epoch: 1, Holders: []uint64{1}, Uploads: []exchange.Upload{u}}})
	}

	apply(script.next(r.state))
	for x := range 2 {
		created := script.newExchange(x)
		created.ParticipationPercent, created.ItemsPerShard = new(uint32(0)), largeShard
		created.ValidationLabels = bytes.Repeat([]byte{0, 1}, scoring.FewestCases)
		administer(exchange.AdminOp{Create: created})
		var list []wire.Enrolment
		for id := range scriptHospitals {
			list = append(list, wire.Enrolment{Name: fmt.Sprint("site", id), Kind: wire.Hospital, TokenHash: wire.HashToken(fmt.Sprint(x, id))})
		}
		administer(exchange.AdminOp{Exchange: created.Name, Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})
	}
	recall(0, 0, math.MaxUint32)
	script.level = wire.Level2
	snapshotOfRig(r) // since the replay saves here
	script.setLevel(log, r)
	recall(1, 0, 1000)
	administer(exchange.AdminOp{Exchange: "x1", Change: &wire.ExchangeChange{Shards: scriptShards + 1, SiteQuotaBytes: r.state.Exchanges[1].SiteQuotaBytes}})
	administer(exchange.AdminOp{Exchange: "x1", Audit: protectingAudit(1)})
	for id := range scriptHospitals { // validation labels that are unproven at first, and then fit nobody
		by := site(1, id)
		request := exchange.ScoreRequest{By: by, ValidationSerial: r.state.Exchanges[1].Validation.Serial, Revision: 1, Generation: 1, Digest: script.digest()}
		apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{2}, Offset: []int8{1}, Losses: []uint32{1010}}})
		upload(by, 1, script.digest())
	}

	lost := []wire.Digest{wire.HashToken("lost")} // under a mute that has ended when it is sent again
	amend("site0", wire.Amendment{Mute: &wire.MuteChange{Class: "a"}})
	upload(site(1, 0), 2, lost[0])
	apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: 1, By: "a", Payloads: lost}})
	apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: 1, Inquiry: r.state.LastInquiry, Payloads: lost}})
	amend("site0", wire.Amendment{Mute: &wire.MuteChange{Class: "a", Undo: true}})
	upload(site(1, 0), 3, lost[0])

	ended, secret := r.state.Exchanges[1].Sites[2].TokenHash, wire.HashToken("secret")
	amend("site2", wire.Amendment{TokenHash: wire.HashToken("later")})
	amend("site2", wire.Amendment{Invite: &wire.Invitation{SecretHash: secret, Lifetime: wire.Duration(time.Minute)}})
	administer(exchange.AdminOp{Exchange: "x1", Join: &exchange.Join{Name: "site2", SecretHash: secret, TokenHash: ended}})

	script.now = time.Unix(1_800_000_000, 0).UTC() // of an override after which the sites back a proof just halfway
	apply(exchange.Command{Genesis: &exchange.Genesis{
		AdminTokenHash: r.state.Admin.TokenHash, Incarnation: script.incarnation(0), Time: script.now, BackupTime: script.now.Add(-10 * time.Second),
	}})
	for id, generation := range []uint32{46, 46, 90} {
		recall(1, id, generation)
	}
	for range 5 {
		apply(exchange.Command{Tick: &exchange.Tick{FromMs: r.state.ClockMs, StepMs: exchange.MaxStepMs}})
	}
	log.Snapshot = snapshotOfRig(r)
	return log
}

// listOf passes the list through its file's form.
func listOf(r *rig) (list *wire.Revocations) {
	var made wire.Revocations
	must(0, exchange.ListRevocations(&made, func(read func(*exchange.State) error) error { return read(r.state) }))
	if log := must(r.AuditEntries()); made.Level >= wire.Level2 {
		made.LastActAt = log[len(log)-1].Time
		exchange.AddActsIn(log, &made)
	}
	must(0, json.Unmarshal(must(json.Marshal(made)), &list))
	return list
}

// Some exchanges have shards that are large enough for the default quota to follow them, and just enough audit labels for a protection.
const largeShard, auditedPerShard = 20_000, 76

func protectingAudit(classes int) *wire.AuditChange {
	audit := &wire.AuditChange{Labels: bytes.Repeat([]byte{0, 1}, classes*scriptShards*auditedPerShard/2)}
	for item := range uint64(scriptShards * auditedPerShard) {
		audit.Items = append(audit.Items, item/auditedPerShard*largeShard+item%auditedPerShard)
	}
	return audit
}

// level2Script adds the commands and fields of level 2 to fullScript's.
type level2Script struct {
	fullScript
	now time.Time
	// sent has the commands since the backup, as their senders would repeat them, and undone those that have been lost.
	sent, undone [][]byte
	// later, if set, adds what a later level has to a command, or gives another in its place.
	later func(*exchange.State, exchange.Command) exchange.Command
}

// setLevel must follow whatever saves the rows. Even where it changes nothing, it tells the replay to save too.
func (ls *level2Script) setLevel(log *pinnedLog, r *rig) {
	log.apply(r, exchange.Command{SetLevel: &exchange.SetLevel{Level: ls.level, Time: ls.now}}.Encode())
}

func (ls *level2Script) incarnation(after uint32) uint32 {
	incarnation, _ := wire.IncarnationAt(ls.now, 0)
	return max(incarnation, after+1)
}

// goOn begins a log from a backup.
func (ls *level2Script) goOn(t *testing.T, backup []byte, backupTime time.Time, list *wire.Revocations, mark []byte, byOverride bool) (*pinnedLog, *rig) {
	staged := newRigInMemory(t)
	must(staged.Restore(bytes.NewReader(backup)))
	if list != nil && !staged.state.IsPast(list) && staged.state.CheckRevocations(list) != nil {
		list = nil
	}
	ls.now = ls.now.Add(time.Duration(1+ls.random.IntN(10)) * time.Second)
	if ls.oneIn(3) { // as if a shorter period had been undone
		backupTime = ls.now.Add(-time.Duration(ls.seconds(0, 2)))
	}
	genesis := exchange.Genesis{
		AdminTokenHash: wire.HashToken(ls.now.String()), Incarnation: ls.incarnation(staged.state.Incarnation), Time: ls.now, BackupTime: backupTime,
		Level: ls.level, LacksRecords: list == nil || list.Level < wire.Level2,
	}
	first := exchange.Command{Genesis: &genesis}
	if list != nil && len(list.Exchanges[0].Members) > 1 && ls.oneIn(2) { // as an operator corrects it
		members := list.Exchanges[0].Members
		members[0].Revoked, members[len(members)-1].Withdrawn = true, true
	}
	if byOverride && list != nil {
		genesis.Apply(list)
	}
	if !byOverride {
		genesis.Provisional = true
		staged.state.FoundOnBackup(genesis)
		if list != nil {
			staged.state.PlanRevocations(list)
		}
		staged.Apply(nil, ledger.Mark{Index: staged.Mark().Index + 1, Opaque: mark}) // so that it saves again
		first = exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: genesis.Incarnation, Incarnation: genesis.Incarnation + 1, Time: ls.now}}
	}
	log, r := &pinnedLog{Start: snapshotOfRig(staged)}, newRigInMemory(t)
	must(r.Restore(bytes.NewReader(log.Start)))
	if byOverride {
		prefix := [][]byte{exchange.InDoubt(genesis.Incarnation), exchange.GivenUp()}[ls.random.IntN(2)]
		for _, command := range ls.undone[:3] {
			log.apply(r, slices.Concat(prefix, command))
		}
	}
	log.apply(r, first.Encode())
	return log, r
}

func (ls *level2Script) draw(log *pinnedLog, r *rig, commands int) {
	for range commands {
		c := ls.next(r.state)
		if ls.later != nil {
			c = ls.later(r.state, c)
		}
		before := r.state.ClockMs
		outcome := log.apply(r, c.Encode())
		ls.now = ls.now.Add(time.Duration(r.state.ClockMs-before) * time.Millisecond)
		if outcome.Refusal != nil || c.Record == nil && c.RecordScore == nil && c.RegisterModels == nil && c.AdminOp == nil {
			continue
		}
		again := must(exchange.Decode(c.Encode()))
		if len(outcome.Verdicts) > 0 && r.state.Level >= wire.Level2 {
			again.Record.Uploads[0].Replaces = outcome.Verdicts[0].Version
		}
		ls.sent = append(ls.sent, again.Encode())
	}
}

func (ls *level2Script) next(s *exchange.State) exchange.Command {
	if len(s.Existing()) >= scriptExchanges && len(ls.waiting) == 0 && s.Level >= wire.Level2 {
		if len(ls.undone) > 0 && ls.oneIn(2) {
			c := must(exchange.Decode(ls.undone[0]))
			if ls.undone = ls.undone[1:]; ls.repeats(s, &c) {
				return c
			}
		}
		if e := s.Existing()[ls.random.IntN(scriptExchanges)]; len(e.Sites) >= scriptSites && ls.oneIn(8) {
			return ls.ofLevel2(s, e)
		}
	}
	c := ls.fullScript.next(s)
	if c.Genesis != nil {
		c.Genesis.Incarnation, c.Genesis.Time = ls.incarnation(s.Incarnation), ls.now
	}
	if s.Level >= wire.Level2 {
		ls.extend(s, &c)
	}
	return c
}

// repeats brings an undone command up to date, unless no node would propose it now.
func (ls *level2Script) repeats(s *exchange.State, c *exchange.Command) bool {
	present := func(by *exchange.Principal) bool {
		if int(by.Exchange) >= len(s.Exchanges) || int(by.ID) >= len(s.Exchanges[by.Exchange].Sites) {
			return false
		}
		*by, _ = s.Principal(s.Exchanges[by.Exchange].Sites[by.ID].TokenHash)
		return by.Role == wire.RoleSite
	}
	switch {
	case c.Record != nil && ls.isKnownTo(s, *c):
		u := &c.Record.Uploads[0]
		c.Record.StampMs, u.Serial = s.ClockMs, s.Exchanges[u.Exchange].Sites[u.Site].Serial
		if u.HidesReceipt = ls.oneIn(4); u.HidesReceipt {
			u.Replaces = 0
		}
		return true
	case c.RecordScore != nil && present(&c.RecordScore.By):
		e := s.Exchanges[c.RecordScore.By.Exchange]
		c.RecordScore.Declined, c.RecordScore.Level = e.Sites[c.RecordScore.By.ID].Declined, s.Level
		return len(c.RecordScore.Scale) == len(e.Classes)
	case c.RegisterModels != nil && present(&c.RegisterModels.By):
		c.RegisterModels.MayBeRepeated = !ls.oneIn(4)
		return true
	case c.AdminOp != nil && c.AdminOp.Staged == nil && ls.oneIn(3):
		ls.made++
		c.AdminOp.AdminOpID, c.AdminOp.Request, c.AdminOp.After = exchange.AdminOpID{StampMs: s.ClockMs, Nonce: ls.made}, 0, nil
		c.AdminOp.By, _ = s.Principal(s.Admin.TokenHash)
		return true
	}
	return false
}

// extend mostly sets the fields that the nodes of level 2 set.
func (ls *level2Script) extend(s *exchange.State, c *exchange.Command) {
	mostly := func() bool { return !ls.oneIn(5) }
	switch {
	case c.Genesis != nil:
		c.Genesis.LacksRecords = mostly()
	case c.AdminOp != nil:
		a := c.AdminOp
		a.Time = ls.now
		if a.Create != nil && ls.oneIn(2) {
			a.Create.ItemsPerShard = largeShard
		}
		a.KeepsMuted = a.Delete != nil && mostly()
		a.RevokeAdmins = a.AdminTokenHash != nil && ls.oneIn(2)
		if a.AdminTokenHash != nil && ls.oneIn(2) {
			a.By = exchange.Principal{Role: wire.RoleAdmin, Name: exchange.Authority}
		}
		a.AwaitsUploads = a.Audit != nil && mostly()
		if a.Amend != nil {
			a.Amend.NotesFormerKind = a.Amend.Kind != "" && mostly()
		}
		if a.Amend != nil && a.Amend.Mute != nil {
			a.Amend.Mute.ReachesUndone = mostly()
		}
		if a.Validation != nil && mostly() {
			a.Validation.Classes = uint32(len(a.Validation.Labels)/2 + ls.random.IntN(8)/7)
		}
	case c.Record != nil:
		u := &c.Record.Uploads[0]
		u.KeepsFate, u.Unsearched = mostly(), ls.oneIn(6)
		if len(ls.sent) > 0 && ls.oneIn(4) { // as a site does whose upload was lost
			if earlier := must(exchange.Decode(ls.sent[ls.random.IntN(len(ls.sent))])); earlier.Record != nil && ls.isKnownTo(s, earlier) {
				was := earlier.Record.Uploads[0]
				was.Revision, was.KeepsFate, was.Unsearched = was.Revision+1, u.KeepsFate, u.Unsearched
				*u = was
			}
		}
		if ls.oneIn(20) { // which may repeat one whose slot has been freed
			u.Revision = 1 + ls.random.Uint64N(u.Revision+1)
		}
		if ls.oneIn(30) {
			u.For = wire.MadeFor{Reference: wire.MarkOf(wire.HashToken(ls.name("manifest", 2)))}
		}
		if ls.oneIn(50) { // for a class whose append has been undone
			u.Positives = ls.bytesBelow(len(s.Exchanges[u.Exchange].Classes)+1, 6)
		}
	case c.RecordScore != nil:
		c.RecordScore.Renews = mostly()
		if ls.oneIn(4) {
			c.RecordScore.Doubted = []uint16{0}
		}
		if (c.RecordScore.By.Exchange+c.RecordScore.ValidationSerial)%3 == 0 { // a set whose labels fit nobody
			c.RecordScore.Losses = several(len(c.RecordScore.Losses), func() uint32 { return 995 + ls.random.Uint32N(40) })
		}
		if ls.oneIn(6) {
			c.RecordScore.ValidationSerial -= min(c.RecordScore.ValidationSerial, 1)
		}
	case c.SetPlan != nil && mostly():
		c.SetPlan.Shards = s.Exchanges[c.SetPlan.By.Exchange].Shards - ls.random.Uint32N(4)/3
	case c.RegisterModels != nil:
		m := c.RegisterModels
		m.AfterRestore, m.Models.AskedAtMs = mostly(), ls.now.UnixMilli()
		if at := ls.now.UnixMilli() - ls.random.Int64N(20_000); mostly() {
			m.Models.Made = []wire.Made{{Knew: ls.made / uint64(8+ls.random.IntN(2)), AtMs: at, LatestMs: at * ls.random.Int64N(2)}}
		}
	case c.RecordQuality != nil && ls.oneIn(2):
		verdict := &exchange.AuditVerdict{Awaited: ls.oneIn(4)}
		if ls.oneIn(2) {
			classes := len(s.Exchanges[c.RecordQuality.Exchange].Classes)
			verdict.Misfits, verdict.OnOneWord = []uint16{uint16(ls.random.IntN(classes))}, ls.oneIn(2)
		}
		c.RecordQuality.Verdict = verdict
	case c.RecallGeneration != nil:
		c.RecallGeneration.Time, c.RecallGeneration.HalfwaySuffices = ls.now, mostly()
	}
}

func (ls *level2Script) ofLevel2(s *exchange.State, e *exchange.Exchange) exchange.Command {
	ls.made++
	site, _ := s.Principal(e.Sites[ls.random.IntN(len(e.Sites))].TokenHash)
	now := e.Clock()
	ls.seen[e.ID] = append(ls.seen[e.ID], wire.Seen{Generation: now.Generation, Proof: now.Proof})
	seen := ls.seen[e.ID][ls.random.IntN(len(ls.seen[e.ID]))]
	op := func(a exchange.AdminOp) exchange.Command {
		a.Exchange = e.Name
		c := ls.adminOp(s, a)
		ls.fit(s, &c)
		ls.extend(s, &c)
		return c
	}
	switch roll := ls.random.IntN(24); {
	case roll == 0:
		return op(exchange.AdminOp{Change: &wire.ExchangeChange{SettleGeneration: ls.oneIn(2), ConfirmRepeated: ls.oneIn(2)}})
	case roll == 1 && ls.oneIn(3):
		return op(exchange.AdminOp{Delete: &struct{}{}})
	case roll == 2 && ls.oneIn(2):
		settings := ls.newExchange(ls.random.IntN(len(s.Exchanges))) // a deleted one's name, with luck
		return op(exchange.AdminOp{Create: settings})
	case roll < 5 && e.ItemsPerShard == largeShard:
		return op(exchange.AdminOp{Audit: protectingAudit(len(e.Classes))})
	case roll < 9:
		mute := &wire.MuteChange{Class: e.Classes[ls.random.IntN(len(e.Classes))], Undo: ls.oneIn(2)}
		amendment := []wire.Amendment{{Mute: mute}, {Withdraw: new(false)}, {Withdraw: new(false), TokenHash: wire.HashToken(ls.now.String())}}[ls.random.IntN(3)]
		return op(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: e.Sites[ls.random.IntN(len(e.Sites))].Name, Amendment: amendment}})
	case roll < 14:
		return exchange.Command{RecallGeneration: &exchange.RecallGeneration{By: site, Seen: seen, Time: ls.now, HalfwaySuffices: true}}
	}
	return exchange.Command{HearSite: &exchange.HearSite{By: site, HasTold: !ls.oneIn(4), Seen: seen}}
}
