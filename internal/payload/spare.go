package payload

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
)

// A storm can take nine tenths of a disk. Any other writer that then takes the disk for a moment leaves a queue that lasts
// ten times as long. So in a storm of uploads, writers for whom no receipt waits go a piece at a time, in the disk's spare time.

const (
	// The disk has time to spare while the writes that wait would take it less than spareQueue, beside two syncs.
	spareQueue = 30 * time.Millisecond
	// longestWaitForSpareTime keeps a writer going on a disk that has none.
	longestWaitForSpareTime = time.Second
	// A file that gives way is written in pieces of pieceBytes. It gets at least a byte for every uploadsPerPiece that uploads
	// bring, which is more than the ledger's state needs to keep up with them.
	pieceBytes      = 1 << 20
	uploadsPerPiece = 6
)

func (s *Store) isInStormOfUploads() bool { return isLately(s.storm.uploadsSeenAt.Load()) }

func (s *Store) timeFor(bytes int64) time.Duration {
	return s.TimePerMiB() * time.Duration(bytes) >> 20
}

// awaitShortQueue first waits for least. It also ends once storm.uploadBytes has reached orUploadBytes.
func (s *Store) awaitShortQueue(ctx context.Context, least time.Duration, orUploadBytes int64) {
	const poll = spareQueue / 6
	began := time.Now()
	for s.isInStormOfUploads() && time.Since(began) < longestWaitForSpareTime && s.storm.uploadBytes.Load() < orUploadBytes {
		isShort := s.timeFor(s.space.promisedBytes.Load()) < spareQueue+2*s.SyncTime()
		if isShort && time.Since(began) >= least || !pace.Sleep(ctx, poll) {
			return
		}
	}
}

// AwaitSpareTime paces a repair that fetches so many bytes after each call, and does not wait for those before the next.
// One that filled the queue would make the peers drop their pushes, and each of those would have to be fetched too, from their disks.
func (s *Store) AwaitSpareTime(ctx context.Context, bytes int64) {
	s.awaitShortQueue(ctx, s.timeFor(bytes), math.MaxInt64)
}

// GivingWay is for another user of the store's disk. The files that it creates in these categories are written in spare time.
func (s *Store) GivingWay(fs vfs.FS, categories ...vfs.DiskWriteCategory) vfs.FS {
	return &yieldingFS{fs, s, categories}
}

type yieldingFS struct {
	vfs.FS
	store      *Store
	categories []vfs.DiskWriteCategory
}

func (fs *yieldingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err != nil || !slices.Contains(fs.categories, category) {
		return f, err
	}
	return &yieldingFile{File: f, store: fs.store, uploadBytesThen: fs.store.storm.uploadBytes.Load()}, nil
}

type yieldingFile struct {
	vfs.File
	store *Store
	// writtenBytes are those of the present piece, and uploadBytesThen is storm.uploadBytes as that began.
	writtenBytes    int
	uploadBytesThen int64
}

func (f *yieldingFile) Write(b []byte) (int, error) {
	if s := f.store; f.writtenBytes >= pieceBytes && s.isInStormOfUploads() {
		if err := f.SyncData(); err != nil {
			return 0, err
		}
		s.awaitShortQueue(s.ctx, 0, f.uploadBytesThen+uploadsPerPiece*pieceBytes)
		f.writtenBytes = 0
		f.uploadBytesThen = s.storm.uploadBytes.Load()
	}
	f.writtenBytes += len(b)
	return f.File.Write(b)
}
