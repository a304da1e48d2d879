package exchange_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// TestTranscripts runs each file of testdata twice: straight through, and with a restart after every line.
func TestTranscripts(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
			if strings.Contains(path, "fuzz") {
				return
			}
			s := &script{harness: newHarness(t), tokens: map[string]exchange.Principal{}}
			datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
				if s.d = d; restarts {
					s.restart()
				}
				return s.run()
			})
		})
	}
}

type script struct {
	*harness
	d *datadriven.TestData
	// current is the exchange created last; tokens is who each token was when first used.
	current  string
	tokens   map[string]exchange.Principal
	adminOps []exchange.Command
}

func arg[T any](s *script, key string, otherwise T) T {
	s.d.MaybeScanArgs(s.t, key, &otherwise)
	return otherwise
}

func (s *script) duration(key string, otherwise time.Duration) wire.Duration {
	return wire.Duration(arg(s, key, otherwise))
}

func (s *script) number(key string, otherwise int) uint32 { return uint32(arg(s, key, otherwise)) }

func (s *script) run() string {
	name := arg(s, "exchange", s.current)
	e, _ := s.state.Exchange(name)
	site, shard := arg(s, "site", ""), s.number("shard", 0)
	switch s.d.Cmd {
	case "create":
		s.current = name
		n := wire.NewExchange{Settings: wire.Settings{
			Name: name, Classes: arg(s, "classes", []string{"a", "b"}), Shards: s.number("shards", 2), ItemsPerShard: 4,
			GenerationPeriod: s.duration("period", time.Second), ReceiptRetention: s.duration("horizon", time.Hour),
			StalenessBound: new(s.number("bound", 2)), ParticipationPercent: new(s.number("participation", 0)),
			PayloadRetention: s.duration("window", 0), SiteQuotaBytes: arg(s, "quota", uint64(0)),
		}}
		if s.d.HasArg("validation") {
			n.ValidationLabels = []byte{0, 1, 1, 0}
		}
		defer s.step(1)
		return s.administer(name, exchange.AdminOp{Create: &n})
	case "enrol":
		en := &exchange.Enrol{Role: wire.RoleSite}
		for _, n := range arg(s, "sites", []string{}) {
			en.List = append(en.List, wire.Enrolment{Name: n, Kind: arg(s, "kind", ""), Region: arg(s, "region", ""), TokenHash: wire.HashToken(name + arg(s, "token", n))})
		}
		return s.administer(name, exchange.AdminOp{Enrol: en})
	case "amend":
		a := &exchange.Amend{Role: wire.RoleSite, Name: site, Amendment: wire.Amendment{Revoke: s.d.HasArg("revoke")}}
		if s.d.HasArg("token") {
			a.TokenHash = wire.HashToken(name + arg(s, "token", ""))
		}
		if s.d.HasArg("cap") {
			a.PositivesCap = new(s.number("cap", 0))
		}
		if s.d.HasArg("quota") {
			a.QuotaBytes = new(arg(s, "quota", uint64(0)))
		}
		a.Erase = s.d.HasArg("erase")
		if s.d.HasArg("withdraw") {
			a.Withdraw = new(arg(s, "withdraw", true))
		}
		return s.administer(name, exchange.AdminOp{Amend: a})
	case "change":
		return s.administer(name, exchange.AdminOp{Change: &wire.ExchangeChange{SiteQuotaBytes: arg(s, "quota", uint64(0))}})
	case "use":
		d := e.DescribeSite(s.principal(e).ID)
		return fmt.Sprintf("%d of %d bytes, %d of them in the archive", d.UsedBytes, d.QuotaBytes, d.ArchiveBytes)
	case "payloads":
		return fmt.Sprintf("%d in use", len(s.uses))
	case "turn-away":
		record := exchange.RecordTurnedAway{By: s.principal(e), Generation: s.number("generation", int(e.Generation))}
		return outcome(s.apply(exchange.Command{RecordTurnedAway: &record}).Refusal)
	case "repeat-act":
		return outcome(s.apply(s.adminOps[len(s.adminOps)-arg(s, "back", 1)]).Refusal)
	case "audit-log":
		s.saveAll()
		return lines(s.saved.AuditEntries, func(a wire.AuditEntry) string { return a.What })
	case "wait":
		for left := arg(s, "for", time.Second); left > 0; left -= 250 * time.Millisecond {
			s.step(250)
		}
		s.saveAll()
		return fmt.Sprintf("generation %d, oldest accepted %d", e.Generation, e.Clock().OldestAccepted)
	case "step":
		s.apply(exchange.Command{Tick: &exchange.Tick{FromMs: arg(s, "from", uint64(0)), StepMs: arg(s, "by", uint64(0))}})
		return fmt.Sprintf("clock %d, generation %d", s.state.ClockMs, e.Generation)
	case "restore":
		s.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: s.number("history", 1)}})
		return "ok"
	case "submit":
		return s.submitLine(e, shard)
	case "score":
		return s.scoreLine(e)
	case "replace-validation":
		set := &wire.ValidationSet{Name: arg(s, "name", ""), Labels: labelsOf(arg(s, "labels", []int{1, 0, 0, 0, 1, 1}))}
		return s.administer(name, exchange.AdminOp{Validation: set})
	case "bar":
		return fmt.Sprint(e.ReferenceLoss(0), e.ReferenceLoss(1))
	case "calibrations":
		return fmt.Sprintf("%d kept", e.KeptCalibrations())
	case "standing":
		return lines(wording.SiteStatus(e, s.principal(e).ID).Weights, func(w wire.Weight) string {
			return strings.TrimSpace(fmt.Sprintf("%s: positives %d, quality %d %s", w.Class, w.Positives, w.Quality, w.Why))
		})
	case "read":
		return s.readLine(e, shard)
	case "fate":
		trail, _ := e.Trail(shard, s.principal(e).ID)
		r, err := trail.AtVersion(s, arg(s, "version", uint64(0)))
		if err != nil {
			return outcome(wire.AsRefusal(err))
		} else if r.Status == exchange.Live {
			return "live"
		}
		return fmt.Sprintf("%s in version %d", r.Status, r.End)
	}
	return "unknown command"
}

func (s *script) principal(e *exchange.Exchange) exchange.Principal {
	token := e.Name + arg(s, "token", arg(s, "site", ""))
	if p, ok := s.state.Principal(wire.HashToken(token)); ok {
		s.tokens[token] = p
	}
	return s.tokens[token]
}

func (s *script) administer(ex string, a exchange.AdminOp) string {
	s.adminOps = append(s.adminOps, s.adminOp(ex, a))
	return outcome(s.apply(s.adminOps[len(s.adminOps)-1]).Refusal)
}

func (s *script) submitLine(e *exchange.Exchange, shard uint32) string {
	p := s.principal(e)
	u := exchange.Upload{
		Exchange: p.Exchange, Site: p.ID, Serial: p.Serial, Shard: shard,
		Revision: arg(s, "revision", uint64(1)), Generation: s.number("generation", int(e.Generation)),
		Positives: slices.Repeat([]byte{1}, len(e.Classes)),
	}
	for c, code := range arg(s, "positives", []int{}) {
		u.Positives[c] = byte(code)
	}
	u.Digest = digestOf(u.Generation, u.Positives, arg(s, "values", ""))
	v, recorded := s.submit(arg(s, "stamp", s.state.ClockMs), u)
	if !recorded {
		return "void"
	} else if v.Refusal != nil {
		return outcome(v.Refusal)
	}
	return fmt.Sprintf("receipt %d", v.Version)
}

// scoreLine records a fit that has one offset for all classes. A loss of -1 stands for a class from which the model abstains.
func (s *script) scoreLine(e *exchange.Exchange) string {
	p, classes := s.principal(e), len(e.Classes)
	record := &exchange.RecordScore{
		ScoreRequest: exchange.ScoreRequest{
			By: p, ValidationSerial: s.number("serial", int(e.Validation.Serial)),
			Revision: arg(s, "revision", uint64(1)), Generation: s.number("generation", int(e.Generation)),
		},
		Declined: e.Sites[p.ID].Declined,
		Scale:    slices.Repeat([]uint8{wire.IdentityScale}, classes),
		Offset:   slices.Repeat([]int8{int8(arg(s, "offset", 0))}, classes),
	}
	for _, loss := range arg(s, "losses", []int{}) {
		if loss < 0 {
			record.Losses = append(record.Losses, scoring.NoLoss)
		} else {
			record.Losses = append(record.Losses, uint32(loss))
		}
	}
	for _, class := range arg(s, "blind", []int{}) {
		record.Blind = append(record.Blind, uint16(class))
	}
	record.Digest = digestOf(record.Losses, record.Offset, arg(s, "values", ""))
	if refusal := s.apply(exchange.Command{RecordScore: record}).Refusal; refusal != nil {
		return outcome(refusal)
	}
	st := wording.SiteStatusOf(e, p.ID, record.Revision)
	return fmt.Sprintf("has the score of revision %d; %d left", st.ScoredRevision, st.ScoresLeft)
}

func labelsOf(numbers []int) (labels []byte) {
	for _, n := range numbers {
		labels = append(labels, byte(n))
	}
	return labels
}

func (s *script) readLine(e *exchange.Exchange, shard uint32) string {
	v, refusal := s.version(e, shard, arg(s, "version", uint64(0)))
	if refusal == nil {
		refusal = e.FindCalibrations(v)
	}
	if refusal != nil {
		return outcome(refusal)
	}
	out := fmt.Sprintf("version %d of generation %d:", v.Number, v.Generation)
	for i, r := range v.List {
		if out += fmt.Sprintf(" %s/%d", r.Site, r.Version); s.d.HasArg("weights") {
			out += fmt.Sprint(r.Positives, r.Quality)
		}
		if s.d.HasArg("pools") {
			out += fmt.Sprintf("(pool %d, group %d)", r.Pool, r.Group)
		}
		if s.d.HasArg("calibrations") {
			scale, offset := v.Calibrations[i].Class(0)
			out += fmt.Sprintf("(calibration %d: %d%+d)", r.Calibration, scale, offset)
		}
	}
	if v.PastPayloadRetention {
		out += " (list only)"
	}
	return out
}

func outcome(r *wire.Refusal) string {
	if r == nil {
		return "ok"
	}
	return r.Error()
}

func lines[T any](items []T, line func(T) string) (out string) {
	for _, item := range items {
		out += line(item) + "\n"
	}
	return out
}
