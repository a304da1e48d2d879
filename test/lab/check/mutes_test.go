package check

import (
	"testing"
	"time"
)

func TestAMuteMayChangeALineOnlyAsWritten(t *testing.T) {
	t.Parallel()
	for bug, want := range map[string]rule{
		"": {}, "mutes earlier versions": ruleOneMeaning, "forgets a mute": ruleMutes, "counts a muted site's new upload": ruleMutes, "mutes unasked": ruleWeights,
	} {
		found := 0
		for seed := range uint64(12) {
			c := newClients(firstScored-6+seed, bug)
			c.run(500, false)
			c.mute(1, 2)
			if rec, call := c.call(0); bug != "mutes unasked" {
				rec.Mute(call, 1, 2, nil)
			}
			c.now += 300 * time.Millisecond
			for range 200 {
				c.readSome()
			}
			result := Check(c.run(500, false))
			if bug == "" && (len(result.Violations) > 0 || result.VersionsChecked < 50) {
				t.Errorf("seed %d: %d versions checked; violations: %v", seed, result.VersionsChecked, result.Violations)
			}
			found += result.Broken[want.name]
		}
		if bug != "" && found == 0 {
			t.Errorf("a cluster that %s does not break the rule %s", bug, want.name)
		}
	}
}
