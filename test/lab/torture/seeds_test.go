package torture

import (
	"flag"
	"fmt"
	"regexp"
	"testing"

	"github.com/lanternway/logitx/test/lab/virtual"
)

var (
	firstSeed = flag.Uint64("first", 4, "the first seed of TestVirtualSchedules")
	seedCount = flag.Int("seeds", 1, "how many seeds TestVirtualSchedules plays")
	onlyNamed = flag.String("only", "", "a pattern for the names of the schedules that TestVirtualSchedules plays")
)

// TestVirtualSchedules is "logitx torture" in virtual time: the same schedules and load, and the limit of 3 s.
func TestVirtualSchedules(t *testing.T) {
	t.Parallel()
	for _, s := range Schedules(*firstSeed, *seedCount, regexp.MustCompile(*onlyNamed)) {
		t.Run(fmt.Sprint(s.Seed), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				o, err := Play(t.Context(), s, Options{KeepDir: keepDir(), MaxGap: gapLimit})
				if err != nil {
					t.Fatal(err)
				}
				t.Logf("%s: %d faults and %d receipts in %.0f s", s.Name, o.Faults, o.Counted, o.ElapsedS)
				judgeOutcome(t, o, noSymptom)
				if o.Kept != "" {
					t.Log("the logs and the record are in", o.Kept)
				}
			})
		})
	}
}
