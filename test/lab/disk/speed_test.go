package disk

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSyncsShareTheSpeedOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		speed := &Speed{BytesPerS: turnBytes} // a turn takes a second
		began := time.Now()
		large := make(chan time.Duration)
		go func() {
			speed.transfer(10 * turnBytes)
			large <- time.Since(began)
		}()
		synctest.Wait()
		speed.transfer(turnBytes)
		if small := time.Since(began); small != 2*time.Second {
			t.Errorf("a small sync beside a large one took %v, and should wait for one turn", small)
		}
		if took := <-large; took != 11*time.Second {
			t.Errorf("eleven turns took %v", took)
		}
	})
}
