// Package disk makes a real directory fail as disks do.
//
// A Recorder passes every operation through to the real files, so reads and memory maps behave as ever, and first
// notes in an undo log how to take it back. Once the process is dead, another can undo what was never synced (a
// power cut), or all that followed some moment (a restored backup). Troubled adds the faults of a running disk.
package disk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// writeBack is how long a kernel keeps changes that nobody syncs. Linux's dirty_expire_centisecs is this.
	writeBack = 30 * time.Second
	// The log is a row of segments: directories named by when they began. Each has a file of records, and keeps
	// alive the files that were removed in its time.
	segmentLength = time.Second
	recordsFile   = "records"
	// slack keeps a segment for a while after it is last of use, since that use takes time.
	slack = 5 * time.Second
)

// A stamp is a time on the machine's monotonic clock, which all processes share.
type stamp = time.Duration

func now() stamp {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return stamp(t.Nano())
}

// An inode number stands for a file or directory, whatever names it has. Zero is none.
type inode uint64

func inodeOf(info fs.FileInfo) inode { return inode(info.Sys().(*syscall.Stat_t).Ino) }

func inodeAt(path string) inode {
	info, err := os.Lstat(path)
	if err != nil {
		return 0
	}
	return inodeOf(info)
}

type kind uint8

const (
	// wrote: Length bytes of Inode at Offset are about to change. It was Size long, and data is what was there.
	wrote kind = iota + 1
	// named: the name in data, in the directory Inode, is about to stop meaning Before. If that is half of a
	// rename, Other is the directory of the other half.
	named
	// synced: what was done to the file or directory Inode before Began is durable.
	synced
	// settled: everything so far is durable.
	settled
)

type header struct {
	Kind                 kind
	Stamp, Began         stamp
	Inode, Before, Other inode
	Offset, Length, Size int64
	DataLength           int64
}

type record struct {
	header
	data []byte
}

// undoLog has one writer at a time: the node, or whoever has killed it.
type undoLog struct {
	dir  string
	keep time.Duration

	mu       sync.Mutex
	began    stamp
	records  *os.File
	buffer   []byte
	kept     int
	expiring sync.WaitGroup
}

// stamp returns a time later than every record so far, and earlier than every one to come.
func (l *undoLog) stamp() stamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return tick()
}

// lastStamp is shared by all logs of the process. In virtual time, one can take over from another with no time passing.
var lastStamp atomic.Int64

// tick returns a stamp that is later than any before it.
func tick() stamp {
	for {
		last := lastStamp.Load()
		if next := max(last+1, int64(now())); lastStamp.CompareAndSwap(last, next) {
			return stamp(next)
		}
	}
}

// append writes records that share one fate. They need no sync: only the process will die, not the machine.
func (l *undoLog) append(records ...record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.rotate(); err != nil {
		return err
	}
	t := tick()
	l.buffer = l.buffer[:0]
	for _, r := range records {
		r.Stamp, r.DataLength = t, int64(len(r.data))
		l.buffer, _ = binary.Append(l.buffer, binary.LittleEndian, &r.header)
		l.buffer = append(l.buffer, r.data...)
	}
	if _, err := l.records.Write(l.buffer); err != nil {
		return fmt.Errorf("writing the undo log: %w", err)
	}
	return nil
}

// shelf returns an unused path, where a file will be kept for as long as a record written now.
func (l *undoLog) shelf() (string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.rotate(); err != nil {
		return "", err
	}
	l.kept++
	return filepath.Join(filepath.Dir(l.records.Name()), strconv.Itoa(l.kept)), nil
}

func (l *undoLog) rotate() error {
	if l.records != nil && now()-l.began < segmentLength {
		return nil
	}
	began := tick()
	segment := filepath.Join(l.dir, fmt.Sprintf("%020d", int64(began)))
	if err := os.MkdirAll(segment, 0o700); err != nil {
		return err
	}
	records, err := os.Create(filepath.Join(segment, recordsFile))
	if err != nil {
		return err
	}
	if l.records != nil {
		l.records.Close()
		l.expiring.Go(func() {
			old, _ := l.segments(began - l.keep - slack)
			for _, segment := range old {
				os.RemoveAll(segment)
			}
		})
	}
	l.records, l.began = records, began
	return nil
}

// segments splits the log into those that ended by t, and the rest.
func (l *undoLog) segments(t stamp) (old, recent []string) {
	entries, _ := os.ReadDir(l.dir)
	paths, split := make([]string, len(entries)), 0
	for i, e := range entries {
		paths[i] = filepath.Join(l.dir, e.Name())
		if began, _ := strconv.ParseInt(e.Name(), 10, 64); stamp(began) <= t {
			split = i
		}
	}
	return paths[:split], paths[split:]
}

// since returns the records after t, oldest first. Their data is mapped, and valid until release.
func (l *undoLog) since(t stamp) (records []record, release func(), err error) {
	var maps [][]byte
	release = func() {
		for _, m := range maps {
			unix.Munmap(m)
		}
	}
	_, recent := l.segments(t)
	for _, segment := range recent {
		data, err := mapFile(filepath.Join(segment, recordsFile))
		if err != nil {
			release()
			return nil, nil, err
		}
		maps = append(maps, data)
		for rest := bytes.NewBuffer(data); ; {
			var r record
			// A record that the kill cut short announces an operation that never began.
			if binary.Read(rest, binary.LittleEndian, &r.header) != nil || r.DataLength > int64(rest.Len()) {
				break
			}
			if r.data = rest.Next(int(r.DataLength)); r.Stamp > t {
				records = append(records, r)
			}
		}
	}
	return records, release, nil
}

func mapFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if os.IsNotExist(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
}

func (l *undoLog) close() {
	l.expiring.Wait()
	if l.records != nil {
		l.records.Close()
	}
}
