package torture

import (
	"fmt"
	"reflect"
	"regexp"
	"testing"
)

func TestExchangesChangeWhileNodesFailUnderLoad(t *testing.T) {
	for _, first := range []uint64{FirstChanging, FirstChanging + FirstZoned, FirstGrowing} {
		s := Schedules(first, 1, regexp.MustCompile("changes"))[0]
		t.Run(fmt.Sprint(s.Seed), func(t *testing.T) {
			if o := playHere(t, s, nil); len(o.Violations) > 0 {
				t.Errorf("%+v", o)
			}
		})
	}
}

func TestChangesComeOnTopOfAnEarlierSeed(t *testing.T) {
	for seed := range uint64(100) {
		plain, changing := NewSchedule(seed), NewSchedule(FirstChanging+seed)
		if len(plain.Changes) > 0 || !reflect.DeepEqual(plain.Faults, changing.Faults) || !reflect.DeepEqual(plain.Workload, changing.Workload) {
			t.Errorf("seed %d gives %+v, and with changes %+v", seed, plain, changing)
		}
	}
}
