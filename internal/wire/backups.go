package wire

import "time"

// SavedBackup tells the cluster that a backup has been checked and saved. Only the one who fetched it can know that.
type SavedBackup struct {
	// Time is when it was taken.
	Time     time.Time `json:"time"`
	Checksum Digest    `json:"checksum"`
}
