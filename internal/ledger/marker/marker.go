// Package marker has the rollback marker, which shows whether a disk is the one that a node last wrote to. After each
// sync, and before any reply, a random stamp that went to the disk is copied to a place
// that no backup covers: memory, or another device.
package marker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/fence"
)

const markerFile = "witness"

// Stamps go to the disk with each write. They are random, not counted: a count on a
// restored disk could catch up with the rollback marker's.
type Stamps struct {
	Now uint64
	// Before is the stamp that the rollback marker held at the time, and still holds after a crash between the two.
	Before uint64
}

func (s Stamps) cover(marked uint64) bool { return s.Now == marked || s.Before == marked }

// Marker is safe for concurrent use, but only one goroutine may stamp the log.
type Marker struct {
	fs           vfs.FS
	dir, cluster string
	// tally stands in for payload files, which carry no stamps. It need not be synced: if it
	// is found stale, the node merely checks that it has its payloads.
	tally vfs.File
	// found are the stamps with which the log ended at Open.
	found Stamps

	mu            sync.Mutex
	file          vfs.File
	log, payloads uint64
	trust         fence.Trust
	// surrendered is set once the marker has been erased for a deposit. No write to the log is recorded after that.
	surrendered bool
}

// ErrSurrendered is the answer to every write to the log after Surrender. Such a write must not be acknowledged,
// since the stamp that was handed out does not cover it.
var ErrSurrendered = errors.New("the rollback marker has been left with another node")

// Open returns the rollback marker, and its verdict on a disk whose log ends with these stamps.
func Open(fs vfs.FS, dir, diskDir, cluster string, log Stamps) (*Marker, fence.Trust, error) {
	w := &Marker{fs: fs, dir: dir, cluster: cluster, found: log, trust: fence.Doubtful}
	var err error
	if w.file, err = openMarker(fs, dir); err != nil {
		return nil, 0, fmt.Errorf("opening the witness: %w", err)
	}
	if w.tally, err = open(fs, diskDir, "tally"); err != nil {
		return nil, 0, errors.Join(fmt.Errorf("opening the tally: %w", err), w.file.Close())
	}
	// The marker is about to be written over, and may be all that shows this disk to be current, or to be old.
	words, err := w.read(w.file, 3)
	if err != nil {
		return nil, 0, errors.Join(fmt.Errorf("reading the rollback marker: %w", err), w.Close())
	}
	if words != nil {
		w.log, w.payloads, w.trust = words[0], words[1], fence.Trust(words[2])
	}
	// A tally that cannot be read is as good as a stale one, which costs only a check of the payloads.
	tally, _ := w.read(w.tally, 2)
	if tally == nil || !(Stamps{tally[0], tally[1]}).cover(w.payloads) {
		w.trust = min(w.trust, fence.Voting)
	}
	switch {
	case w.trust < fence.Voting:
		w.log = 0 // it may be a deposit's stamp, and the next write would make any disk match that
		return w, fence.Doubtful, nil
	case !log.cover(w.log):
		return w, fence.Lost, nil
	}
	return w, w.trust, nil
}

// LastStamp is that of the last write to the log which the marker in dir has seen, or 0 if it shows none.
func LastStamp(fs vfs.FS, dir, cluster string) uint64 {
	f, err := openMarker(fs, dir)
	if err != nil {
		return 0 // Open reports it
	}
	defer f.Close()
	words, _ := (&Marker{cluster: cluster}).read(f, 3)
	if words == nil {
		return 0
	}
	return words[0]
}

// open makes the file's name durable too, or a power cut could take a marker from its device however often it was synced.
func open(fs vfs.FS, dir, name string) (vfs.File, error) {
	if err := dirs.Make(fs, dir); err != nil {
		return nil, err
	}
	f, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := dirs.Sync(fs, dir); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Next returns the stamps for the next write to the log.
func (w *Marker) Next() Stamps {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Stamps{Now: rand.Uint64(), Before: w.log}
}

// Logged records that the write with these stamps is durable, and what the node had shown by then.
func (w *Marker) Logged(s Stamps, trust fence.Trust) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.surrendered {
		return ErrSurrendered
	}
	w.log, w.trust = s.Now, trust
	return w.testify()
}

// Stored records that payloads have been synced.
func (w *Marker) Stored() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := rand.Uint64()
	_ = w.write(w.tally, now, w.payloads) // a full disk, say, only leaves it stale
	w.payloads = now
	return w.testify()
}

// Surrender makes the marker void, and returns the log's stamp for another node to keep during a reboot.
// The next process finds no marker here, even if the machine does not reboot after all.
func (w *Marker) Surrender() (stamp uint64, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.trust < fence.Voting {
		return 0, errors.New("this node has not yet shown that its disk is current")
	}
	w.surrendered = true
	w.trust = fence.Doubtful
	if err := w.testify(); err != nil {
		return 0, err
	}
	return w.log, nil
}

// Matches says whether a stamp from Surrender fits the log as it was at Open. It does no I/O and takes no lock.
func (w *Marker) Matches(stamp uint64) bool { return w.found.cover(stamp) }

// testify syncs, which costs nothing in memory and is needed on a device: an outdated
// rollback marker would vouch for an outdated disk.
func (w *Marker) testify() error {
	err := w.write(w.file, w.log, w.payloads, uint64(w.trust))
	if err == nil {
		err = w.file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("writing the witness: %w", err)
	}
	return nil
}

// SyncTally is for calling now and then. It makes the check of payloads after a power cut rarer.
func (w *Marker) SyncTally() error { return w.tally.SyncData() }

// Close leaves the rollback marker as a crash would.
func (w *Marker) Close() error { return errors.Join(w.file.Close(), w.tally.Close()) }

var table = crc64.MakeTable(crc64.ECMA)

// checksum covers the cluster, so that what another has left behind counts for nothing.
func (w *Marker) checksum(data []byte) uint64 {
	return crc64.Update(crc64.Checksum([]byte(w.cluster), table), table, data)
}

func (w *Marker) write(f vfs.File, words ...uint64) error {
	data := make([]byte, 0, 32)
	for _, word := range words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	_, err := f.WriteAt(binary.LittleEndian.AppendUint64(data, w.checksum(data)), 0)
	return err
}

// read returns no words unless the file holds n of this cluster's. A file that cannot be read is an error.
func (w *Marker) read(f vfs.File, n int) ([]uint64, error) {
	data, words := make([]byte, 8*n+8), make([]uint64, n)
	got, err := f.ReadAt(data, 0)
	if got < len(data) && !errors.Is(err, io.EOF) {
		return nil, integrity.Unreadable(err)
	}
	if got < len(data) || binary.LittleEndian.Uint64(data[8*n:]) != w.checksum(data[:8*n]) {
		return nil, nil
	}
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(data[8*i:])
	}
	return words, nil
}
