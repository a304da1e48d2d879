package payload

import (
	"sync/atomic"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

type partitionBytes [roster.PartitionCount]atomic.Int64

func (b *partitionBytes) add(group uint32, bytes int64) { b[group%roster.PartitionCount].Add(bytes) }

// BytesByPartition gives the size of the payloads that are here, whether they are live or only retained.
func (s *Store) BytesByPartition() []int64 {
	sizes := make([]int64, roster.PartitionCount)
	for i := range sizes {
		sizes[i] = max(s.segments.byPartition[i].Load(), 0) // the same content may change its group while its copy is faulty
	}
	return sizes
}
