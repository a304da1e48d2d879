package health

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/pace"
)

func neverArrives() bool { return true }

func sendOnFullLink(ctx context.Context, table *Table, reader string, bytes int) error {
	written, err := table.GiveWay(ctx, reader, bytes, neverArrives)
	if err == nil {
		written()
	}
	return err
}

// waitBeside is how long one answer waits on a congested link, beside so many reads that follow each other without a pause.
func waitBeside(t *testing.T, reads int, isFetch bool) (waited time.Duration) {
	const (
		answerBytes      = 14_000 // the exact labels of a shard of the usual shape
		payloadBytesPerS = 100_000
	)
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.budget.init()
		table.budget.adjust(true, time.Second, RoundEvery)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer time.Sleep(time.Second) // for the last piece
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			for pace.Sleep(ctx, RoundEvery) {
				table.Carried(payloadBytesPerS / int(time.Second/RoundEvery))
				table.budget.adjust(true, time.Second, RoundEvery)
			}
		})
		for range reads {
			running.Go(func() {
				for ctx.Err() == nil && sendOnFullLink(ctx, table, "student", answerBytes) == nil {
				}
			})
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		if isFetch {
			table.GiveWayBriefly(ctx, "peer", answerBytes, neverArrives)()
		} else if err := sendOnFullLink(ctx, table, "another", answerBytes); err != nil {
			t.Fatal(err)
		}
		waited = time.Since(began)
	})
	return waited
}

// readsGet is the bytes a second that eight readers get beside few payloads, if each piece takes so long to arrive.
func readsGet(t *testing.T, pieceTime, receiptsWait time.Duration, starved bool) (bytesPerS int64) {
	const pieceBytes, seconds = 10_000, 10
	var sent atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.budget.init()
		table.budget.starved.Store(starved)
		table.budget.adjust(true, time.Second, RoundEvery)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var running sync.WaitGroup
		running.Go(func() { pace.Every(ctx, RoundEvery, func() { table.budget.adjust(true, receiptsWait, RoundEvery) }) })
		for reader := range 8 {
			running.Go(func() {
				for ctx.Err() == nil {
					var arrivesAt time.Time
					written, err := table.GiveWay(ctx, reader, pieceBytes, func() bool { return time.Now().Before(arrivesAt) })
					if err == nil {
						arrivesAt = time.Now().Add(pieceTime)
						written()
						sent.Add(pieceBytes)
					}
				}
			})
		}
		running.Wait()
		time.Sleep(time.Second) // for the last piece
	})
	return sent.Load() / seconds
}

func TestReadsFillALinkThatIsIdleWithOnePieceAtATime(t *testing.T) {
	const oneAtATime = 1_000_000
	if got := readsGet(t, 10*time.Millisecond, lateAfter, false); got < oneAtATime || got > oneAtATime+2*leastSpareBytesPerS {
		t.Errorf("reads got %d bytes a second, and one piece at a time is %d", got, oneAtATime)
	}
	if got := readsGet(t, 10*time.Millisecond, time.Second, false); got < oneAtATime/4 || got > oneAtATime/2 {
		t.Errorf("while receipts were very late, reads got %d bytes a second", got)
	}
	if got := readsGet(t, 10*time.Millisecond, lateAfter, true); got > 2*leastSpareBytesPerS {
		t.Errorf("at a node that is short of processor time, reads got %d bytes a second", got)
	}
	if got := readsGet(t, time.Hour, lateAfter, false); got < leastSpareBytesPerS*3/2 || got > 3*leastSpareBytesPerS {
		t.Errorf("beside readers that take nothing, reads got %d bytes a second", got)
	}
}

func TestTheShareOfReadsFallsAsReceiptsGetLater(t *testing.T) {
	for wait, want := range map[time.Duration]float64{0: 1, fullShareUntil: 1, 2 * fullShareUntil: 0.25, time.Minute: 0.25} {
		if got := spareShare(wait); got != want {
			t.Errorf("while receipts take %v, the share is %v", wait, got)
		}
	}
}

// A node gives way between any two payloads of a fetch, and sends nothing meanwhile. A student in Python has eight reads open.
func TestOneStudentDoesNotMakeAPeerGiveUpItsFetch(t *testing.T) {
	if waited := waitBeside(t, 8, true); waited >= SilentAfter {
		t.Errorf("the fetch was silent for %v, and the peer gives it up after %v", waited, SilentAfter)
	}
}

// A token's share of the memory for answers holds many more than these.
func TestOneTokensManyReadsDoNotStopAnothersOnACongestedLink(t *testing.T) {
	if waited := waitBeside(t, 200, false); waited > 5*time.Second {
		t.Errorf("another token's only read waited for %v", waited)
	}
}

func TestAWideLinkThatTurnsNarrowIsKnownToBeSoOnceReceiptsAreLate(t *testing.T) {
	var table Table
	carry := func(bytesPerS int, lasting time.Duration) {
		for range lasting / RoundEvery {
			table.Carried(bytesPerS / int(time.Second/RoundEvery))
			table.budget.adjust(false, time.Second, RoundEvery)
		}
	}
	carry(280e6, time.Second)
	if !table.budget.isWide() {
		t.Error("a link that carries 280 MB a second counts as narrow")
	}
	carry(2e6, lateAfter)
	if table.budget.isWide() {
		t.Error("one that has fallen to 2 MB a second still counts as wide")
	}
}
