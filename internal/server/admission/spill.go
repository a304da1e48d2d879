package admission

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A spill is written and read a block at a time, so that it needs no memory that would have to be reserved.
	spillBlockBytes = UnchargedBytes
	maxSpilledBytes = 4 << 30
	// tokenSpilledBytes is as much as one token can have of the memory.
	tokenSpilledBytes = 32 << 20

	// A write that takes writeTimeout is left behind, and its block stays in memory. So do later ones, up to maxUnwrittenBytes in all.
	writeTimeout      = 250 * time.Millisecond
	maxUnwrittenBytes = 32 << 20
	// readTimeout is longer, since the request then fails.
	readTimeout = 1500 * time.Millisecond
	// maxHung bounds the threads that are left behind.
	maxHung = 256
)

// ErrSpillFailed is the fault of the node's disk, and not of the caller.
var ErrSpillFailed = errors.New("the file for what is on its way has failed")

// Spills keeps on the disk the bodies and answers that wait for a link, once they no longer fit in memory.
//
// A node cannot tell a slow link from a dead one for a minute. With the disk it need not: neither is cut off,
// and neither keeps anybody out.
type Spills struct {
	// Dir is where the file goes, if not among the system's temporary files. Set it before the first use.
	Dir string

	spareBytes func() int64
	create     func(dir string) (file, error)
	// hung counts the calls that have been left behind, and have not returned.
	hung           atomic.Int32
	unwrittenBytes atomic.Int64

	mu sync.Mutex
	// file is nil while no spill is open, so that its space is free.
	file *spillFile
	used int64
	held map[Holder]int64 // only those that hold something
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// spillFile is shared, so that a crowd takes no descriptors. It has no name, and so does not outlast the process.
type spillFile struct {
	open func() (file, error)
	// The rest is guarded by Spills.mu.
	spills    int
	sizeBytes int64
	free      []int64 // offsets of blocks
}

// NewSpills is told how much more of the disk may be used.
func NewSpills(spareBytes func() int64) *Spills {
	return &Spills{spareBytes: spareBytes, create: createUnnamed, held: map[Holder]int64{}}
}

func createUnnamed(dir string) (file, error) {
	f, err := os.CreateTemp(dir, "spill")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// within gives up waiting for a call of the disk. A node whose disk hangs still has to answer, or to refuse.
func (s *Spills) within(timeout time.Duration, call func() error) error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	// The time goes by in steps, so that a pause of the process or a wait for a processor uses up only one.
	const steps = 32
	for range steps {
		select {
		case err := <-result:
			return err
		case <-time.After(timeout / steps):
			runtime.Gosched() // the call may only be waiting in the queue that timers pass by
		}
	}
	s.hung.Add(1)
	go func() {
		<-result
		s.hung.Add(-1)
	}()
	return os.ErrDeadlineExceeded
}

// Used is how much the open spills may take.
func (s *Spills) Used() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

// A Spill is one body or answer. It is filled, read once, and closed. It is not safe for concurrent use.
type Spill struct {
	of     *Spills
	shared *spillFile
	file   file
	holder Holder
	bytes  int64

	blocks []spilledBlock
	buffer []byte
	// next is the first block that has not been read, and unread is what is left of the one before it.
	next   int
	unread []byte
}

type spilledBlock struct {
	offset   int64
	length   int
	checksum uint32
	// unwritten is the block itself, if the disk did not take it in time.
	unwritten []byte
}

// Open makes room for at most so many bytes. It returns nil if there is none.
func (s *Spills) Open(holder Holder, bytes int) *Spill {
	spill := &Spill{of: s, holder: holder, bytes: int64(bytes) + spillBlockBytes}
	if s.hung.Load() > 0 || !s.admit(spill) {
		return nil
	}
	if s.within(writeTimeout, func() error { _, err := spill.shared.open(); return err }) != nil {
		spill.Close()
		return nil
	}
	spill.file, _ = spill.shared.open() // it has just succeeded
	spill.buffer = make([]byte, spillBlockBytes)
	return spill
}

func (s *Spills) admit(spill *Spill) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used+spill.bytes > min(s.spareBytes(), maxSpilledBytes) || s.held[spill.holder]+spill.bytes > tokenSpilledBytes {
		return false
	}
	s.used += spill.bytes
	s.held[spill.holder] += spill.bytes
	if s.file == nil {
		s.file = &spillFile{open: sync.OnceValues(func() (file, error) { return s.create(s.Dir) })}
	}
	s.file.spills++
	spill.shared = s.file
	return true
}

// Fill adds all that r has. It returns the error of r, or ErrSpillFailed.
func (s *Spill) Fill(r io.Reader) error {
	for filled := 0; ; {
		n, err := r.Read(s.buffer[filled:])
		filled += n
		if filled == len(s.buffer) || filled > 0 && err != nil {
			if err := s.writeBlock(s.buffer[:filled]); err != nil {
				return fmt.Errorf("%w: %w", ErrSpillFailed, err)
			}
			filled = 0
		}
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (s *Spill) writeBlock(b []byte) error {
	block := spilledBlock{length: len(b), checksum: crc32.ChecksumIEEE(b)}
	err := os.ErrDeadlineExceeded
	if s.of.hung.Load() == 0 {
		offset := s.allocate()
		block.offset = offset
		err = s.of.within(writeTimeout, func() error { _, err := s.file.WriteAt(b, offset); return err })
	}
	if err != nil {
		s.buffer = make([]byte, spillBlockBytes) // the write may still have the old one
		if s.of.unwrittenBytes.Add(int64(len(b))) > maxUnwrittenBytes {
			s.of.unwrittenBytes.Add(-int64(len(b)))
			return err
		}
		block.unwritten = slices.Clone(b)
	}
	s.blocks = append(s.blocks, block)
	return nil
}

func (s *Spill) readBlock(block spilledBlock) ([]byte, error) {
	if block.unwritten != nil {
		return block.unwritten, nil
	}
	if s.of.hung.Load() >= maxHung {
		return nil, os.ErrDeadlineExceeded
	}
	b := s.buffer[:block.length]
	if err := s.of.within(readTimeout, func() error { _, err := s.file.ReadAt(b, block.offset); return err }); err != nil {
		s.buffer = make([]byte, spillBlockBytes) // the read may still have the old one
		return nil, err
	}
	if crc32.ChecksumIEEE(b) != block.checksum {
		return nil, errors.New("a block does not match its checksum")
	}
	return b, nil
}

func (s *Spill) allocate() (offset int64) {
	s.of.mu.Lock()
	defer s.of.mu.Unlock()
	f := s.shared
	if len(f.free) == 0 {
		f.sizeBytes += spillBlockBytes
		return f.sizeBytes - spillBlockBytes
	}
	offset = f.free[len(f.free)-1]
	f.free = f.free[:len(f.free)-1]
	return offset
}

// Read gives no byte that the disk has changed.
func (s *Spill) Read(p []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.next == len(s.blocks) {
			return 0, io.EOF
		}
		b, err := s.readBlock(s.blocks[s.next])
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrSpillFailed, err)
		}
		s.next++
		s.unread = b
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// Len is how many bytes it has been filled with.
func (s *Spill) Len() (bytes int) {
	for _, block := range s.blocks {
		bytes += block.length
	}
	return bytes
}

// Close gives its room back.
func (s *Spill) Close() {
	if last := s.of.release(s); last {
		go s.shared.close()
	}
}

func (f *spillFile) close() {
	if file, err := f.open(); err == nil {
		_ = file.Close() // nothing in it is needed
	}
}

func (s *Spills) release(spill *Spill) (last bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, block := range spill.blocks {
		s.unwrittenBytes.Add(-int64(len(block.unwritten)))
		if block.unwritten == nil { // a write that was left behind may yet land
			s.file.free = append(s.file.free, block.offset)
		}
	}
	s.used -= spill.bytes
	s.held[spill.holder] -= spill.bytes
	if s.held[spill.holder] == 0 {
		delete(s.held, spill.holder)
	}
	s.file.spills--
	if s.file.spills == 0 {
		s.file = nil
	}
	return s.file == nil
}
