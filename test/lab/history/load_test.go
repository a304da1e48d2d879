package history

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/lanternway/logitx/internal/wire"
)

func sample(t testing.TB) (*Record, string) {
	rec := NewRecorder(Header{
		Seed: 7, Sites: []Site{{Name: "a", Hospital: true}, {Name: "b", Region: "r"}}, Realistic: true, ValidationItems: 9, Nodes: 3, Start: time.Unix(1e9, 5),
		Exchange: wire.Settings{Name: "x", Classes: []string{"p", "q"}, Shards: 2, ItemsPerShard: 1},
	})
	c, u := Call{Sent: -5, Done: 9, Node: 2, Limited: true}, Upload{Site: 1, Shard: 1, Revision: 3, Generation: 4}
	receipt := wire.Receipt{ID: "x:1:6:b", Version: 6, Digest: wire.Digest{1, 2}}
	rec.Upload(c, u, &wire.Answer{Receipt: &receipt}, nil)
	rec.Lookup(c, u, nil, errors.New("cut"))
	rec.Upload(c, Upload{Shard: 99, Flaw: Malformed}, nil, wire.Refuse(wire.UnknownShard, ""))
	rec.Read(c, 1, 0, &wire.Version{
		Shard: 1, Number: 6, Generation: 4, Shape: wire.Shape{Classes: 2, Items: 1}, Receipts: 2,
		Present: []byte{1, 0}, Form: wire.ExactLabels, Labels: []byte{1, 2, 0, 0}, HasList: true,
		List: []wire.Listed{
			{Site: "a", Version: 2, Revision: 1, Generation: 3, Positives: []byte{1, 0}, Quality: []byte{128, 128}},
			{Site: "b", Version: 6, Revision: 3, Generation: 4, Calibration: 70, Pool: 2, Group: 3, Positives: []byte{11, 0}, Quality: []byte{128, 128}},
		},
	}, nil)
	rec.ReadList(c, 0, 4, nil, wire.Refuse(wire.TooOld, ""))
	rec.ReceiptStatus(c, 1, 1, 6, &wire.ReceiptStatus{Receipt: receipt, Site: "b", Shard: 1, Revision: 3, Generation: 4, Status: "expired", EndVersion: 8}, nil)
	rec.Generation(c, wire.Generation{Generation: 4, OldestAccepted: 1}, nil)
	rec.Withdrawal(c, 1, nil)
	rec.Mute(c, 1, 0, nil)
	rec.Score(c, Model{Site: 1, Revision: 3, Generation: 4}, 2, nil)
	rec.Calibrations(c, []wire.CalibrationID{69, 70}, []*wire.Calibration{{ID: 70, Scale: []uint8{2, 32}, Offset: []int8{-3, 4}}}, nil)
	rec.Fault(Fault{Do: "cut", Node: 1, Note: "from all", From: 1, To: 2})
	rec.Garbled(c, "two\nlines")
	var file strings.Builder
	if err := Write(&file, rec.Record()); err != nil {
		t.Fatal(err)
	}
	return rec.Record(), file.String()
}

func TestFileKeepsEverything(t *testing.T) {
	want, file := sample(t)
	got := new(Record)
	if err := (&joiner{Record: got}).add(strings.NewReader(file)); err != nil {
		t.Fatal(err)
	}
	indexes := cmp.Transformer("indexes", func(l List) []uint32 { return l.Append(nil) })
	if diff := cmp.Diff(want, got, cmpopts.EquateEmpty(), indexes); diff != "" || len(got.Garbled) != 1 {
		t.Errorf("garbled: %v\n%s", got.Garbled, diff)
	}
	if (&joiner{Record: new(Record)}).add(strings.NewReader(strings.TrimSuffix(file, "end\n"))) == nil {
		t.Error("a file that was cut short was read")
	}
	if (&joiner{Record: got}).add(strings.NewReader(strings.Replace(file, `"seed":7`, `"seed":8`, 1))) == nil {
		t.Error("the record of another run was joined")
	}
}

func FuzzLoad(f *testing.F) {
	_, file := sample(f)
	f.Add(file)
	f.Fuzz(func(_ *testing.T, file string) { _ = (&joiner{Record: new(Record)}).add(strings.NewReader(file)) })
}

func TestContentIsNewAndIncompressible(t *testing.T) {
	shape, seen := wire.Shape{Classes: 14, Items: 501}, map[string]bool{}
	for _, u := range []Upload{{}, {Site: 1}, {Shard: 1}, {Revision: 1}, {Flaw: OtherContent}} {
		for seed := range uint64(2) {
			h := Header{Seed: seed, Exchange: wire.Settings{Classes: make([]string, shape.Classes), ItemsPerShard: uint32(shape.Items)}}
			content := h.Content(nil, u)
			values := content.Values(shape.Classes)
			if seen[string(values[:8])] || len(wire.AppendPacked(nil, values, shape.Classes)) < len(values) {
				t.Errorf("seed %d, %+v: the values repeat or compress", seed, u)
			}
			seen[string(values[:8])] = true
			if !bytes.Equal(content, h.Content(bytes.Repeat([]byte{9}, 9000), u)) {
				t.Errorf("seed %d, %+v: the content depends on the buffer", seed, u)
			}
		}
	}
}
