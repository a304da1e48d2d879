package state

import "fmt"

// Size is how much of the disk a store takes. Rows that have not been flushed take none yet.
type Size struct {
	// Bytes covers all of the store's files. A snapshot, and the state's part of a backup, are about as large.
	Bytes int64
	// ArchiveBytes is the part of that which holds the archive.
	ArchiveBytes int64
}

// Size measures the store. It reads no rows, since the archive has files of its own.
func (s *Store) Size() (Size, error) {
	archiveBytes, err := s.db.EstimateDiskUsage([]byte{kindArchived}, []byte{kindArchived + 1})
	if err != nil {
		return Size{}, fmt.Errorf("measuring the archive: %w", err)
	}
	return Size{Bytes: int64(s.db.Metrics().DiskSpaceUsage()), ArchiveBytes: int64(archiveBytes)}, nil
}
