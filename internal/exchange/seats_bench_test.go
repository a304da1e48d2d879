package exchange

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

var fillingShards = flag.Uint("filling-shards", 100, "the shards that BenchmarkFillingShards fills with 9,000 sites each")

// BenchmarkFillingShards is a country's catching up, in which nearly every upload is its site's first to the shard.
// It reports the time for one upload as the shards fill. With -benchtime 1x -filling-shards 4000 it ends with 36 million slots.
func BenchmarkFillingShards(b *testing.B) {
	const sites, stages, sitesPerStage, perRecord = 32_000, 3, 3000, 100
	classes, positives := make([]string, 14), make([]byte, 14)
	for i := range classes {
		classes[i], positives[i] = fmt.Sprint("class-", i), 1
	}
	shards := uint32(*fillingShards)
	for range b.N {
		s, random := enrolledState(sites, shards, classes), rand.New(rand.NewPCG(1, 2))
		s.Apply(Command{SetLevel: &SetLevel{Level: wire.NewestLevel}})
		record := &Record{Uploads: make([]Upload, perRecord)}
		for stage := range stages {
			var took time.Duration
			records := sitesPerStage * int(shards) / perRecord
			for n := range records {
				for i := range record.Uploads {
					u := Upload{Site: random.Uint32N(sites), Shard: random.Uint32N(shards), Revision: 1, Generation: 1, Positives: positives}
					binary.LittleEndian.PutUint64(u.Digest[:], uint64(u.Shard)<<32|uint64(u.Site))
					record.Uploads[i] = u
				}
				began := time.Now()
				s.Apply(Command{Record: record})
				took += time.Since(began)
				if s.TakeUses(); n%1000 == 0 {
					s.TakeChanges()
				}
			}
			b.ReportMetric(float64(took)/float64(records*perRecord), fmt.Sprintf("ns/upload-to-%d", (stage+1)*sitesPerStage))
		}
	}
}
