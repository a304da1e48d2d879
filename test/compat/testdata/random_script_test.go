package fsm

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/wire"
)

// The random logs from level 1 on are drawn with this file.

type pinnedLog struct {
	Commands              [][]byte
	Hashes                []uint64
	Outcomes              []string
	Start, Mark, Snapshot []byte
}

func snapshotOfRig(r *rig) []byte {
	_, rows, err := r.Snapshot()
	must(0, err)
	defer rows.Close()
	return must(io.ReadAll(rows))
}

func (l *pinnedLog) draw(r *rig, script *fullScript, commands int) {
	for range commands {
		b := script.next(r.state).Encode()
		switch at := script.made % 700; {
		case at == 0: // an override
			b = exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: r.state.Admin.TokenHash, Incarnation: r.state.Incarnation + 1}}.Encode()
		case at > 685:
			b = append(exchange.InDoubt(r.state.Incarnation+1), b...)
		}
		l.apply(r, b)
	}
	l.Snapshot = snapshotOfRig(r)
}

// apply words an outcome as describe does in replay_test.go.
func (l *pinnedLog) apply(r *rig, command []byte) exchange.Outcome {
	l.Mark = replica.Mark{Membership: r.members}.Encode()
	entries := []ledger.Entry{{Index: r.Mark().Index + 1, Command: command, Membership: r.members}}
	r.Apply(entries, ledger.Mark{Index: entries[0].Index, Opaque: l.Mark})
	o := entries[0].Result.(exchange.Outcome)
	reason := func(r *wire.Refusal) (reason wire.Reason) {
		if r != nil {
			reason = r.Reason
		}
		return reason
	}
	outcome := fmt.Sprint(reason(o.Refusal), " ", o.Inquiry, o.Lost)
	for _, n := range o.Numbered {
		outcome += fmt.Sprint(" ", n.Revision)
	}
	for _, v := range o.Verdicts {
		outcome += fmt.Sprint(" ", v.Version, v.InDoubt, v.Retried, " ", reason(v.Refusal))
	}
	l.Commands, l.Hashes, l.Outcomes = append(l.Commands, command), append(l.Hashes, r.state.Hashes.State), append(l.Outcomes, outcome)
	return o
}

// fullScript adds the commands of level 1 to randomScript's.
type fullScript struct {
	randomScript
	// seen has, by exchange, the generations that sites may remember.
	seen map[uint32][]wire.Seen
	// earlier commands come again, as late copies do. waiting ones come next.
	earlier, waiting []exchange.Command
}

func (fs *fullScript) next(s *exchange.State) (c exchange.Command) {
	c = fs.randomScript.next(s)
	switch {
	case len(fs.waiting) > 0:
		c, fs.waiting = fs.waiting[0], fs.waiting[1:]
		return c
	case c.Genesis != nil || s.Incarnation == 0 || len(s.Existing()) < scriptExchanges:
	case fs.oneIn(25) && len(fs.earlier) > 0:
		if c := fs.earlier[fs.random.IntN(len(fs.earlier))]; fs.isKnownTo(s, c) {
			if c.AdminOp != nil && fs.oneIn(2) { // the same request, from another node
				c.AdminOp = new(*c.AdminOp)
				c.AdminOp.AdminOpID = exchange.AdminOpID{StampMs: s.ClockMs, Nonce: fs.made}
			}
			return c
		}
	case fs.oneIn(4):
		if e := s.Existing()[fs.random.IntN(scriptExchanges)]; len(e.Sites) >= scriptSites && s.Level >= wire.Level1 {
			c = fs.ofLevel1(s, e)
		}
	}
	fs.fit(s, &c)
	if c.Record != nil || c.AdminOp != nil {
		fs.earlier = append(fs.earlier[max(len(fs.earlier)-150, 0):], c)
	}
	return c
}

// isKnownTo is false of an upload that no node would propose, since a restore has undone what it names.
func (fs *fullScript) isKnownTo(s *exchange.State, c exchange.Command) bool {
	if c.Record == nil {
		return true
	}
	u := c.Record.Uploads[0]
	if int(u.Exchange) >= len(s.Exchanges) {
		return false
	}
	e := s.Exchanges[u.Exchange]
	return int(u.Site) < len(e.Sites) && u.Shard < e.Shards && (len(u.Positives) == 1 || len(u.Positives) == len(e.Classes))
}

func (fs *fullScript) oneIn(n int) bool { return fs.random.IntN(n) == 0 }

func (fs *fullScript) name(prefix string, of int) string {
	return fmt.Sprint(prefix, fs.random.IntN(of))
}

// token is one of so few that ended ones are offered again.
func (fs *fullScript) token() wire.Digest { return wire.HashToken(fs.name("token", 60)) }

func (fs *fullScript) seconds(least, most int) wire.Duration {
	return wire.Duration(time.Duration(least+fs.random.IntN(most-least+1)) * time.Second)
}

func several[T any](n int, draw func() T) (all []T) {
	for range n {
		all = append(all, draw())
	}
	return all
}

func joined[T any](n int, draw func() []T) []T { return slices.Concat(several(n, draw)...) }

func (fs *fullScript) bytesBelow(n, limit int) []byte {
	return several(n, func() byte { return byte(fs.random.IntN(limit)) })
}

// fit gives a command the present administrator, and the shape of its exchange.
func (fs *fullScript) fit(s *exchange.State, c *exchange.Command) {
	switch {
	case c.Genesis != nil && s.Admin.Name != "":
		c.Genesis.Level = s.Level
	case c.AdminOp != nil:
		a := c.AdminOp
		a.By, _ = s.Principal(s.Admin.TokenHash)
		for _, u := range s.Users {
			if user, _ := s.Principal(u.TokenHash); user.Role == wire.RoleAdmin && fs.oneIn(2) {
				a.By = user
			}
		}
		a.Time = time.Unix(1_800_000_000+int64(s.ClockMs/1000), 0).UTC()
		if fs.oneIn(3) {
			a.Request, a.After = fs.made, new(s.Point())
			a.After.Commands -= min(a.After.Commands, fs.random.Uint64N(8)/6*3)
		}
		if e, unknown := s.Exchange(a.Exchange); unknown == nil && a.Validation != nil {
			a.Validation.Labels = append(bytes.Repeat([]byte{1}, len(e.Classes)), make([]byte, len(e.Classes))...)
		}
		if a.Audit != nil && fs.oneIn(3) {
			action := must(json.Marshal(exchange.AdminOp{Audit: a.Audit}))
			a.Audit, a.Staged = nil, new(wire.Digest(sha256.Sum256(action)))
			fs.waiting = append(fs.waiting, *c)
			*c = exchange.Command{Piece: &exchange.Piece{Of: *a.Staged, Bytes: action}}
		}
	case c.Record != nil:
		u := &c.Record.Uploads[0]
		e := s.Exchanges[u.Exchange]
		u.Shard = fs.random.Uint32N(e.Shards)
		if fs.oneIn(300) {
			u.Revision = 1 << 62
		}
		if !fs.oneIn(5) {
			u.Positives = fs.bytesBelow(len(e.Classes), 6)
		}
		if s.Level >= wire.Level1 && fs.oneIn(6) {
			u.For = wire.MadeFor{Identity: e.Identity + wire.Mark(fs.random.IntN(5)/4), Fixed: fs.oneIn(3)}
			if fs.oneIn(3) {
				u.For.Reference = wire.MarkOf(wire.HashToken(fs.name("manifest", 2)))
			}
		}
	case c.RecordScore != nil:
		score, n := c.RecordScore, len(s.Exchanges[c.RecordScore.By.Exchange].Classes)
		score.Level = s.Level
		score.Scale = several(n, func() uint8 { return uint8(14 + fs.random.IntN(4)) })
		score.Offset = several(n, func() int8 { return int8(fs.random.IntN(3)) })
		score.Losses = several(n, func() uint32 { return 800 + fs.random.Uint32N(200) })
		score.Predictions.Positives, score.Predictions.Values = fs.bytesBelow(n, 6), fs.bytesBelow(2*n, 256)
		score.Predictions.AUROCs = joined(n, fs.aurocs)
	case c.RecordQuality != nil:
		q, n := c.RecordQuality, len(s.Exchanges[c.RecordQuality.Exchange].Classes)
		q.Figures.Consensus, q.Figures.Best = joined(n, fs.aurocs), joined(n, fs.aurocs)
		q.BestSites = several(n+1, func() uint32 { return q.Sites[0].Site })
		if s.Level >= wire.Level1 && fs.oneIn(3) {
			q.Failing = []exchange.SiteClass{{Site: q.Sites[0].Site, Class: uint16(fs.random.IntN(n))}}
		}
	case c.RegisterModels != nil && s.Level >= wire.Level1:
		models := &c.RegisterModels.Models
		models.Models[0].Fixed = fs.oneIn(4)
		if fs.oneIn(3) {
			models.Above, models.AboveIsParent = fs.made/9, fs.oneIn(2)
		}
	case c.RecordTriage != nil:
		c.RecordTriage.AUROCs = joined(len(s.Exchanges[c.RecordTriage.By.Exchange].Classes)+fs.random.IntN(8)/7, fs.aurocs)
	}
}

// triageScore asks by whichever method the release has.
func triageScore(e any, of exchange.Principal) exchange.TriageScore {
	if older, is := e.(interface {
		TriageScore(exchange.Principal) exchange.TriageScore
	}); is {
		return older.TriageScore(of)
	}
	return e.(interface {
		ScoreBefore(*exchange.RecordTriage) exchange.TriageScore
	}).ScoreBefore(&exchange.RecordTriage{By: of})
}

func (fs *fullScript) ofLevel1(s *exchange.State, e *exchange.Exchange) exchange.Command {
	id := fs.random.IntN(len(e.Sites))
	name := e.Sites[id].Name
	site, _ := s.Principal(e.Sites[id].TokenHash)
	member := site
	if len(e.Readers) > 0 && fs.oneIn(3) {
		member, _ = s.Principal(e.Readers[fs.random.IntN(len(e.Readers))].TokenHash)
	}
	op := func(a exchange.AdminOp) exchange.Command {
		a.Exchange = e.Name
		return fs.adminOp(s, a)
	}
	amend := func(a wire.Amendment) exchange.Command {
		return op(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: a}})
	}
	change := func(c wire.ExchangeChange) exchange.Command { return op(exchange.AdminOp{Change: &c}) }
	invitation := &wire.Invitation{SecretHash: wire.HashToken("secret"), Lifetime: fs.seconds(0, 60)}
	manifest := func() wire.Digest { return wire.HashToken(fs.name("manifest", 3)) }
	now := e.Clock()
	fs.seen[e.ID] = append(fs.seen[e.ID], wire.Seen{Generation: now.Generation, Proof: now.Proof})

	switch fs.random.IntN(31) {
	case 0, 1, 2:
		return amend(wire.Amendment{Mute: &wire.MuteChange{Class: e.Classes[fs.random.IntN(len(e.Classes))], Undo: fs.oneIn(2)}})
	case 3:
		return amend(wire.Amendment{Kind: []string{wire.Clinic, wire.Hospital}[fs.random.IntN(2)], Region: new(fs.name("r", 3))})
	case 4:
		return amend(wire.Amendment{Revoke: fs.oneIn(2)})
	case 5, 6:
		return amend(wire.Amendment{TokenHash: fs.token()})
	case 7:
		return amend(wire.Amendment{Invite: invitation})
	case 8, 9:
		return op(exchange.AdminOp{Join: &exchange.Join{Name: name, SecretHash: invitation.SecretHash, TokenHash: fs.token()}})
	case 10:
		list := []wire.Enrolment{{Name: fs.name("site", 4), TokenHash: fs.token(), Invite: invitation}}
		return op(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})
	case 11:
		list := []wire.Enrolment{{Name: fs.name("reader", 3), TokenHash: fs.token()}}
		return op(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleReader, List: list}})
	case 12:
		a := []wire.Amendment{{Revoke: true}, {TokenHash: fs.token()}}[fs.random.IntN(2)]
		return op(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleReader, Name: fs.name("reader", 3), Amendment: a}})
	case 13:
		return change(wire.ExchangeChange{StalenessBound: new(fs.random.Uint32N(8))})
	case 14:
		return change(wire.ExchangeChange{HalfLife: new(fs.random.Uint32N(5)), GenerationPeriod: fs.seconds(0, 3)})
	case 15:
		return change(wire.ExchangeChange{ReceiptRetention: fs.seconds(3, 15), PayloadRetention: fs.seconds(1, 4)})
	case 16:
		return change(wire.ExchangeChange{AddClasses: several(1+fs.random.IntN(2), func() string { return fs.name("c", 4) })})
	case 17:
		c := wire.ExchangeChange{Shards: e.Shards - 1 + fs.random.Uint32N(3)}
		if fs.oneIn(2) {
			c.Manifest = &wire.ManifestExtension{Digest: manifest(), Extends: manifest()}
		}
		return change(c)
	case 18:
		return change(wire.ExchangeChange{ForbidFixedModels: new(fs.oneIn(2)), SiteQuotaBytes: fs.random.Uint64N(3) << 20, Archives: new(fs.name("https://example.org/", 2))})
	case 19:
		return change([]wire.ExchangeChange{
			{SmallCopy: &wire.SmallCopy{Manifest: manifest()}},
			{ValidationManifest: &wire.ValidationManifest{Set: e.Validation.Name, Digest: manifest()}},
		}[fs.random.IntN(2)])
	case 20:
		return op(exchange.AdminOp{Manifest: new(manifest())})
	case 21, 22:
		if fs.oneIn(5) {
			return op(exchange.AdminOp{Audit: &wire.AuditChange{Clear: true}})
		}
		return op(exchange.AdminOp{Audit: &wire.AuditChange{Items: []uint64{fs.random.Uint64N(uint64(e.Shards) + 1)}, Labels: fs.bytesBelow(len(e.Classes), 2)}})
	case 23:
		role := []wire.Role{wire.RoleAdmin, wire.RoleAdmin, wire.RoleAuditor, wire.RoleViewer, wire.RoleBackup}[fs.random.IntN(5)]
		return fs.adminOp(s, exchange.AdminOp{AddUser: &wire.NewUser{Name: fs.name("user", 4), Role: role, TokenHash: fs.token(), Lifetime: fs.seconds(0, 2) * 30}})
	case 24, 25:
		c := []wire.UserChange{{Revoke: true}, {TokenHash: fs.token()}, {TokenHash: fs.token(), Lifetime: new(fs.seconds(0, 2) * 30)}}[fs.random.IntN(3)]
		return fs.adminOp(s, exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: fs.name("user", 4), UserChange: c}})
	case 26:
		switch fs.random.IntN(7) {
		case 0:
			return op(exchange.AdminOp{Delete: &struct{}{}})
		case 1, 2, 3:
			return fs.adminOp(s, exchange.AdminOp{AdminTokenHash: new(fs.token())})
		}
		return fs.adminOp(s, exchange.AdminOp{BackedUp: &wire.SavedBackup{Time: time.Unix(1_800_000_000+int64(fs.made), 0).UTC(), Checksum: fs.digest()}})
	case 27, 28:
		if member.Role != "" {
			after := triageScore(e, member).Serial
			return exchange.Command{RecordTriage: &exchange.RecordTriage{By: member, After: after, ValidationSerial: e.Validation.Serial, Digest: fs.digest()}}
		}
	case 29:
		sets := several(2+fs.random.IntN(2), func() []byte { return append(fs.bytesBelow(1, 16), make([]byte, (e.Shards-1)/8)...) })
		return exchange.Command{SetPlan: &exchange.SetPlan{By: site, After: e.Sites[id].Plans + fs.random.Uint64N(5)/4, Plan: bytes.Join(sets, nil)}}
	}
	seen := fs.seen[e.ID][fs.random.IntN(len(fs.seen[e.ID]))]
	if fs.oneIn(2) {
		seen = wire.Seen{Generation: e.Generation + fs.random.Uint32N(4)}
	}
	return exchange.Command{RecallGeneration: &exchange.RecallGeneration{By: member, Seen: seen}}
}
