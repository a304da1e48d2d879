package health

import (
	"testing"
	"time"
)

// A quota begins, and the node is stopped for 300 ms at a time. All the averages are still low.
func TestANodeThatIsStarvedIsSlowOnlyIfTheOthersAreNot(t *testing.T) {
	for name, test := range map[string]struct {
		peers func(*Link)
		want  Cause
	}{
		"they are well":                  {func(*Link) {}, SlowProcessor},
		"they are a little busy":         {func(l *Link) { l.Theirs.Processor = 8 * ms }, SlowProcessor},
		"they have been stopped once":    {func(l *Link) { l.Theirs.Processor = withProcessorWait(0, 250*ms) }, ""},
		"they have not been heard since": {func(l *Link) { l.heardAgo = 600 * ms }, ""},
	} {
		stopped := changed(beside(ms, ms), func(s *Sample) { s.Elapsed = 300 * ms })
		if got := after(new(Judge), forEachLink(stopped, test.peers), 600*ms); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestAProbeThatIsAnsweredBeforeTheNextRoundTellsOfAStop(t *testing.T) {
	if got := (&verdict{at: time.Now().Add(-200 * ms)}).ownNow().Processor; got <= starvedAfter {
		t.Errorf("the node says that it waits %v for a processor", got)
	}
}

func TestANodeKnowsWhenEveryReceiptNeedsAPeerUnderAQuota(t *testing.T) {
	for name, test := range map[string]struct {
		third Link
		want  bool
	}{
		"the third is well":        {Link{Answers: true}, false},
		"the third is dead":        {Link{}, true},
		"the third has just hung":  {Link{Answers: true, heardAgo: time.Second}, true},
		"the third is catching up": {Link{Answers: true, theirs: row{OutOfSync: true}}, true},
	} {
		s := Sample{Links: []Link{{Answers: true, heardAgo: time.Second, theirs: row{UnderQuota: true}}, test.third}}
		if got := s.needsPeerUnderQuota(row{}); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
