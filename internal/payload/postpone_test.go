package payload

import "testing"

func TestCollectionWaitsForTheEarliestPostponement(t *testing.T) {
	s := new(Store)
	s.counted.Store(true)
	expect := func(when string, want uint64) {
		t.Helper()
		if got := s.safeCutoff(); got != want {
			t.Errorf("%s, the cutoff is %d; want %d", when, got, want)
		}
	}
	s.Collect(10)
	resumeFirst := s.Postpone()
	s.Collect(20)
	resumeSecond := s.Postpone()
	s.Collect(30)
	expect("with two postponements", 10)
	resumeFirst()
	resumeFirst()
	expect("with only the later one", 20)
	resumeSecond()
	expect("with none", 30)
}
