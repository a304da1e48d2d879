package link

import (
	"math"
	"testing"
	"time"
)

// transfer plays each flow sending bytes, on a simulated clock, and returns when the last byte arrives.
func transfer(spec Spec, seed uint64, flows, bytes int) time.Duration {
	l := New(spec, seed)
	const start = time.Hour
	var active []*flow
	for i := range flows {
		f := newFlow(l, Out, seed+uint64(i)<<32)
		f.write(start, bytes)
		f.write(start, 0)
		active = append(active, f)
	}
	for {
		var first *flow
		for _, f := range active {
			if f.unsent+f.unread > 0 && (first == nil || f.next() < first.next()) {
				first = f
			}
		}
		t := first.next()
		first.advance(t)
		first.read(t, first.readable)
		left := 0
		for _, f := range active {
			left += f.unsent + f.unread
		}
		if left == 0 {
			return t - start
		}
	}
}

func kbit(bytes int, took time.Duration) float64 { return float64(bytes) * 8 / 1000 / took.Seconds() }

func TestOnePacketTakesItsLengthAndHalfARoundTrip(t *testing.T) {
	took := transfer(Spec{Kbit: 8, RTT: 600 * time.Millisecond}, 1, 1, 1000-headerBytes)
	if want := 1300 * time.Millisecond; took < want || took > want+10*time.Millisecond {
		t.Errorf("took %v, want %v", took, want)
	}
}

func TestConnectionsShareTheSpeed(t *testing.T) {
	for _, flows := range []int{1, 4} {
		const bytes = 4 << 20
		got := kbit(bytes, transfer(Spec{Kbit: 256, RTT: 600 * time.Millisecond}, 1, flows, bytes/flows))
		if most := 256.0 * segmentBytes / (segmentBytes + headerBytes); got > most || got < 0.98*most {
			t.Errorf("%d connections carry %.1f kbit/s, want just under %.1f", flows, got, most)
		}
	}
}

// On short round trips CUBIC is built to match Reno, whose speed under loss has a well-known formula.
func TestLossLimitsSpeedAsMathisFound(t *testing.T) {
	const bytes, rtt = 64 << 20, 20 * time.Millisecond
	for _, loss := range []float64{0.002, 0.01} {
		got := kbit(bytes, transfer(Spec{RTT: rtt, Loss: loss}, 1, 1, bytes))
		want := kbit(segmentBytes, rtt) * math.Sqrt(1.5/loss)
		if got < 0.75*want || got > 1.25*want {
			t.Errorf("loss %v: %.0f kbit/s, want about %.0f", loss, got, want)
		}
	}
}

func TestHeavyLossStillDelivers(t *testing.T) {
	for seed := range uint64(50) {
		spec := Spec{Kbit: 64, RTT: time.Second, Jitter: 2 * time.Second, Loss: 0.5}
		if took := transfer(spec, seed, 2, 50_000); kbit(100_000, took) > 64/1.5 {
			t.Errorf("seed %d: took only %v, though half was sent twice", seed, took)
		}
	}
}
