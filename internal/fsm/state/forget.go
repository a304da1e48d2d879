package state

import (
	"time"

	"github.com/lanternway/logitx/internal/exchange"
)

const (
	// Pebble frees deleted rows only when it next compacts their files, and a quiet cluster may not give it cause for
	// weeks. So a forgotten bucket is compacted at once, unless it is smaller than leastFreedBytes.
	leastFreedBytes = 1 << 20
	// Each such compaction forces a flush. Only an exchange whose receipts are kept for less than an hour forgets
	// more often than freeEvery, and what is passed over then is freed the next time.
	freeEvery = 10 * time.Minute
)

// forgottenKeys is the range of keys of an exchange's buckets before f.FirstBucket.
func forgottenKeys(f exchange.Forgotten) (start, end []byte) {
	return key(nil, kindArchived, f.Exchange, ^(f.FirstBucket - 1)), key(nil, kindArchived, f.Exchange+1)
}

// free gives the disk back the space of buckets whose rows have just been deleted. It does not wait for that.
func (s *Store) free(f exchange.Forgotten) {
	db := s.db
	if time.Since(db.freedAt[f.Exchange]) < freeEvery {
		return
	}
	start, end := forgottenKeys(f)
	if bytes, err := db.EstimateDiskUsage(start, end); err != nil || bytes < leastFreedBytes {
		return
	}
	if db.freedAt == nil {
		db.freedAt = map[uint32]time.Time{}
	}
	db.freedAt[f.Exchange] = time.Now()
	db.readers.Go(func() {
		err := db.Compact(db.closing, start, end, false)
		if err != nil && db.closing.Err() == nil {
			s.log.Warn("could not free the space of forgotten receipts; Pebble will do so in its own time", "error", err)
		}
	})
}
