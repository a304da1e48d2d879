package exchange

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

// A flipScript gives commands, as to a state whose counters nothing has changed.
type flipScript struct {
	*State
	clockMs, nonce uint64
}

func (s *flipScript) adminOp(a AdminOp) Outcome {
	s.nonce++
	a.By = Principal{Role: wire.RoleAdmin, Name: "admin", Serial: 1}
	a.Exchange, a.AdminOpID = "x", AdminOpID{StampMs: s.clockMs, Nonce: s.nonce}
	return s.Apply(Command{AdminOp: &a})
}

func (s *flipScript) enrol(role wire.Role, name, kind, region string) Outcome {
	return s.adminOp(AdminOp{Enrol: &Enrol{Role: role, List: []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(name), Kind: kind, Region: region}}}})
}

func (s *flipScript) wait(seconds int) any {
	for range seconds {
		s.Apply(Command{Tick: &Tick{FromMs: s.clockMs, StepMs: 1000}})
		s.clockMs += 1000
	}
	return s.TakeUses().All()
}

func flipUpload(site, shard uint32, revision uint64, generation uint32) Upload {
	digest := wire.HashToken(fmt.Sprint(site, shard, revision))
	return Upload{Site: site, Shard: shard, Revision: revision, Generation: generation, Digest: digest, Positives: []byte{1, 2}}
}

func (s *flipScript) upload(site, shard uint32, revision uint64, generation uint32) Outcome {
	return s.Apply(Command{Record: &Record{StampMs: s.clockMs, Uploads: []Upload{flipUpload(site, shard, revision, generation)}}})
}

func (s *flipScript) score(site uint32, revision uint64, generation, loss uint32) Outcome {
	return s.Apply(Command{RecordScore: &RecordScore{
		ScoreRequest: ScoreRequest{By: Principal{Role: wire.RoleSite, ID: site}, ValidationSerial: 1, Revision: revision, Generation: generation},
		Scale:        []uint8{12, 12}, Offset: []int8{int8(revision), 1}, Losses: []uint32{loss, loss + 100},
		Predictions: &prediction.Predictions{Revision: revision, Positives: []byte{1, 1}, Values: []byte{byte(60 * site), 2, 3, 4}, AUROCs: []AUROC{7000, 8000}},
	}})
}

func (s *flipScript) report(generation uint32) Outcome {
	return s.Apply(Command{RecordQuality: &RecordQuality{
		After: s.Exchanges[0].QualityRecords, BestSites: []uint32{0, 1, 2},
		Figures: &Figures{Generation: generation, Consensus: []AUROC{9000, 8000}, Best: []AUROC{8500, 7500}, BestOverall: 8000},
	}})
}

const flipAction = `{"Note":"staged"}`

// newFlipScript has something in every part of the state. Shard 1 has only receipts that are past the bound.
func newFlipScript() *flipScript {
	s := &flipScript{State: New()}
	s.Apply(Command{Genesis: &Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.Level1}})
	s.adminOp(AdminOp{Request: 7, Create: &wire.NewExchange{ValidationLabels: []byte{0, 1, 1, 0}, Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: 2, ItemsPerShard: 1, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(1)), ParticipationPercent: new(uint32(0)), ReceiptRetention: wire.Duration(4 * time.Second), PayloadRetention: wire.Duration(2 * time.Second),
	}}})
	s.enrol(wire.RoleSite, "ann", wire.Hospital, "")
	s.enrol(wire.RoleSite, "bob", wire.Hospital, "")
	s.enrol(wire.RoleSite, "cat", wire.Clinic, "north")
	s.enrol(wire.RoleReader, "dan", "", "")
	s.adminOp(AdminOp{AddUser: &wire.NewUser{Name: "lead", Role: wire.RoleViewer, TokenHash: wire.HashToken("lead"), Lifetime: wire.Duration(6 * time.Second)}})
	s.upload(1, 1, 1, 1)
	s.wait(3)
	for revision := uint64(1); revision <= 2; revision++ {
		for site := range uint32(3) {
			s.score(site, revision, 3, 500+100*site)
			s.upload(site, 0, revision, 3)
		}
	}
	s.report(3)
	s.adminOp(AdminOp{Audit: &wire.AuditChange{Items: []uint64{0}, Labels: []byte{0, 1}}})
	s.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "ann", Amendment: wire.Amendment{Mute: &wire.MuteChange{Class: "b"}}}})
	lost := []wire.Digest{flipUpload(2, 0, 2, 3).Digest}
	s.Apply(Command{DeclareLost: &DeclareLost{Inquiry: s.Apply(Command{OpenInquiry: &OpenInquiry{By: "a", Payloads: lost}}).Inquiry, Payloads: lost}})
	s.Apply(Command{OpenInquiry: &OpenInquiry{By: "a", Payloads: []wire.Digest{{1}}}})
	s.Apply(Command{Piece: &Piece{Of: wire.HashToken(flipAction), Bytes: []byte(flipAction[:5])}})
	s.TakeUses()
	return s
}

// flipReads are made as a request makes them, once the exchange has been found.
var flipReads = map[string]func(s *State, e *Exchange) any{
	"the tokens": func(s *State, _ *Exchange) (all any) {
		for _, token := range []string{"admin", "ann", "bob", "cat", "dan", "lead", "nobody"} {
			p, known := s.Principal(wire.HashToken(token))
			all = []any{all, p, known}
		}
		return all
	},
	"the names": func(_ *State, e *Exchange) (all any) {
		for _, name := range []string{"ann", "bob", "cat", "ano"} {
			id, refusal := e.SiteID(name)
			all = []any{all, id, refusal}
		}
		return all
	},
	"the description": func(s *State, e *Exchange) any { return []any{e.Describe(), s.Point()} },
	"the users":       func(s *State, _ *Exchange) any { return s.DescribeUsers(time.Time{}) },
	"the lists": func(_ *State, e *Exchange) (all any) {
		for shard := range uint32(2) {
			var v Version
			all = []any{all, e.Newest(shard, &v), e.FindCalibrations(&v), v}
		}
		return all
	},
	"the changes": func(_ *State, e *Exchange) any {
		trail, _ := e.Trail(0, 1)
		return []any{e.EndedSince(0, 1, nil), e.EndedSince(0, e.NewestNumber(0)-2, nil), trail, e.Retains(0, AppendEnded(nil, &trail.Receipt))}
	},
	"the standings": func(_ *State, e *Exchange) any {
		return []any{Words.SiteStatus(e, 0), Words.SiteStatus(e, 1), Words.SiteStatus(e, 2)}
	},
	"the quality": func(_ *State, e *Exchange) any { return Words.Quality(e) },
	"the totals": func(_ *State, e *Exchange) any {
		t := e.Totals()
		return []any{t, e.Silence(t), e.Overdue(t), e.AuditMutes(), e.WithdrawnSites(), e.HasHospital()}
	},
	"the figures": func(_ *State, e *Exchange) any { return Words.Figures(e) },
	"the scorecards": func(_ *State, e *Exchange) (all any) {
		for _, card := range e.Scorecards() {
			all = []any{all, card.Listed, card.Suspect, card.Predictions.Append(nil)}
		}
		return all
	},
	"a sample": func(_ *State, e *Exchange) (all any) {
		for _, at := range [][2]uint32{{0, 0}, {1, 0}, {1, 1}} {
			sample, found := e.Sample(at[0], at[1], 4)
			for _, u := range slices.Concat([]Sampled{sample.Own}, sample.Peers, sample.Fellows) {
				if u.Predictions != nil {
					all = []any{all, u.Predictions.Append(nil), u.Predictions.Bounds}
				}
				u.Predictions = nil
				all = []any{all, u, found}
			}
		}
		return all
	},
	"the lost receipts": func(_ *State, e *Exchange) any { return e.LostSlots(2) },
	"the retention": func(_ *State, e *Exchange) any {
		return e.Retains(0, []Ended{{flipUpload(0, 0, 1, 3).Digest, 3}, {flipUpload(2, 0, 1, 3).Digest, 3}})
	},
	"the payloads in use": func(s *State, _ *Exchange) any {
		var uses []Use
		s.EachUse(func(u Use) { uses = append(uses, u) })
		return uses
	},
}

var flipCommands = []struct {
	name string
	give func(s *flipScript) any
}{
	{"a repeated request", func(s *flipScript) any { return s.adminOp(AdminOp{Request: 7, Manifest: &wire.Digest{1}}) }},
	{"a retry", func(s *flipScript) any { return s.upload(0, 0, 2, 3) }},
	{"a score", func(s *flipScript) any { return s.score(0, 3, 3, 900) }},
	{"an upload", func(s *flipScript) any { return s.upload(0, 0, 3, 3) }},
	{"an upload to a stale shard", func(s *flipScript) any { return s.upload(0, 1, 3, 3) }},
	{"a report", func(s *flipScript) any { return s.report(4) }},
	{"an enrolment", func(s *flipScript) any {
		return []any{
			s.enrol(wire.RoleReader, "dan", "", ""), s.enrol(wire.RoleSite, "eve", wire.Clinic, "north"),
			s.enrol(wire.RoleSite, "fay", wire.Clinic, "south"), s.enrol(wire.RoleSite, "gus", wire.Hospital, ""),
			s.upload(3, 0, 1, 3), s.upload(4, 0, 1, 3), s.upload(5, 0, 1, 3),
		}
	}},
	{"a staged act", func(s *flipScript) any {
		s.Apply(Command{Piece: &Piece{Of: wire.HashToken(flipAction), Offset: 5, Bytes: []byte(flipAction[5:])}})
		return s.adminOp(AdminOp{Staged: new(wire.HashToken(flipAction))})
	}},
	{"an erasure", func(s *flipScript) any {
		o := s.adminOp(AdminOp{Amend: &Amend{Role: wire.RoleSite, Name: "bob", Amendment: wire.Amendment{Withdraw: new(true), Erase: true}}})
		return []any{o, s.TakeUses().All()}
	}},
	{"the passing of the horizon", func(s *flipScript) any { return s.wait(7) }},
}

// playAfter gives each answer of one read, or of every command and then every read, until the state knows that it has changed.
// A panic ends the request or the process, which is no wrong answer.
func playAfter(s *flipScript, read string, answer func(to, text string)) {
	defer func() { _ = recover() }()
	give := func(to string, v any) bool {
		text, _ := json.Marshal(v)
		intact := s.CheckIntact() == nil
		if intact {
			answer(to, string(text))
		}
		return intact
	}
	ask := func(read, after string) bool {
		e, refusal := s.Exchange("x")
		if refusal != nil {
			return give(read+after, refusal)
		}
		return give(read+after, flipReads[read](s.State, e))
	}
	if read != "" {
		ask(read, "")
		return
	}
	for _, c := range flipCommands {
		if !give(c.name, c.give(s)) || !ask("the lists", " after "+c.name) {
			return
		}
	}
	for _, read := range slices.Sorted(maps.Keys(flipReads)) {
		ask(read, " at the end")
	}
	s.Hashes = Hashes{} // they follow from all the rest, and give no answer
	give("the checksum of the rows", s.TakeChanges().Checksum)
}

// Each field of the state is corrupted in turn, whether or not it is saved, so one that is added later is tried too.
// No peer is there to compare hashes with.
func TestNoBitThatFlipsInTheStateLeadsToAWrongAnswer(t *testing.T) {
	t.Parallel()
	flipEachField(t, newFlipScript, func(string) bool { return true })
}

// Two slots are due, a third has been taken since the expiry, and each window has a tally.
func TestNoBitThatFlipsWhileSlotsAreDueLeadsToAWrongAnswer(t *testing.T) {
	defer func(was int) { fewestTallied = was }(fewestTallied)
	fewestTallied = 1
	newScript := func() *flipScript {
		s := newFlipScript()
		s.upload(2, 0, 3, 3)
		s.enrol(wire.RoleSite, "hal", wire.Clinic, "")
		s.wait(1)
		s.upload(3, 0, 1, s.Exchanges[0].Generation)
		s.wait(1)
		s.upload(2, 0, 4, s.Exchanges[0].Generation)
		s.TakeUses()
		if d := s.Exchanges[0].shards[0].due; s.DueSlots() != 2 || len(d.early) != 1 {
			t.Fatalf("%d slots are due: %+v", s.DueSlots(), d)
		}
		return s
	}
	flipEachField(t, newScript, func(path string) bool {
		return strings.Contains(path, ".due") || strings.Contains(path, ".windows") || strings.Contains(path, ".shards")
	})
}

func TestNoBitThatFlipsAmongSeatsThatAreApartLeadsToAWrongAnswer(t *testing.T) {
	defer func(fewest, most int) { fewestSeatsApart, mostNewSeats = fewest, most }(fewestSeatsApart, mostNewSeats)
	fewestSeatsApart, mostNewSeats = 0, 2
	newScript := func() *flipScript {
		s := newFlipScript()
		for _, name := range []string{"hal", "ida", "joe", "kim"} {
			s.enrol(wire.RoleSite, name, wire.Clinic, "")
		}
		for _, site := range []uint32{6, 5, 4} { // the script's next upload to the shard merges the last two
			s.upload(site, 0, 1, 3)
		}
		s.TakeUses()
		if sh := &s.Exchanges[0].shards[0]; sh.newSeats != 2 {
			t.Fatalf("%d seats are apart", sh.newSeats)
		}
		return s
	}
	flipEachField(t, newScript, func(path string) bool { return strings.Contains(path, ".shards") && strings.Contains(path, "eats") })
}

func flipEachField(t *testing.T, newScript func() *flipScript, wanted func(path string) bool) {
	placesOf := func(s *flipScript) []bitflip.Place {
		// The rows on their way to the disk have their own tests, encoded is only a buffer, and state leads back.
		return bitflip.Places(s.State, "changes", "taken", "encoded", "state")
	}
	byPath := map[string][]int{}
	for i, place := range placesOf(newScript()) {
		if wanted(place.Path) {
			byPath[place.Path] = append(byPath[place.Path], i)
		}
	}
	plays := append(slices.Sorted(maps.Keys(flipReads)), "")
	want := map[string]string{}
	for _, read := range plays {
		playAfter(newScript(), read, func(to, text string) { want[to] = text })
	}
	if len(want) != 2*len(flipReads)+2*len(flipCommands)+1 {
		t.Fatalf("with no flip, there are only the answers to %q", slices.Sorted(maps.Keys(want)))
	}
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		all, wrong := byPath[path], ""
		for _, i := range slices.Compact([]int{all[0], all[len(all)/2], all[len(all)-1]}) {
			s := newScript()
			placesOf(s)[i].Flip()
			for _, read := range plays {
				s.corrupt.Store(0) // each read must notice by itself
				playAfter(s, read, func(to, text string) {
					if text != want[to] && wrong == "" {
						wrong = to
					}
				})
			}
		}
		if wrong != "" {
			t.Errorf("after a flip in %s, the answer to %s is wrong and nothing has noticed", path, wrong)
		}
	}
}
