package state

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/exchange"
)

// archiveUse is what each archived receipt takes, in bytes.
type archiveUse struct{ onDisk, inSnapshot, charged float64 }

// fillArchive has 14 hospitals go over all 4,000 shards again and again, a pass every 400 s, as on an ordinary day.
// With varied, the exchange has a validation set: each pass is of a model with a new calibration and unequal quality weights.
func fillArchive(s *Store, n *network, passes int, varied bool) archiveUse {
	const hospitals, passSeconds = 14, 400
	record := make([]exchange.Upload, 4000)
	for pass := 1; pass <= passes; pass++ {
		revision := uint64(pass)*1_000_000 + 123_456 // as the Python client numbers them
		if varied {
			for site := range n.revisions {
				n.revisions[site] = revision - 1
			}
			n.scoreEverySite()
		}
		for site := range hospitals {
			for shard := range record {
				record[shard] = n.upload(site, uint32(shard))
				record[shard].Revision = revision
			}
			n.Submit(n.ClockMs, record)
		}
		for range passSeconds {
			n.Advance(n.ClockMs, 1000)
		}
		n.TakeUses()
		check(s.Save(n.TakeChanges(), Position{Index: uint64(pass)}))
	}
	check(s.Flush())

	var charged uint64
	for site := range uint32(hospitals) {
		_, inArchive := n.Exchanges[0].UsedBytes(site)
		charged += inArchive
	}
	var snapshotBytes int
	check(scan(s.db, kindArchived, func(k, v []byte) error {
		snapshotBytes += 8 + len(k) + len(v)
		return nil
	}))
	rows := float64(s.db.head.Load().Archived)
	return archiveUse{float64(must(s.Size()).ArchiveBytes) / rows, float64(snapshotBytes) / rows, float64(charged) / rows}
}

func TestTheArchiveIsMeasuredChargedAndGivenBack(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s, n := must(Open(vfs.Default, t.TempDir(), slog.New(slog.DiscardHandler))), newNetwork()
	defer s.Close()
	use := fillArchive(s, n, 3, true)
	if use.onDisk > use.charged || use.onDisk < 0.8*use.charged {
		t.Errorf("a row takes %.1f bytes on disk, and is charged %.1f", use.onDisk, use.charged)
	}
	if size := must(s.Size()); size.Bytes <= size.ArchiveBytes {
		t.Errorf("the whole store should be larger than its archive: %+v", size)
	}

	const nineDays = 9 * 24 * 60 * 60
	for range nineDays {
		n.Advance(n.ClockMs, 1000)
	}
	check(s.Save(n.TakeChanges(), Position{Index: 4}))
	const leftoverBytes = 100_000
	for deadline := time.Now().Add(time.Minute); must(s.Size()).ArchiveBytes > leftoverBytes; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a forgotten archive still takes %d bytes", must(s.Size()).ArchiveBytes)
		}
	}
}

// BenchmarkArchiveSize gives the figures of the sizing guide, from 10 million rows.
func BenchmarkArchiveSize(b *testing.B) {
	for name, varied := range map[string]bool{"equal weights": false, "varied weights": true} {
		b.Run(name, func(b *testing.B) {
			log := slog.New(slog.DiscardHandler)
			s, other := must(Open(vfs.Default, b.TempDir(), log)), must(Open(vfs.Default, b.TempDir(), log))
			defer s.Close()
			defer other.Close()
			use := fillArchive(s, newNetwork(), 180, varied)
			_, snapshot, err := s.Snapshot()
			check(err)
			defer snapshot.Close()
			took := timed(func() { _, _, err = other.Restore(snapshot) })
			check(err)
			b.ReportMetric(use.onDisk, "disk-B/row")
			b.ReportMetric(use.inSnapshot, "snapshot-B/row")
			b.ReportMetric(took.Seconds(), "install-s")
		})
	}
}
