package disk

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// A sector is written whole or not at all, and the kernel writes pages in any order.
	sectorBytes = 512
	pageBytes   = 4096
)

// PowerCut takes back what was never synced, by any earlier process. No process may be using the files.
//
// Half of the time all of it is lost. Otherwise some had happened to reach the disk: the earlier changes of names,
// and in each file the earlier writes with a torn last one, or a scatter of pages.
func (r *Recorder) PowerCut(random *rand.Rand) error {
	if random.IntN(2) == 0 {
		return r.TotalPowerCut()
	}
	records, release, err := r.log.since(now() - writeBack)
	if err != nil {
		return err
	}
	defer release()
	lost := unsynced(records)
	if len(lost) == 0 {
		return nil
	}
	namesReached := lost[random.IntN(len(lost))].Stamp
	lost = slices.DeleteFunc(lost, func(r record) bool { return r.Kind == named && r.Stamp <= namesReached })
	return r.undo(lost, func(writes []record, size int64) remains {
		switch random.IntN(3) {
		case 0:
			return tear(writes, size, random)
		case 1:
			return scatter(size, random)
		}
		return loseAll(writes, size)
	})
}

// TotalPowerCut is the PowerCut in which nothing had happened to reach the disk.
func (r *Recorder) TotalPowerCut() error {
	records, release, err := r.log.since(now() - writeBack)
	if err != nil {
		return err
	}
	defer release()
	return r.undo(unsynced(records), loseAll)
}

// Rollback puts the files back as they were at a past time, or when recording began. No process may be using them.
func (r *Recorder) Rollback(to time.Time) error {
	age := time.Since(to)
	if age > r.log.keep+slack {
		return fmt.Errorf("cannot roll back %v: the undo log keeps %v", age, r.log.keep)
	}
	records, release, err := r.log.since(now() - age)
	if err != nil {
		return err
	}
	defer release()
	return r.undo(records, loseAll)
}

// Wipe empties the directory in a way that a Rollback can take back. No process may be using the files.
func (r *Recorder) Wipe() error {
	entries, err := os.ReadDir(r.root)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if _, err := r.shelve(filepath.Join(r.root, e.Name())); err != nil {
			return err
		}
	}
	return r.log.append(record{header: header{Kind: settled}})
}

// unsynced returns the changes that no sync covers. Syncing a file does nothing for its name, as POSIX allows.
func unsynced(records []record) (lost []record) {
	syncedAt := map[inode]stamp{}
	// A rename between directories is whole once either is synced. That fixes both names, whatever came before.
	fixed := map[entry]bool{}
	for _, r := range slices.Backward(records) {
		if r.Kind == settled {
			break
		}
		durable := r.Stamp < syncedAt[r.Inode] || r.Stamp < syncedAt[r.Other]
		switch {
		case r.Kind == synced:
			syncedAt[r.Inode] = max(syncedAt[r.Inode], r.Began)
		case r.Kind == named && (durable || fixed[r.entry()]):
			fixed[r.entry()] = true
		case !durable:
			lost = append(lost, r)
		}
	}
	slices.Reverse(lost)
	return lost
}

// remains says what is left of a file's undone writes: its size, and whether the part of write i that is in the
// sector at an offset reached the disk. Where none did, there are the old bytes, or zeros.
type remains struct {
	size    int64
	reached func(i int, sector int64) bool
}

func loseAll(writes []record, _ int64) remains {
	return remains{writes[0].Size, func(int, int64) bool { return false }}
}

func tear(writes []record, size int64, random *rand.Rand) remains {
	torn := random.IntN(len(writes))
	w := writes[torn]
	at := (w.Offset + random.Int64N(w.Length+sectorBytes)) / sectorBytes * sectorBytes
	// Some file systems let the new size reach the disk before the data.
	if random.IntN(2) == 0 {
		size = min(size, max(w.Size, min(at, w.Offset+w.Length)))
	}
	return remains{size, func(i int, sector int64) bool { return i < torn || i == torn && sector < at }}
}

func scatter(size int64, random *rand.Rand) remains {
	reached := make([]bool, size/pageBytes+1)
	for i := range reached {
		reached[i] = random.IntN(2) == 0
	}
	return remains{size, func(_ int, sector int64) bool { return reached[sector/pageBytes] }}
}
