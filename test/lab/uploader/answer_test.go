package uploader

import (
	"encoding/json"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
)

func FuzzParseAnswerAgreesWithJSON(f *testing.F) {
	for _, a := range []wire.Answer{
		{Index: 0, Shard: 12, Revision: 3, Receipt: &wire.Receipt{ID: "xray:12:345:clinic-7", Version: 345, Digest: wire.HashToken("")}},
		{Index: 5, Shard: 1, Revision: 3, Receipt: &wire.Receipt{ID: "xray:1:2:clinic-7", Version: 2}, Window: 40, GatherMs: 100},
		{Index: 70, Revision: 1 << 60, Receipt: &wire.Receipt{ID: `a"<b`, Version: 1}},
		{Index: 1, Shard: 13, Revision: 3, Refusal: wire.Refuse(wire.Stale, "old")},
	} {
		line, _ := json.Marshal(a)
		f.Add(append(line, '\n'))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		var want wire.Answer
		wantErr := json.Unmarshal(line, &want)
		got, err := parseAnswer(line)
		if (err == nil) != (wantErr == nil) || err == nil && !cmp.Equal(*got, want) {
			t.Errorf("%q: got %+v, %v; want %+v, %v", line, got, err, want, wantErr)
		}
	})
}
