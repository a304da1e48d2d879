package client

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// withReceipt returns the next version of a list, in which a site has a receipt.
func withReceipt(list *wire.SharedList, place uint32) *wire.SharedList {
	number := list.Number() + 1
	receipt := wire.Listed{Site: "site", Version: number, Positives: []byte{1, 1}, Quality: []byte{1, 1}}
	return list.Apply(number, []wire.Change{{Place: place, Version: number, Line: receipt.AppendLine(nil)}})
}

func TestAReaderAsksForChangesAndStartsAgainIfTheyDoNotFit(t *testing.T) {
	var newest atomic.Pointer[wire.SharedList]
	asked := make(chan uint64, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		since, _ := strconv.ParseUint(r.URL.Query().Get("since"), 10, 64)
		asked <- since
		list := newest.Load()
		if since > list.Number() {
			since = 0
		}
		v := wire.Version{Number: list.Number(), Shape: testShape, Present: []byte{1, 1}, Receipts: list.Len(), Changes: list.Since(since)}
		_, _ = w.Write(wire.AppendVersion(nil, &v))
	}))
	defer server.Close()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	c, err := New(wire.Credentials{Token: "token", Addresses: []string{server.URL}, CA: string(authority)}, Options{})
	if err != nil {
		t.Fatal(err)
	}

	q := Query{List: true, Lists: NewLists(1 << 20)}
	read := func(what string, list *wire.SharedList, wantSince uint64, wantGarbled bool) {
		t.Helper()
		newest.Store(list)
		v, err := c.VersionAt(t.Context(), 0, "x", q, new(bytes.Buffer))
		_, isGarbled := errors.AsType[*Garbled](err)
		if since := <-asked; since != wantSince || isGarbled != wantGarbled || err != nil && !isGarbled {
			t.Fatalf("%s: asked since %d, and got error %v", what, since, err)
		}
		if err == nil && len(slices.Collect(v.Shared.Receipts())) != list.Len() {
			t.Errorf("%s: the list is not whole", what)
		}
	}
	first := withReceipt(new(wire.SharedList), 0)
	read("the first", first, 0, false)
	read("a later one", withReceipt(withReceipt(first, 1), 2), 1, false)
	read("after a restore", withReceipt(first, 1), 3, false)
	other := withReceipt(withReceipt(first, 7), 8)
	read("of another cluster", other, 2, true)
	read("once more", other, 0, false)
}

func TestAReadThatWaitedForAConnectionStartsFromTheLatestList(t *testing.T) {
	list := withReceipt(new(wire.SharedList), 0)
	asked := make(chan string, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.URL.Query().Get("since")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	c, err := New(wire.Credentials{Token: "token", Addresses: []string{server.URL}, CA: string(authority)}, Options{ConnsPerNode: 1})
	if err != nil {
		t.Fatal(err)
	}
	lists := NewLists(1 << 20)
	lists.note(&wire.Version{Number: 1, Shared: list, Changes: new(wire.ListChanges)})

	c.reading[0] <- struct{}{} // as another read does
	time.AfterFunc(50*time.Millisecond, func() {
		lists.note(&wire.Version{Number: 2, Shared: withReceipt(list, 1), Changes: &wire.ListChanges{Base: 1}})
		<-c.reading[0]
	})
	_, _ = c.VersionAt(t.Context(), 0, "x", Query{List: true, Lists: lists}, new(bytes.Buffer))
	if since := <-asked; since != "2" {
		t.Errorf("it asked for the changes since version %s", since)
	}
}

func TestReadsWaitBrieflyForTheFirstOfTheirShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lists := NewLists(1 << 20)
		first := lists.begin(t.Context(), 0)
		began := time.Now()
		if lists.begin(t.Context(), 0); lists.latest(0).Number() != 0 || time.Since(began) != firstReadWait {
			t.Errorf("beside a read that is stuck, another waited %v", time.Since(began))
		}
		time.AfterFunc(firstReadWait/2, func() {
			lists.note(&wire.Version{Number: 1, Shared: withReceipt(emptyList, 0), Changes: new(wire.ListChanges)})
			first.end()
		})
		if lists.begin(t.Context(), 0); lists.latest(0).Number() != 1 {
			t.Error("a read did not get the list of the first")
		}
	})
}

func TestAListThatIsArrivingIsNotSoonAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lists := NewLists(1 << 20)
		time.AfterFunc(firstReadWait/2, lists.begin(t.Context(), 0).noteAnswering)
		began := time.Now()
		lists.begin(t.Context(), 0)
		if waited := time.Since(began); waited != firstReadWait/2+firstListWait {
			t.Errorf("another read went ahead after %v", waited)
		}
	})
}

func TestOnlyOneReadGoesAheadEachTimeThatTheFirstIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lists := NewLists(1 << 20)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var wentAhead atomic.Int32
		for range 100 {
			go func() {
				lists.begin(ctx, 0)
				wentAhead.Add(1)
			}()
		}
		time.Sleep(2*firstReadWait + firstReadWait/2)
		if got := wentAhead.Load(); got != 3 {
			t.Errorf("%d reads fetch the whole list, want the first and two more", got)
		}
		time.Sleep(10 * time.Second)
		if got := wentAhead.Load(); got != 8 {
			t.Errorf("%d reads fetch the whole list after ten more seconds, want 8", got)
		}
	})
}
