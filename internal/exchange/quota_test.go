package exchange_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var fourteenClasses = []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n"}

// loneSite sends uploads to an exchange of 500 x 14 with the default settings. It drives the state directly,
// since the harness would keep each of millions of rows.
type loneSite struct {
	state  *exchange.State
	e      *exchange.Exchange
	sent   uint64
	record []exchange.Upload
}

func newLoneSite(t *testing.T, shards uint32) *loneSite {
	h := newHarness(t)
	settings := wire.Settings{Name: "x", Classes: fourteenClasses, Shards: shards, ItemsPerShard: 500}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}}))
	list := []wire.Enrolment{{Name: "site", Kind: wire.Hospital, TokenHash: digestOf("site")}}
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}}))
	return &loneSite{state: h.state, e: h.state.Exchanges[0]}
}

// second sends the next shards in turn, and lets a second pass. It returns how many were accepted.
// Like a real client, the site starts again from the first that was refused.
func (s *loneSite) second(uploads int) (accepted int) {
	var positives [14]byte
	s.record = s.record[:0]
	for n := s.sent; n < s.sent+uint64(uploads); n++ {
		s.record = append(s.record, exchange.Upload{
			Shard: uint32(n % uint64(s.e.Shards)), Revision: n/uint64(s.e.Shards) + 1, Generation: s.e.Generation, Positives: positives[:],
		})
	}
	for some := range slices.Chunk(s.record, 10) {
		verdicts := s.state.Submit(s.state.ClockMs, some)
		if refused := slices.IndexFunc(verdicts, func(v exchange.Verdict) bool { return v.Refusal != nil }); refused >= 0 {
			accepted += refused
			break
		}
		accepted += len(some)
	}
	s.sent += uint64(accepted)
	s.state.Advance(s.state.ClockMs, 1000)
	s.state.TakeUses()
	if s.state.ClockMs%600_000 == 0 {
		s.state.TakeChanges()
	}
	return accepted
}

const daySeconds = 24 * 60 * 60

// The archive is at its largest after 8.75 days, just before its oldest bucket is forgotten.
func TestABusyHospitalNeverMeetsTheDefaultQuota(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := newLoneSite(t, 4000)
	var most uint64
	for second := range 9 * daySeconds {
		if accepted := s.second(10); accepted != 10 {
			t.Fatalf("an upload was refused after %v", time.Duration(second)*time.Second)
		}
		used, _ := s.e.UsedBytes(0)
		most = max(most, used)
	}
	now, _ := s.e.UsedBytes(0)
	t.Logf("the most used was %d MB of %d, and it fell to %d", most/1e6, s.e.QuotaBytes(0)/1e6, now/1e6)
	if most > s.e.QuotaBytes(0)*6/10 || now >= most {
		t.Error("the hospital should level off well below its quota")
	}
}

func TestALoopingSiteIsBoundedAndNeverStuck(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const shards = 50
	s := newLoneSite(t, shards)
	quota := s.e.QuotaBytes(0)
	if quota < 45e6 || quota > 55e6 {
		t.Fatalf("the default quota for 50 shards is %d bytes, and should be about 50 MB", quota)
	}
	var most uint64
	const period = 30*60 + 1
	for range 10 * daySeconds / period {
		accepted := 0
		for second := range period {
			uploads := 0
			if second%10 == 0 { // as often as a refusal asks
				uploads = 200
			}
			accepted += s.second(uploads)
			used, _ := s.e.UsedBytes(0)
			most = max(most, used)
		}
		if accepted < shards {
			t.Fatalf("only %d uploads were accepted in the half hour before %v", accepted, time.Duration(s.state.ClockMs)*time.Millisecond)
		}
	}
	t.Logf("the most used was %d bytes of %d", most, quota)
	if most < quota*99/100 || most > quota*9/8 {
		t.Error("the site should reach its quota, and exceed it by no more than an eighth")
	}
}
