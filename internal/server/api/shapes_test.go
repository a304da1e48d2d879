package api_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestClassesAreAppendedWhileAStreamIsOpen(t *testing.T) {
	credentials := cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin()
	r, admin := newUploadRig(t, credentials, "x"), need(client.New(credentials, client.Options{}))
	defer admin.Close()
	wide, between := wire.Shape{Classes: 20, Items: rigShape.Items}, wire.Shape{Classes: 3, Items: rigShape.Items}
	first := frame(0, 1, rigShape, 5, wire.Plain)
	if got := r.upload(0, frame(0, 1, between, 0, wire.Packed), first); !slices.Equal(got, []string{"wrong_shape", "1"}) {
		t.Fatalf("before the change: %v", got)
	}
	read := func(path string) []byte {
		_, body := r.do(0, "GET", path+"?labels=exact&list=true", nil, "Accept", wire.MediaVersion)
		return body
	}
	before := read("/shards/0")

	frames, stream := io.Pipe()
	defer stream.Close()
	request := need(http.NewRequestWithContext(t.Context(), "POST", r.site.Addresses[0]+client.ExchangePath("x")+"/uploads", io.MultiReader(bytes.NewReader(first), frames)))
	request.Header.Set("Authorization", "Bearer "+r.site.Token)
	response := need(r.http.Do(request))
	defer response.Body.Close()
	answers := json.NewDecoder(response.Body)
	wantVersion := func(what string, version uint64) {
		t.Helper()
		var a wire.Answer
		if err := answers.Decode(&a); err != nil || a.Receipt == nil || a.Receipt.Version != version {
			t.Fatalf("%s got %+v and %v", what, a, err)
		}
	}
	wantVersion("a retry", 1)

	var change wire.ExchangeChange
	for class := rigShape.Classes; class < wide.Classes; class++ {
		change.AddClasses = append(change.AddClasses, string(rune('a'+class)))
	}
	need(admin.ChangeExchange(t.Context(), "x", change))
	if !bytes.Equal(before, read("/shards/0")) {
		t.Error("appending has changed the newest version")
	}
	need(stream.Write(slices.Concat(frame(0, 2, wide, 7, wire.Plain), first, frame(0, 3, rigShape, 5, wire.Packed))))
	wantVersion("a new model", 2)
	wantVersion("the old model's retry", 1)
	wantVersion("an upload with the old classes", 3)
	if !bytes.Equal(before, read("/shards/0/versions/1")) {
		t.Error("an earlier version has changed")
	}
	old, now := need(wire.ParseVersion(before)), need(wire.ParseVersion(read("/shards/0")))
	old.Widen(wide.Classes)
	if !bytes.Equal(old.Present, now.Present) || !bytes.Equal(old.Labels, now.Labels) {
		t.Errorf("the same values now give other labels, with the classes %v present", now.Present)
	}
	if got := r.upload(0, frame(1, 1, between, 0, wire.Plain)); got[0] != "wrong_shape" {
		t.Errorf("a number of classes that the exchange never had gets %v", got)
	}
}

func TestWhatAnAppendCanMakeFitIsSetAsideAndNotFinallyRefused(t *testing.T) {
	credentials := cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin()
	r, admin := newUploadRig(t, credentials, "x"), need(client.New(credentials, client.Options{}))
	defer admin.Close()
	wide, wider := wire.Shape{Classes: 3, Items: rigShape.Items}, wire.Shape{Classes: 100, Items: rigShape.Items}
	frames := [][]byte{frame(3, 1, rigShape, 0, wire.Plain), frame(0, 1, wide, 0, wire.Plain), frame(1, 1, wider, 0, wire.Plain)}
	lookup := need(json.Marshal(wire.Lookups{Uploads: []wire.Lookup{{Shard: 3, Revision: 1, Generation: 1}}}))
	lookUp := func(header ...string) *wire.Refusal {
		var answers wire.Answers
		_, body := r.do(0, "POST", "/lookups", lookup, header...)
		need(0, json.Unmarshal(body, &answers))
		return answers.Answers[0].Refusal
	}
	for agent, want := range map[string][]wire.Reason{
		"logitx-python/0.3.0":  {wire.UnknownShard, wire.UnknownShard, wire.WrongShape, wire.TooLarge},
		"logitx-python/0.10.0": {wire.UnknownShard, wire.UnknownShard, wire.WrongShape, wire.TooLarge},
		"":                     {wire.UnknownShard, wire.UnknownShard, wire.WrongShape, wire.TooLarge},
	} {
		refusals := []*wire.Refusal{lookUp("User-Agent", agent)}
		for _, f := range frames {
			var a wire.Answer
			_, body := r.do(0, "POST", "/uploads", f, "User-Agent", agent)
			need(0, json.Unmarshal(body, &a))
			refusals = append(refusals, a.Refusal)
		}
		for i, got := range refusals {
			if got.Reason != want[i] || got.Final || !wire.IsDecided(got) {
				t.Errorf("%s gets %+v, want %s", agent, got, want[i])
			}
		}
	}
	if got := lookUp(wire.ForHeader, wire.MadeFor{Identity: 1}.String()); got.Reason != wire.WrongExchange {
		t.Errorf("an upload that no append would help gets %+v", got)
	}
	need(admin.ChangeExchange(t.Context(), "x", wire.ExchangeChange{Shards: 4, AddClasses: []string{"new"}}))
	if got := r.upload(0, frames[:2]...); !slices.Equal(got, []string{"1", "1"}) {
		t.Errorf("after the append they get %v", got)
	}
}

func TestAnUploadThatWasComparedWithAnotherIncarnationIsPutOff(t *testing.T) {
	r := newUploadRig(t, cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin(), "x")
	for history, want := range map[string]string{"7": `"unavailable"`, "x": `"malformed"`, "0": `"receipt"`} {
		_, body := r.do(0, "POST", "/uploads", frame(0, 1, rigShape, 5, wire.Plain), wire.HistoryHeader, history)
		if !bytes.Contains(body, []byte(want)) {
			t.Errorf("for history %s the answer is %s", history, body)
		}
	}
}
