package logbackup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// kindsOfCommand names every command and every action, by reflection, so that a new one is drawn too.
func kindsOfCommand() (kinds []string) {
	for _, record := range []reflect.Type{reflect.TypeFor[exchange.Command](), reflect.TypeFor[exchange.AdminOp]()} {
		for field := range record.Fields() {
			if field.Type.Kind() == reflect.Pointer && field.Name != "AdminOp" && field.Name != "After" {
				kinds = append(kinds, field.Name)
			}
		}
	}
	return kinds
}

func pick[T any](p *play, choices ...T) T { return choices[p.IntN(len(choices))] }

func (p *play) name(kind string) string { return fmt.Sprint(kind, "-", p.nonce) }

func (p *play) token() wire.Digest { return wire.HashToken(fmt.Sprint("token ", p.Uint64())) }

func (p *play) bytes(n int, below int) (b []byte) {
	for range n {
		b = append(b, byte(p.IntN(below)))
	}
	return b
}

func (p *play) creating(name string) exchange.AdminOp {
	n := wire.NewExchange{Settings: wire.Settings{
		Name: name, Classes: []string{"a", "b"}, Shards: 3, ItemsPerShard: 4, GenerationPeriod: wire.Duration(2 * time.Second),
		StalenessBound: new(pick[uint32](p, 1, 3, 16)), ParticipationPercent: new(uint32(0)),
	}}
	if p.IntN(4) > 0 {
		n.ValidationLabels = bytes.Repeat([]byte{0, 1}, 4)
	}
	return exchange.AdminOp{Create: &n}
}

func (p *play) enrolling(role wire.Role) exchange.AdminOp {
	n := wire.Enrolment{Name: p.name(string(role)), TokenHash: p.token()}
	if role == wire.RoleSite {
		n.Kind, n.Region = pick(p, wire.Hospital, wire.Clinic), pick(p, "north", "south")
	}
	return exchange.AdminOp{Enrol: &exchange.Enrol{Role: role, List: []wire.Enrolment{n}}}
}

// site gives one of either of the first two exchanges, and mostly one that may upload.
func (p *play) site() (*exchange.Exchange, exchange.Principal) {
	e := p.state.Exchanges[p.IntN(2)]
	if e.Deleted {
		e = p.state.Exchanges[0]
	}
	id := p.IntN(len(e.Sites))
	return e, exchange.Principal{Role: wire.RoleSite, Name: e.Sites[id].Name, Exchange: e.ID, ID: uint32(id), Serial: e.Sites[id].Serial}
}

// revision is a site's latest, or at times the next. Revisions leave room between them for uploads that are sent again.
func (p *play) revision(by exchange.Principal) uint64 {
	key := [2]uint32{by.Exchange, by.ID}
	if p.revisions[key] == 0 || p.IntN(3) == 0 {
		p.revisions[key] += 10
	}
	return p.revisions[key]
}

// upload sends a batch: new uploads, retries, conflicts, stale and future ones, narrow ones, those of fixed models, and equal contents.
func (p *play) upload() {
	var uploads []exchange.Upload
	for range 1 + p.IntN(4) {
		e, by := p.site()
		if e.Sites[by.ID].Revoked {
			continue
		}
		classes, generation := pick(p, 2, len(e.Classes)), max(e.Generation, 3)-pick[uint32](p, 0, 0, 0, 1, 2)
		if e.Generation < 3 {
			generation = pick(p, 1, e.Generation, e.Generation, e.Generation+1)
		}
		positives, values := p.bytes(classes, 60), p.bytes(classes*int(e.ItemsPerShard), 256)
		if p.IntN(8) == 0 {
			positives, values = bytes.Repeat([]byte{5}, classes), make([]byte, len(values))
		}
		content := wire.NewContent(generation, positives, values)
		p.payloads[content.Digest()] = content
		uploads = append(uploads, exchange.Upload{
			Exchange: e.ID, Site: by.ID, Serial: by.Serial, Shard: p.Uint32N(e.Shards), Revision: p.revision(by), Generation: generation,
			Digest: content.Digest(), Positives: positives, For: wire.MadeFor{Fixed: p.IntN(20) == 0}, KeepsFate: true,
		})
	}
	if len(p.sent) > 0 && p.IntN(5) == 0 {
		uploads = append(uploads, pick(p, p.sent...).Upload)
	}
	record := p.record(uploads...)
	if p.IntN(15) == 0 {
		record.Epoch++ // it is void, and must stay so
	}
	for i, v := range p.apply(exchange.Command{Record: record}).Verdicts {
		if v.Refusal == nil && !v.Retried {
			p.sent = append(p.sent, receipted{uploads[i], v.Version})
			p.drawn["Record"]++
		}
	}
}

// lose has an inquiry declare one upload lost, which its site then sends again.
func (p *play) lose() {
	if len(p.sent) == 0 {
		return
	}
	digests, epoch := []wire.Digest{pick(p, p.sent...).Digest}, p.mark.Membership.Epoch
	inquiry := p.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Epoch: epoch, By: "node1", Payloads: digests}}).Inquiry
	lost := p.apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Epoch: epoch, Inquiry: inquiry, Payloads: digests}}).Lost
	for _, r := range p.sent {
		e := p.state.Exchanges[r.Exchange]
		if !slices.Contains(lost, wire.ReceiptID{Exchange: e.Name, Shard: r.Shard, Version: r.version, Site: e.Sites[r.Site].Name}) {
			continue
		}
		p.drawn["OpenInquiry"]++
		p.drawn["DeclareLost"]++
		r.Revision, r.Serial = r.Revision+1, e.Sites[r.Site].Serial
		v := p.apply(exchange.Command{Record: p.record(r.Upload)}).Verdicts[0]
		if v.Refusal == nil {
			p.sent = append(p.sent, receipted{r.Upload, v.Version})
		}
	}
}

func (p *play) drawCommand() {
	switch n := p.IntN(100); {
	case n < 35:
		p.upload()
	case n < 50:
		p.tick(pick[uint64](p, 250, 1000))
		p.drawn["Tick"]++
	case n < 60:
		p.draw("RecordScore")
	case n < 72:
		p.draw(pick(p, "Amend", "Amend", "Change"))
	default:
		p.draw(pick(p, kindsOfCommand()...))
	}
}

func (p *play) draw(kind string) {
	e, by := p.site()
	classes := len(e.Classes)
	var c exchange.Command
	switch kind {
	case "Record", "Tick", "LogSaved":
		return // these have turns of their own
	case "OpenInquiry", "DeclareLost":
		p.lose()
		return
	case "Piece", "Staged":
		encoded := must(json.Marshal(p.enrolling(wire.RoleReader)))
		digest := wire.Digest(sha256.Sum256(encoded))
		p.apply(exchange.Command{Piece: &exchange.Piece{Of: digest, Bytes: encoded[:9]}})
		if p.IntN(2) == 0 && len(p.moments) > 0 {
			p.saveAndNote()
		}
		p.apply(exchange.Command{Piece: &exchange.Piece{Of: digest, Offset: 9, Bytes: encoded[9:]}})
		c.AdminOp = p.stamp(e.Name, exchange.AdminOp{Staged: &digest})
	case "SetPlan":
		c.SetPlan = &exchange.SetPlan{By: by, After: e.Sites[by.ID].Plans, Plan: p.bytes(2, 4), Shards: e.Shards}
	case "RegisterModels":
		model := wire.Model{ID: p.Uint64(), Revision: p.revision(by), Generation: e.Generation, Fixed: p.IntN(4) == 0}
		c.RegisterModels = &exchange.RegisterModels{By: by, Models: wire.Models{Models: []wire.Model{model}}, AfterRestore: true}
	case "RecordScore":
		score := &exchange.RecordScore{ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: e.Validation.Serial, Revision: p.revision(by), Generation: e.Generation}}
		for range classes {
			score.Scale, score.Offset = append(score.Scale, uint8(5+p.IntN(9))), append(score.Offset, int8(p.IntN(15)-7))
			score.Losses = append(score.Losses, 300+p.Uint32N(600))
		}
		c.RecordScore = score
	case "RecordTurnedAway":
		c.RecordTurnedAway = &exchange.RecordTurnedAway{By: by, Generation: e.Generation}
	case "RecordQuality":
		c.RecordQuality = &exchange.RecordQuality{Exchange: e.ID, After: e.QualityRecords, Failing: []exchange.SiteClass{{Site: by.ID, Class: uint16(p.IntN(classes))}}}
	case "RecordTriage":
		c.RecordTriage = &exchange.RecordTriage{By: by, ValidationSerial: e.Validation.Serial, Digest: p.token(), AUROCs: make([]prediction.AUROC, classes)}
	case "RecallGeneration":
		c.RecallGeneration = &exchange.RecallGeneration{By: by, Seen: wire.Seen{Generation: e.Generation, Proof: e.Clock().Proof}}
	case "HearSite":
		c.HearSite = &exchange.HearSite{By: by, HasTold: true}
	case "SetLevel":
		c.SetLevel = &exchange.SetLevel{Level: wire.NewestLevel}
	case "BeginIncarnation":
		c.BeginIncarnation = &exchange.BeginIncarnation{After: p.state.Incarnation, Incarnation: p.state.Incarnation + 1, Time: p.now()}
	case "Genesis": // an override at a node that has the whole log
		p.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: p.state.Admin.TokenHash, Incarnation: p.state.Incarnation + 1, Time: p.now()}})
		p.drawn[kind]++
		p.act("", exchange.AdminOp{Open: &struct{}{}})
		return
	case "Join":
		invitation := &wire.Invitation{SecretHash: p.token(), Lifetime: wire.Duration(time.Hour)}
		p.apply(exchange.Command{AdminOp: p.stamp(e.Name, amending(by.Name, wire.Amendment{Invite: invitation}))})
		join := &exchange.Join{Name: by.Name, SecretHash: invitation.SecretHash, TokenHash: p.token()}
		c.AdminOp = p.stamp(e.Name, exchange.AdminOp{Join: join})
		c.AdminOp.By, _ = p.state.CheckJoin(e.Name, join, p.now())
	default:
		c = p.action(kind, e, by)
	}
	if p.apply(c).Refusal == nil {
		p.drawn[kind]++
	}
}

func amending(site string, a wire.Amendment) exchange.AdminOp {
	return exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: site, Amendment: a, NotesFormerKind: a.Kind != ""}}
}

func (p *play) action(kind string, e *exchange.Exchange, site exchange.Principal) (c exchange.Command) {
	var a exchange.AdminOp
	classes, of := len(e.Classes), e.Name
	switch kind {
	case "Create":
		a = p.creating(p.name("exchange"))
	case "Delete":
		of = p.state.Exchanges[1+p.IntN(len(p.state.Exchanges)-1)].Name
		a = exchange.AdminOp{Delete: &struct{}{}, KeepsMuted: true}
	case "Change":
		a.Change = new(pick(p,
			wire.ExchangeChange{StalenessBound: new(1 + p.Uint32N(8))}, wire.ExchangeChange{HalfLife: new(1 + p.Uint32N(8))},
			wire.ExchangeChange{GenerationPeriod: wire.Duration(pick(p, time.Second, 3*time.Second))}, wire.ExchangeChange{Shards: e.Shards + 1},
			wire.ExchangeChange{AddClasses: []string{p.name("class")}}, wire.ExchangeChange{ForbidFixedModels: new(p.IntN(3) == 0)},
		))
	case "Enrol":
		a = p.enrolling(pick(p, wire.RoleSite, wire.RoleReader))
	case "Amend":
		mute := wire.Amendment{Mute: &wire.MuteChange{Class: pick(p, e.Classes...), Undo: p.IntN(2) == 0, ReachesUndone: true}}
		admission := wire.Amendment{Withdraw: new(false)}
		a = amending(site.Name, pick(p, mute, mute, mute, admission, admission, admission,
			wire.Amendment{Revoke: true}, wire.Amendment{TokenHash: p.token()}, wire.Amendment{Withdraw: new(true)}, wire.Amendment{Withdraw: new(true), Erase: true},
			wire.Amendment{PositivesCap: new(1 + p.Uint32N(40))}, wire.Amendment{QuotaBytes: new(uint64(1<<30 + p.IntN(9)))},
			wire.Amendment{Kind: pick(p, wire.Hospital, wire.Clinic)}, wire.Amendment{Region: new(pick(p, "north", "south", "east"))},
		))
	case "Manifest":
		a.Manifest = new(p.token())
	case "Validation":
		a.Validation = &wire.ValidationSet{Name: p.name("set"), Labels: bytes.Repeat([]byte{0, 1}, classes*(1+p.IntN(3)))}
		if e.StateClasses(a.Validation) != nil {
			a.Validation.Classes = 0
		}
	case "Audit":
		a.Audit, a.AwaitsUploads = pick(p, &wire.AuditChange{Clear: true}, &wire.AuditChange{Items: []uint64{p.Uint64N(12)}, Labels: p.bytes(classes, 2)}), true
	case "AdminTokenHash":
		a.AdminTokenHash, a.RevokeAdmins = new(p.token()), p.IntN(2) == 0
	case "AddUser":
		a.AddUser = &wire.NewUser{Name: pick(p, "ann", "bob", "cy"), Role: pick(p, wire.RoleAdmin, wire.RoleViewer), TokenHash: p.token()}
	case "ChangeUser":
		a.ChangeUser = &exchange.ChangeUser{Name: pick(p, "ann", "bob", "cy"), UserChange: pick(p, wire.UserChange{Revoke: true}, wire.UserChange{TokenHash: p.token()})}
	case "BackedUp":
		a.BackedUp = &wire.SavedBackup{Time: p.now(), Checksum: p.token()}
	default: // a kind that has no case above is drawn empty, and counts even if that is refused
		p.drawn[kind]++
		field := reflect.ValueOf(&a).Elem().FieldByName(kind)
		isAction := field.IsValid()
		if !isAction {
			field = reflect.ValueOf(&c).Elem().FieldByName(kind)
		}
		field.Set(reflect.New(field.Type().Elem()))
		if !isAction {
			return c
		}
	}
	return exchange.Command{AdminOp: p.stamp(of, a)}
}
