package probe

import (
	"fmt"
	"io"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

func malformedFrames(t *trial) {
	t.create(nil)
	f, good := frame(0, 1, 1), frame(1, 1<<52+1<<28, 1)
	with := func(change func(*api.Frame)) api.Frame { g := frame(0, 1, 1); change(&g); return g }
	flipped := func(i int) []byte { b := f.Plain(); b[i] ^= 0x80; return b }
	long := with(func(g *api.Frame) { g.Values = make([]byte, classes*items+classes) })
	packed := f.Pack()
	// Each is followed by a good frame, which gets its receipt unless the bad one ends the response.
	const goesOn = " 1:1:a"
	for _, c := range []struct {
		what  string
		bytes []byte
		want  []any
	}{
		{"revision 0", frame(0, 0, 1).Plain(), []any{"malformed" + goesOn}},
		{"revision 2^53", frame(0, 1<<53, 1).Plain(), []any{"malformed" + goesOn}},
		{"the last revision, which would end the site's name", frame(0, 1<<53-1, 1).Plain(), []any{"leap" + goesOn}},
		{"generation 0", frame(0, 1, 0).Plain(), []any{"malformed" + goesOn}},
		{"a shard past the last", frame(4, 1, 1).Plain(), []any{"unknown_shard" + goesOn}},
		{"positives code 12", with(func(g *api.Frame) { g.Positives[1] = 12 }).Plain(), []any{"malformed" + goesOn}},
		{"a class too few", with(func(g *api.Frame) { g.Positives, g.Values = g.Positives[1:], g.Values[items:] }).Plain(), []any{"wrong_shape" + goesOn}},
		{"no body", api.Frame{Revision: 1, Generation: 1}.Plain(), []any{"wrong_shape" + goesOn, "malformed" + goesOn}},
		{"an item too many", long.Plain(), []any{"wrong_shape" + goesOn}},
		{"an item too many, packed", long.Packed(), []any{"wrong_shape" + goesOn, "malformed" + goesOn}},
		{"a DEFLATE stream with no end", f.Encode(1, 1, packed[:len(packed)-3]), []any{"wrong_shape" + goesOn, "malformed" + goesOn}},
		{"bytes after the DEFLATE stream", f.Encode(1, 1, append(slices.Clone(packed), 1, 2, 3)), []any{"wrong_shape" + goesOn, "malformed" + goesOn}},
		{"a damaged body", flipped(30), []any{"bad_checksum" + goesOn}},
		{"a damaged length", flipped(22), []any{"bad_checksum"}},
		{"a damaged format byte, which must not be final", flipped(0), []any{"bad_checksum"}},
		{"format 2", f.Encode(2, 0, f.Values), []any{"unknown_format"}},
		{"plain values as rows", f.Encode(1, 2, f.Values), []any{"malformed" + goesOn}},
		{"encoding 3", f.Encode(1, 3, f.Values), []any{"unknown_format", "malformed" + goesOn}},
		{"a huge body", f.Encode(1, 0, make([]byte, 50000)), []any{"too_large"}},
	} {
		t.want(c.what, t.post(t.a, c.bytes, good.Plain()), c.want...)
	}
	for size := 1; size < len(f.Plain()); size++ {
		t.want(fmt.Sprint("a frame cut at ", size), t.post(t.a, good.Packed(), f.Plain()[:size]), "1:1:a cut_stream")
	}
	t.want("the shard of them all", t.ask(t.reader, "GET", "/shards/0", nil, nil), "no_version")
	t.want("the whole frame at last", t.post(t.a, f.Packed(), f.Plain()), "0:1:a 0:1:a")
}

// stream opens a request, and gives its body and the outcomes. Those end when the response does.
func (t *trial) stream(site *api.Client) (*io.PipeWriter, <-chan string) {
	r, w := io.Pipe()
	outcomes, node := make(chan string, 8), t.node()
	go func() {
		defer close(outcomes)
		defer r.Close()
		site.Upload(node, t.name, r, func(a api.Answer) { outcomes <- t.outcome(a) })
	}()
	return w, outcomes
}

func halfSent(t *trial) {
	t.create(nil)
	body, outcomes := t.stream(t.a)
	body.Write(slices.Concat(frame(0, 1, 1).Plain(), frame(0, 9, 1).Plain()[:40]))
	t.want("the whole frame before it", <-outcomes, "0:1:a")
	for node := range t.admin.Addresses {
		t.want("another site meanwhile", t.send(t.b, frame(0, node+1, 1)), fmt.Sprintf("0:%d:b", node+2))
	}
	body.CloseWithError(io.ErrUnexpectedEOF)
	<-outcomes
	t.want("its lookup", t.lookUp(t.a, frame(0, 9, 1)), "not_received")
}

func validationTruth() []byte {
	const validationItems = 60
	truth := make([]byte, classes*validationItems)
	for i := range truth {
		truth[i] = byte(i % 3 % 2)
	}
	return truth
}

// score has a frame's model get every validation item right, as surely as z says.
func (t *trial) score(site *api.Client, f api.Frame, z int) {
	f.Values = nil
	for _, positive := range validationTruth() {
		f.Values = append(f.Values, byte((2*int(positive)-1)*z))
	}
	t.want("scoring", t.predict(site, "initial", f), fmt.Sprint("scored ", f.Revision))
}

func weights(t *trial) {
	t.create(api.Object{"validation_labels": validationTruth(), "generation_period": "200ms", "staleness_bound": 8, "half_life": 1})
	for range 3 {
		t.advance()
	}
	frames := map[string]api.Frame{"a": frame(0, 50, 1), "b": frame(0, 51, t.generation())}
	for name, site := range map[string]*api.Client{"a": t.a, "b": t.b} {
		t.score(site, frames[name], map[string]int{"a": 30, "b": 26}[name])
		t.send(site, frames[name])
	}
	v := t.newest(0)
	t.want("the receipts", len(v.List), 2)
	t.want("the labels", v.Labels, t.labelsOf(v, frames, 1))
	t.amend("a", api.Object{"positives_cap": 1})
	t.want("the list after a cap", t.newest(0).List, v.List)
	var exact, compact struct{ Labels [][]int }
	t.ask(t.reader, "GET", "/shards/0", nil, &exact)
	t.ask(t.reader, "GET", "/shards/0/versions/2?labels=compact", nil, &compact)
	t.want("the labels in JSON", exact.Labels, v.Labels)
	t.want("the compact labels in JSON", compact.Labels, rule.Compact(v.Labels))
}
