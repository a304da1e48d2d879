package logstore

import (
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/dirs"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/ledger/witness"
)

// Found is what a start finds on the disk.
type Found struct {
	replica.Disk
	Stamps witness.Stamps
	// Empty says that there was no record at all.
	Empty bool
	// Damaged says that synced entries are missing. Disk has what came before them, and is Lost.
	// Damage to the very last record looks like a torn write; that is left to the fence.
	Damaged bool
}

// Open reads the log in dir, which it makes if need be. Entries up to applied are durable
// in the machine, so damage to them does no harm.
func Open(fs vfs.FS, dir, cluster string, applied uint64) (*Store, Found, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, Found{}, fmt.Errorf("making the log's directory: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "lock"))
	if err != nil {
		return nil, Found{}, fmt.Errorf("locking %s (is this node running already?): %w", dir, err)
	}
	s := &Store{fs: fs, dir: dir, lock: lock, segmentBytes: 8 << 20, cluster: crc64.Checksum([]byte(cluster), crc64.MakeTable(crc64.ECMA))}
	found, err := s.replay(applied)
	// What a killed process left may be in memory only, and this one is about to vouch for it.
	if err = errors.Join(err, dirs.Sync(fs, dir), dirs.Sync(fs, fs.PathDir(dir))); err != nil {
		return nil, Found{}, errors.Join(err, lock.Close())
	}
	return s, found, nil
}

func (s *Store) replay(applied uint64) (Found, error) {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return Found{}, fmt.Errorf("listing the log: %w", err)
	}
	slices.Sort(names)
	var segments []segment
	for _, name := range names {
		var seg segment
		if _, err := fmt.Sscanf(name, nameFormat, &seg.number, &seg.salt); err == nil {
			segments = append(segments, seg)
		}
	}
	found := Found{Disk: replica.Blank(), Empty: true}
	// run has the entries since the last gap. A gap among those already trimmed does no harm.
	var run []*pb.Entry
	for i, seg := range segments {
		data, err := s.read(seg, i == len(segments)-1)
		if err != nil {
			return Found{}, fmt.Errorf("reading the log: %w", err)
		}
		s.segments = append(s.segments, seg)
		used := false
		for r := range records(data, seg.salt) {
			if r.cluster != s.cluster {
				return Found{}, fmt.Errorf("%s belongs to another cluster", s.dir)
			}
			if r.Replace || r.number != s.number+1 {
				run = nil
			}
			run, used = splice(run, r.Entries), true
			s.note(r)
			found.Stamps, found.Empty = r.stamps, false
			if len(run) > 0 && run[0].GetIndex() > r.State.Base.Index+1 && run[0].GetIndex() <= applied {
				r.State.Base = roster.Position{Term: run[0].GetTerm(), Index: run[0].GetIndex()}
			}
			wanted := r.last - r.State.Base.Index
			if found.Damaged = wanted > uint64(len(run)); !found.Damaged {
				found.Disk = replica.Disk{State: r.State, Entries: run[uint64(len(run))-wanted:]}
			}
		}
		if !used { // or it would pass for the segment with the state
			s.segments = s.segments[:len(s.segments)-1]
			if err := s.fs.Remove(s.path(seg)); err != nil {
				return Found{}, fmt.Errorf("removing an unused segment of the log: %w", err)
			}
		}
	}
	if found.Damaged || found.Empty {
		found.Lost = true
		s.salvage = []replica.Write{{State: found.State, Replace: true, Entries: found.Entries}}
	}
	return found, nil
}

// read returns as much of a segment as can be read: a bad sector is damage like any other.
// Only the newest can have a record that is not synced yet.
func (s *Store) read(seg segment, sync bool) ([]byte, error) {
	f, err := s.fs.OpenReadWrite(s.path(seg), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	data := make([]byte, info.Size())
	n, _ := io.ReadFull(f, data)
	if sync {
		err = f.SyncData()
	}
	return data[:n], errors.Join(err, f.Close())
}

// splice returns the entries with more in place of those from its first index on.
func splice(entries, more []*pb.Entry) []*pb.Entry {
	if len(more) == 0 {
		return entries
	}
	keep := 0
	if len(entries) > 0 && more[0].GetIndex() > entries[0].GetIndex() {
		keep = int(more[0].GetIndex() - entries[0].GetIndex())
	}
	if keep != len(entries) {
		entries = entries[:keep:keep]
	}
	return append(entries, more...)
}
