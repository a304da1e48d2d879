package guard

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAConnectionThatStaysIdleIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var idle idleTimer
		c := &fakeConn{}
		idle.start(c, time.Minute)
		time.Sleep(time.Minute - time.Second)
		idle.stop()
		time.Sleep(time.Hour)
		if c.closed.Load() {
			t.Fatal("it was closed during a request")
		}
		idle.start(c, time.Minute)
		time.Sleep(time.Minute + time.Second)
		if !c.closed.Load() {
			t.Error("it was left open")
		}
	})
}

func TestAClosedConnectionStartsNoTimer(t *testing.T) {
	var idle idleTimer
	idle.end()
	idle.start(&fakeConn{}, time.Minute)
	if idle.timer != nil {
		t.Error("a timer keeps the connection in memory")
	}
}
