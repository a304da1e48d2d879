package exchange_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Sites are scored, upload, and are acted against at random, and the state restarts now and then. The harness compares
// every step with a replica that never restarts, and so has kept its counts of uses, its reference loss and its remembered weights.
func TestAVersionKeepsItsCalibrationsForAsLongAsItCanBeRead(t *testing.T) {
	const sites, shards = 5, 2
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newHarness(t)
		settings := wire.Settings{
			Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: 1, StalenessBound: new(uint32(3)), ParticipationPercent: new(uint32(0)),
			GenerationPeriod: wire.Duration(time.Second), ReceiptRetention: wire.Duration(4 * time.Second),
		}
		h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: []byte{0, 1}}}))
		enrol := &exchange.Enrol{Role: wire.RoleSite}
		for site := range sites {
			kind := []string{wire.Hospital, wire.Hospital, wire.Clinic}[site%3]
			enrol.List = append(enrol.List, wire.Enrolment{Name: fmt.Sprint("s", site), Kind: kind, TokenHash: digestOf(site)})
		}
		h.apply(h.adminOp("x", exchange.AdminOp{Enrol: enrol}))

		type place struct {
			shard  uint32
			number uint64
		}
		published := map[place]*exchange.Version{}
		read := func(at place) (*exchange.Version, bool) {
			e := h.state.Exchanges[0]
			v, refusal := h.version(e, at.shard, at.number)
			if refusal != nil {
				return nil, false
			}
			if refusal := e.FindCalibrations(v); refusal != nil {
				t.Fatalf("seed %d: version %d can be read, and its calibrations cannot", seed, v.Number)
			}
			return v, true
		}
		for step := range uint64(1500) {
			e := h.state.Exchanges[0]
			site := random.IntN(sites)
			by, _ := h.state.Principal(digestOf(site))
			revision := 1 + step - min(step, random.Uint64N(20))
			switch n := random.IntN(100); {
			case n < 35:
				h.apply(exchange.Command{RecordScore: &exchange.RecordScore{
					ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: e.Validation.Serial, Revision: revision, Generation: e.Generation},
					Declined:     e.Sites[by.ID].Declined,
					Scale:        []uint8{wire.IdentityScale}, Offset: []int8{int8(random.IntN(12))}, Losses: []uint32{880 + random.Uint32N(100)},
				}})
			case n < 80:
				shard := random.Uint32N(shards)
				h.submit(h.state.ClockMs, exchange.Upload{
					Site: by.ID, Serial: by.Serial, Shard: shard, Revision: revision, Generation: e.Generation, Digest: digestOf(step), Positives: []byte{5},
				})
				if v, ok := read(place{shard, 0}); ok {
					published[place{shard, v.Number}] = v
				}
			case n < 93:
				h.step(500)
			case n < 96:
				amendment := wire.Amendment{Withdraw: new(random.IntN(4) == 0), PositivesCap: new(uint32(4) << random.IntN(6))}
				h.apply(h.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint("s", site), Amendment: amendment}}))
			case n < 97:
				h.apply(h.adminOp("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: fmt.Sprint(step), Labels: []byte{1, 0}}}))
			default:
				h.restart()
				for at, then := range published {
					now, ok := read(at)
					if !ok {
						delete(published, at)
					} else if len(then.List) > 0 && !(reflect.DeepEqual(now.List, then.List) && reflect.DeepEqual(now.Calibrations, then.Calibrations)) {
						t.Fatalf("seed %d: version %d of shard %d has changed", seed, at.number, at.shard)
					}
				}
			}
		}

		for range 20 {
			h.step(500)
		}
		e := h.state.Exchanges[0]
		named := map[wire.CalibrationID]bool{wire.Identity: true}
		for id, site := range e.Sites {
			for _, score := range site.Scores {
				named[score.Calibration] = true
			}
			for shard := range e.Shards {
				trail, _ := e.Trail(shard, uint32(id))
				named[trail.Calibration] = true
			}
		}
		if kept := e.KeptCalibrations(); kept != len(named)-1 || int(e.LastCalibration) < 2*kept {
			t.Errorf("seed %d: past the horizon %d of %d calibrations are kept, and %d are named", seed, kept, e.LastCalibration, len(named)-1)
		}
	}
}
