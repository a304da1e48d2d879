package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The state drops a calibration in the step that forgets its rows. The store deletes those only when it next saves.
func TestNoListCanBeReadWhoseCalibrationHasBeenDropped(t *testing.T) {
	c := &crowd{testNode: startCluster(t, 1)[0], shape: oneValue, shards: 1}
	settings := wire.Settings{Name: crowdExchange, Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1, ReceiptRetention: wire.Duration(time.Second)}
	c.administer("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}})
	c.administer(crowdExchange, exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "a", TokenHash: wire.HashToken("a")}}}})
	c.sites = []exchange.Principal{c.principal("a")}
	// The second score takes the place of the first, which was on another set.
	for i, set := range []string{"first", "second"} {
		c.administer(crowdExchange, exchange.AdminOp{Validation: &wire.ValidationSet{Name: set, Labels: []byte{0, 1}}})
		request := exchange.ScoreRequest{By: c.sites[0], ValidationSerial: uint32(1 + i), Revision: 1, Generation: 1}
		c.commit(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{12}, Offset: []int8{int8(i)}, Losses: []uint32{500}}})
		c.upload(c.sites, uint64(1+i), 7)
	}
	c.advanceClock(c.Machine.Clock().Ms + 4000)
	c.Machine.View(func(s *exchange.State) {
		if e, _ := s.Exchange(crowdExchange); e.KeptCalibrations() != 1 {
			t.Errorf("%d calibrations are kept", e.KeptCalibrations())
		}
	})
	first := c.mustRead(node.Query{}).Number - 1
	if _, err := c.read(node.Query{Number: first, List: true}); !wire.IsRefusal(err, wire.TooOld) {
		t.Errorf("the list that names the other gives %v", err)
	}
}
