package check

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// lose declares the first live receipt of a shard lost, and has its site ask about it unless it is not to be told.
func (c *clients) lose(shard uint32, told bool) {
	lost := c.live(shard)[0]
	c.publish(shard, nil, func(r *modelReceipt) string {
		if r == lost {
			return "lost"
		}
		return c.expired(r)
	})
	recorder, call := c.call(lost.Site)
	if told {
		receiptStatus, err := c.receiptStatus(lost)
		recorder.ReceiptStatus(call, lost.Site, shard, lost.version, receiptStatus, err)
	}
	v, err := c.read(shard, 0, 0, true)
	recorder.Read(call, shard, 0, v, err)
}

func TestALossIsAViolationUnlessAMajorityOfDisksWasLostAtOnce(t *testing.T) {
	t.Parallel()
	// These are over before any call is made, so that no other rule has anything to say of them.
	wipe := func(node uint16, from, to time.Duration) history.Fault {
		return history.Fault{Do: "wipe", Node: node, From: from*time.Second - time.Minute, To: to*time.Second - time.Minute}
	}
	// The first disk stays out of sync while the uploads are made. One of three may.
	together := []history.Fault{{Do: history.Unhealthy, Node: 1, From: -time.Minute, To: time.Hour}, wipe(2, 1, 3)}
	for name, test := range map[string]struct {
		faults []history.Fault
		untold bool
		want   rule
	}{
		"with no fault":               {want: ruleSurvives},
		"with each disk lost in turn": {faults: []history.Fault{wipe(1, 0, 1), wipe(2, 2, 3), wipe(3, 4, 5)}, want: ruleSurvives},
		"before two disks are lost":   {faults: []history.Fault{wipe(1, 900, 902), wipe(2, 901, 903)}, want: ruleSurvives},
		"after two disks are back":    {faults: []history.Fault{wipe(1, 0, 2), wipe(2, 1, 3)}, want: ruleSurvives},
		"with two disks lost at once": {faults: together},
		"and the site is not told":    {faults: together, untold: true, want: ruleNeverDropped},
	} {
		c := newClients(1, "")
		c.run(1000, false)
		c.lose(0, !test.untold)
		steps := 1000
		if test.untold {
			steps = 0 // or the site would come to ask
		}
		record := c.run(steps, false)
		record.Faults = test.faults
		result := Check(record)
		if test.want == (rule{}) && len(result.Violations) > 0 || test.want != (rule{}) && result.Broken[test.want.name] == 0 {
			t.Errorf("%s, the violations are %v", name, result.Violations)
		}
	}
}
