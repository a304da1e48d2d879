// Package diskspace divides up the last of a node's disk, so that a full disk can always make room again.
//
// Room returns when uploads expire or are withdrawn. That takes commits, and so space for the log and the state.
// It may take a node that is in sync, and so space for the payloads that it lacks. And it takes compaction, which
// writes before it frees. Each of these may go further into the disk than the one that depends on it:
//
//	free space, of a disk of 20 GiB or more   what stops
//	2 GiB (the reserve)                       new uploads
//	1 GiB                                     repair
//	16 MiB                                    compaction
//	none                                      the log and the state
//
// A ballast file gives 64 MiB back if something else takes all of that. On a smaller disk everything is smaller.
package diskspace

const (
	maxReserveBytes = 2 << 30
	maxSegmentBytes = 32 << 20
)

// Budget is how a disk of some size is divided.
type Budget struct {
	// UploadFloor, RepairFloor and CompactionFloor are the bytes that each kind of write must leave free.
	UploadFloor, RepairFloor, CompactionFloor int64
	// SegmentBytes is the size of a file of payloads. The ballast has room to compact one.
	SegmentBytes int64
	// KeepLogBytes of applied log are kept. The log can grow to 8 times that for a node that
	// is catching up, which still fits below RepairFloor.
	KeepLogBytes int
	BallastBytes int64
}

// For gives the budget of a disk. A size of 0 is unknown, and taken to be large.
func For(totalBytes uint64) Budget {
	reserve := int64(maxReserveBytes)
	if totalBytes > 0 {
		reserve = int64(min(totalBytes/10, maxReserveBytes))
	}
	segment := min(reserve/8, maxSegmentBytes)
	return Budget{
		UploadFloor:     reserve,
		RepairFloor:     reserve / 2,
		CompactionFloor: segment / 2,
		SegmentBytes:    segment,
		KeepLogBytes:    int(reserve / 32),
		BallastBytes:    2 * segment,
	}
}
