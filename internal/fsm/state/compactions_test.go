package state

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACompactionWaitsForAStormToEndButNotForEver(t *testing.T) {
	for name, c := range map[string]struct{ stormLasts, begins time.Duration }{
		"no storm":      {0, 0},
		"a short storm": {time.Minute, time.Minute},
		"a steady load": {time.Hour, longestPostponement},
	} {
		synctest.Test(t, func(t *testing.T) {
			var calm atomic.Bool
			s, began := open(t, newFS()), time.Now()
			calm.Store(c.stormLasts == 0)
			defer time.AfterFunc(c.stormLasts, func() { calm.Store(true) }).Stop()
			s.PostponeCompactionsWhile(func() bool { return !calm.Load() })
			const flushes = 20
			for index := range uint64(flushes) {
				saveAt(s, index+1)
				check(s.Flush())
			}
			for synctest.Wait(); s.db.Metrics().Levels[0].Sublevels == flushes; synctest.Wait() {
				time.Sleep(time.Second)
			}
			if took := time.Since(began); took < c.begins || took > c.begins+2*time.Second {
				t.Errorf("%s: the compaction came after %v", name, took)
			}
			wantAt(t, s, flushes)
		})
	}
}
