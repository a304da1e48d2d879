package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
)

// A log cannot show that its own end is missing. So the number of each record goes into a second file, once the record is
// durable and before it is acknowledged. The two syncs of one record cannot overlap: a power cut would then look like such a loss.
//
// A number that is too low, or none, raises no alarm. The anchor's, which is a second old, then still counts.
const (
	lastRecordFile = "last-record"
	// lastRecordBytes has the number and its CRC-32.
	lastRecordBytes = 12
)

// lastRecord belongs to Ledger.acknowledge.
type lastRecord struct {
	fs   vfs.FS
	dir  string
	file vfs.File // nil until it could be opened
}

// note fails only if a sync does. A node must go on although its disk is full, or it is short of descriptors.
func (r *lastRecord) note(number uint64) error {
	if r.file == nil && !r.open() {
		return nil
	}
	data := binary.LittleEndian.AppendUint64(nil, number)
	if _, err := r.file.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0); err != nil {
		return nil
	}
	if err := r.file.SyncData(); err != nil {
		return fmt.Errorf("syncing the number of the log's last record: %w", err)
	}
	return nil
}

func (r *lastRecord) open() bool {
	file, err := r.fs.OpenReadWrite(r.fs.PathJoin(r.dir, lastRecordFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	r.file = file
	if dirs.Sync(r.fs, r.dir) != nil {
		r.close()
	}
	return r.file != nil
}

func (r *lastRecord) close() {
	if r.file != nil {
		_ = r.file.Close() // all that counts has been synced
		r.file = nil
	}
}

// readLastRecord gives 0 if the file is missing or damaged.
func readLastRecord(fs vfs.FS, dir string) uint64 {
	f, err := fs.Open(fs.PathJoin(dir, lastRecordFile))
	if err != nil {
		return 0
	}
	defer f.Close()
	data := make([]byte, lastRecordBytes)
	if n, _ := f.ReadAt(data, 0); n < len(data) || binary.LittleEndian.Uint32(data[8:]) != crc32.ChecksumIEEE(data[:8]) {
		return 0
	}
	return binary.LittleEndian.Uint64(data)
}
