package exchange

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// Every node applies a score under the state's lock, so its cost must not grow with the number of sites. Here every hospital
// abstains from a class, which leaves its reference loss to the clinics. While a score is recorded all other sites are taken away,
// so a visit to any of them panics. TestJudgesDoNotGrowWithTheSites, in package scoring, covers what the score does visit.
func TestAScoreVisitsNoOtherSite(t *testing.T) {
	const sites, hospitals = 200, 14
	s := New()
	e := s.addExchange(Config{Settings: WithDefaults(wire.Settings{Name: "x", Classes: []string{"rare", "common"}, Shards: 1, ItemsPerShard: 1})})
	e.setValidation(&wire.ValidationSet{Name: "initial", Labels: []byte{0, 1, 0, 1}}, false, nil)
	for id := range sites {
		kind := wire.Clinic
		if id < hospitals {
			kind = wire.Hospital
		}
		account := Account{Name: fmt.Sprint(id), TokenHash: wire.HashToken(fmt.Sprint(id))}
		e.addSite(Profile{Account: account, Kind: kind, PositivesCap: defaultPositivesCap(kind)})
	}

	all := e.Sites
	for revision := uint64(1); revision <= 2; revision++ {
		for id, site := range all {
			e.Sites = all
			by, _ := s.Principal(site.TokenHash)
			loss := uint32(1000 - 100*revision + uint64(id))
			record := &RecordScore{
				ScoreRequest: ScoreRequest{By: by, ValidationSerial: 1, Revision: revision, Generation: 1},
				Scale:        slices.Repeat([]uint8{wire.IdentityScale}, 2), Offset: make([]int8, 2), Losses: []uint32{loss, loss},
			}
			if id < hospitals {
				record.Losses[0] = scoring.NoLoss
			}
			e.Sites = make([]*Site, sites)
			e.Sites[id] = site
			if refusal := s.RecordScore(record); refusal != nil {
				t.Fatal(refusal)
			}
		}
	}
	if rare, common := e.ReferenceLoss(0), e.ReferenceLoss(1); rare != 800+hospitals+2 || common != 800+2 {
		t.Errorf("the bars are %d and %d, want the third lowest of the clinics' newest losses, and of the hospitals'", rare, common)
	}
}
