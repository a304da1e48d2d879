package check

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// BenchmarkHeadline checks a record of the headline workload's size, but in which nothing expires, so lists are longer.
// Its digests and labels are made up: finding them wrong costs as much as finding them right.
func BenchmarkHeadline(b *testing.B) {
	const uploads, uploadsPerRead, shards, classes = 1_500_000, 10, 4000, 14
	h := testHeader(3)
	h.Exchange.Shards, h.Exchange.ItemsPerShard, h.Exchange.Classes = shards, 500, make([]string, classes)
	const regions = 8
	h.Sites, h.ValidationItems = nil, 0
	for len(h.Sites) < 634 {
		h.Sites = append(h.Sites, history.Site{Name: fmt.Sprint("site-", len(h.Sites)), Region: fmt.Sprint(len(h.Sites) % regions)})
	}
	rec, random := history.NewRecorder(h), rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.1, 1, shards-1)
	pick := func() uint32 { return uint32([]uint64{zipf.Uint64(), random.Uint64N(shards)}[random.IntN(2)]) }
	versions, quality := make([]wire.Version, shards), bytes.Repeat([]byte{fullQuality}, classes)
	for i := range uploads {
		call := history.Call{Sent: time.Duration(i), Done: time.Duration(i)}
		u := history.Upload{Site: random.Uint32N(634), Shard: pick(), Revision: uint64(i + 1), Generation: 1}
		v := &versions[u.Shard]
		v.Number++
		line := wire.Listed{Site: h.Sites[u.Site].Name, Version: v.Number, Revision: u.Revision, Generation: 1, Positives: make([]byte, classes), Quality: quality}
		line.Pool = uint8(1 + u.Site%regions)
		h.Positives(line.Positives, u.Site, u.Revision)
		for c, code := range line.Positives {
			line.Positives[c] = min(code, clinicCap)
		}
		v.List = append(slices.DeleteFunc(v.List, func(l wire.Listed) bool { return l.Site == line.Site }), line)
		id := wire.ReceiptID{Exchange: "x", Shard: u.Shard, Version: v.Number, Site: line.Site}
		rec.Upload(call, u, &wire.Answer{Receipt: &wire.Receipt{ID: id.String(), Version: v.Number}}, nil)
		if i%uploadsPerRead == 0 {
			v.Shard, v.Generation, v.Shape, v.Receipts, v.Form, v.HasList = u.Shard, 1, h.Shape(), len(v.List), wire.ExactLabels, true
			rec.Read(call, u.Shard, 0, v, nil)
		}
	}
	for b.Loop() {
		if r := Check(rec.Record()); r.VersionsChecked != uploads/uploadsPerRead || len(r.Broken) != 2 {
			b.Fatalf("%d versions checked; broken: %v", r.VersionsChecked, r.Broken)
		}
	}
}
