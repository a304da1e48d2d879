package activity

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
)

// hear has one log ask another, through JSON as nodes do.
func hear(t *testing.T, asker, asked *Log) {
	t.Helper()
	q := asker.Ask(true)
	asker.Learn(q, throughJSON(t, asked.Answer(throughJSON(t, q))))
}

func throughJSON[T any](t *testing.T, sent T) (received T) {
	t.Helper()
	encoded, err := json.Marshal(sent)
	if err == nil {
		err = json.Unmarshal(encoded, &received)
	}
	if err != nil {
		t.Fatal(err)
	}
	return received
}

// work has each log issue a receipt a second, and hear from all the others.
func work(t *testing.T, seconds int, logs ...*Log) {
	t.Helper()
	for range seconds {
		for _, l := range logs {
			l.Tick(true)
			l.Upload("x", "ann", time.Now(), nil)
		}
		time.Sleep(time.Second)
		for _, asker := range logs {
			for _, asked := range logs {
				hear(t, asker, asked)
			}
		}
	}
}

// lastRates gives the receipts of the last few seconds.
func lastRates(l *Log, seconds int) (rates []float64) {
	for _, p := range l.Sum(0, "x", 0).Points[Points-seconds:] {
		rates = append(rates, p.ReceiptsPerS)
	}
	return rates
}

// story gives the events of one node, each with its age.
func story(l *Log, node string) (events []string) {
	for _, e := range l.Sum(0, "x", 0).Events {
		if e.Node == node {
			events = append(events, fmt.Sprint(e.Kind, " ", time.Since(e.Time)))
		}
	}
	return events
}

func expect(t *testing.T, what string, got, want any) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("%s (-want +got):\n%s", what, diff)
	}
}

func TestNodesAddUpAndOldStepsFallOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := NewLog("a"), NewLog("b")
		for range 49 {
			a.Upload("other", "bob", time.Now().Add(-4*time.Millisecond), nil)
		}
		b.Upload("other", "bob", time.Now().Add(-256*time.Millisecond), nil)
		a.Contact("x", "ann", wire.Refuse(wire.Stale, ""))
		a.Contact("other", "bob", nil)
		b.Read()
		time.Sleep(time.Second)
		b.Contact("x", "ann", wire.Refuse(wire.Stale, ""))
		hear(t, a, b)
		hear(t, a, b)

		got := a.Sum(0, "x", 0)
		expect(t, "the last point", got.Points[Points-1], wire.Point{ReceiptsPerS: 50, RefusalsPerS: 1, ReadsPerS: 1, P50Ms: 4, P99Ms: 256})
		ann := wire.Contact{Refusals: map[wire.Reason]uint64{wire.Stale: 2}, LastRefusal: &wire.LastRefusal{Reason: wire.Stale}}
		expect(t, "the sites", got.Sites, map[string]wire.Contact{"ann": ann})
		time.Sleep(1000 * time.Second)
		expect(t, "the points, much later", a.Sum(0, "x", 0).Points, make([]wire.Point, Points))
	})
}

func TestAnswersOfSeveralNodesWithinASecondKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := NewLog("a"), NewLog("b")
		answer := func(l *Log, refusal *wire.Refusal) *wire.LastRefusal {
			time.Sleep(10 * time.Millisecond)
			l.Upload("x", "ann", time.Now(), refusal)
			hear(t, a, b)
			return a.Sum(0, "x", 0).Sites["ann"].LastRefusal
		}
		answer(a, nil)
		answer(a, wire.Refuse(wire.Stale, ""))
		expect(t, "a refusal", answer(b, wire.Refuse(wire.FixedModel, "")), &wire.LastRefusal{Reason: wire.FixedModel, AfterLastReceipt: new(true)})
		expect(t, "a receipt", answer(a, nil), &wire.LastRefusal{Reason: wire.FixedModel, AfterLastReceipt: new(false)})
	})
}

func TestThePastOutlivesANodeAndReturnsToItAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, c := NewLog("a"), NewLog("b"), NewLog("c")
		work(t, 2, a, b, c)
		work(t, 4, a, b)
		restarted := NewLog("c")
		work(t, 1, a, b, restarted)
		for _, l := range []*Log{a, b, restarted} {
			expect(t, "the rates at "+l.node, lastRates(l, 8), []float64{0, 3, 3, 2, 2, 2, 2, 3})
			expect(t, "the events at "+l.node, story(l, "c"), []string{"serving 7s", "silent 5s", "serving 1s"})
		}
	})
}

func TestAPauseAndALossOfTheMajorityAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := NewLog("a"), NewLog("b")
		work(t, 1, a, b)
		work(t, 5, a)
		work(t, 1, a, b)
		b.Tick(false)
		time.Sleep(time.Second)
		hear(t, a, b)
		expect(t, "the events", story(a, "b"), []string{"serving 8s", "silent 8s", "serving 2s", "not_serving 1s"})
	})
}

func TestAWrongClockDoesNotShiftANodesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, late := NewLog("a"), NewLog("b"), NewLog("late")
		b.Upload("x", "ann", time.Now(), nil)
		time.Sleep(time.Second)
		news := b.ownNews(0)
		const wrongBy = 3600
		news.Clock += wrongBy * time.Second
		news.Until += wrongBy * time.Second
		shifted := map[int64]Tally{}
		for step, tally := range news.Tallies[0] {
			shifted[step+wrongBy] = tally
		}
		news.Tallies[0] = shifted
		a.Learn(a.Ask(false), []News{news})
		hear(t, late, a)
		expect(t, "the rates at first hand", lastRates(a, 2), []float64{0, 1})
		expect(t, "the rates at second hand", lastRates(late, 2), []float64{0, 1})
	})
}

func TestASlowAnswerDoesNotShiftANodesShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := NewLog("a"), NewLog("b")
		b.Upload("x", "ann", time.Now(), nil)
		time.Sleep(time.Second)
		q := a.Ask(true)
		answer := b.Answer(q)
		time.Sleep(3 * time.Second)
		a.Learn(q, answer)
		expect(t, "the rates", lastRates(a, 4), []float64{1, 0, 0, 0})
	})
}

func TestCopiesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := NewLog("a")
		for range maxRuns + 10 {
			hear(t, a, NewLog("restarts"))
			time.Sleep(time.Second)
		}
		expect(t, "the runs beside a node that keeps restarting", len(a.copies), maxRuns)
		time.Sleep(keptFor)
		a.Learn(a.Ask(false), nil)
		expect(t, "the runs a day later", len(a.copies), 0)
	})
}

func TestTheAddressesThatASiteWasGivenLastCountWhicheverNodeGaveThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, old, present := NewLog("a"), NewLog("b"), []string{"a"}, []string{"a", "b"}
		a.ToldAddresses("x", "ann", old)
		b.ToldAddresses("x", "bob", old)
		b.Contact("x", "cy", nil)
		time.Sleep(time.Second)
		b.ToldAddresses("x", "ann", present)
		time.Sleep(time.Second)
		hear(t, a, b)
		if diff := cmp.Diff(map[string]bool{"ann": true, "bob": false}, a.KnowAddresses("x", present)); diff != "" {
			t.Error(diff)
		}
	})
}

func TestTheTimeBeforeTheFirstRunIsUnknownAndNotIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLog("node1")
		l.Contact("xray", "clinic", wire.Refuse(wire.Stale, "too old"))
		time.Sleep(10 * Steps[0])
		if got := l.Sum(0, "xray", 0).UnknownPoints; got != Points-10 {
			t.Errorf("%d points are unknown, want all but 10 of %d", got, Points)
		}
	})
}
