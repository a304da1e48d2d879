package check

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/history"
)

// Nodes 1 and 4 share a zone. In each case node 2, which votes for another, is down from 100 s to 120 s.
func TestAZoneIsOutIfEveryNodeThatCanHaveItsVoteIs(t *testing.T) {
	fault := func(do string, node uint16, fromS, toS time.Duration) history.Fault {
		return history.Fault{Do: do, Node: node, From: fromS * time.Second, To: toS * time.Second}
	}
	for name, c := range map[string]struct {
		faults      []history.Fault
		hasMajority bool
	}{
		"a node without a vote is down":               {[]history.Fault{fault("kill", 4, 0, 200)}, true},
		"the voter has been down for 50 s":            {[]history.Fault{fault("kill", 1, 61, 200)}, false},
		"the voter has been down for over a minute":   {[]history.Fault{fault("kill", 1, 40, 200)}, true},
		"the voter is back, and its heir is down":     {[]history.Fault{fault("kill", 1, 0, 70), fault("kill", 4, 90, 200)}, true},
		"its heir is down too":                        {[]history.Fault{fault("kill", 1, 0, 200), fault("pause", 4, 90, 200)}, false},
		"its heir has only just come back":            {[]history.Fault{fault("kill", 1, 0, 200), fault("kill", 4, 0, 90)}, false},
		"the voter has mostly been down":              {[]history.Fault{fault("kill", 1, 0, 45), fault("pause", 1, 50, 80), fault("kill", 1, 90, 200)}, true},
		"the voter was down, and back for as long":    {[]history.Fault{fault("kill", 1, 0, 45), fault("kill", 1, 90, 200)}, false},
		"the voter's disk was full for over a minute": {[]history.Fault{fault("fulldisk", 1, 0, 70), fault("kill", 1, 90, 200)}, true},
		"the voter was slow for over a minute":        {[]history.Fault{fault("starve", 1, 0, 90), fault("kill", 1, 90, 200)}, false},
		"a voter that is alone in its zone is down":   {[]history.Fault{fault("kill", 3, 0, 200)}, false},
	} {
		r := &history.Record{Header: history.Header{Nodes: 5, Zones: 3}, Faults: append(c.faults, fault("kill", 2, 100, 120))}
		call := history.Call{Sent: 110 * time.Second, Done: 111 * time.Second}
		if got := !covered(newOutages(r).noMajority, &call); got != c.hasMajority {
			t.Errorf("if %s, a majority is taken to be possible: %t", name, got)
		}
	}
}
