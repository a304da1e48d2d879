package admission

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func newTestSpills(t *testing.T, spareBytes int64) *Spills {
	s := NewSpills(func() int64 { return spareBytes })
	s.Dir = t.TempDir()
	return s
}

func fillSpill(t *testing.T, s *Spills, seed byte, length int) (*Spill, []byte) {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	spill := s.Open(Holder{}, length)
	if err := spill.Fill(iotest.HalfReader(bytes.NewReader(content))); err != nil {
		t.Fatal(err)
	}
	return spill, content
}

func TestSpillsGiveBackTheirOwnBytesAndReuseEachOthersSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSpills(t, 1<<30)
		check := func(spill *Spill, want []byte) {
			defer spill.Close()
			if got, err := io.ReadAll(spill); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%d bytes came back as %d others: %v", len(want), len(got), err)
			}
		}
		first, content := fillSpill(t, s, 0, spillBlockBytes+1)
		for seed, length := range []int{3 * spillBlockBytes, 0, 1, 3*spillBlockBytes - 1} {
			check(fillSpill(t, s, byte(1+seed), length))
		}
		if s.file.sizeBytes != 5*spillBlockBytes {
			t.Errorf("the file has grown to %d bytes", s.file.sizeBytes)
		}
		if names, _ := os.ReadDir(s.Dir); len(names) > 0 {
			t.Errorf("a crash would leave %v", names)
		}
		check(first, content)
		synctest.Wait()
		if _, err := first.file.(*os.File).Stat(); !errors.Is(err, os.ErrClosed) || s.Used() != 0 || len(s.held) != 0 {
			t.Error("the last spill did not give the disk back")
		}
	})
}

func TestASpillGivesNoByteThatTheDiskHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spill, content := fillSpill(t, newTestSpills(t, 1<<30), 0, 3*spillBlockBytes)
		defer spill.Close()
		const at = spillBlockBytes + 7
		if _, err := spill.file.WriteAt([]byte{content[at] ^ 1}, at); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(spill); !errors.Is(err, ErrSpillFailed) || !bytes.Equal(got, content[:spillBlockBytes]) {
			t.Errorf("got %d bytes and %v", len(got), err)
		}
	})
}

func TestSpillsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const half = tokenSpilledBytes / 2
		s := newTestSpills(t, 3*half)
		for i, c := range []struct {
			token uint32
			want  bool
		}{{1, true}, {1, false}, {2, true}, {3, false}} {
			spill := s.Open(Holder{ID: c.token}, half)
			if spill != nil {
				defer spill.Close()
			}
			if (spill != nil) != c.want {
				t.Errorf("spill %d was admitted: %v", i, !c.want)
			}
		}
	})
}

func TestWithNoDiskBodiesStillLeaveMemoryForReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestSpills(t, 1<<30)
		s.Dir = filepath.Join(s.Dir, "missing")
		if s.Open(Holder{}, 1) != nil || s.Used() != 0 {
			t.Error("a spill was opened with no file")
		}
		m := NewMemory(96 << 20)
		for id := range uint32(250) {
			if body := m.Reserve(Holder{ID: id}); body.Resize(1<<20) == nil && body.MustWait() != nil {
				body.Release()
			}
		}
		read := m.Reserve(Holder{ID: 250})
		if refusal := read.Resize(13 << 20); refusal != nil {
			t.Errorf("a read of the largest shard got %v", refusal)
		}
	})
}

// stallingFile makes each call wait for as long as stall says.
type stallingFile struct {
	file
	stall *atomic.Int64
}

func (f stallingFile) WriteAt(b []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(f.stall.Load()))
	return f.file.WriteAt(b, offset)
}

func (f stallingFile) ReadAt(b []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(f.stall.Load()))
	return f.file.ReadAt(b, offset)
}

func TestAHungDiskHoldsNoSpillUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stall atomic.Int64
		s := newTestSpills(t, 1<<30)
		s.create = func(dir string) (file, error) {
			f, err := createUnnamed(dir)
			return stallingFile{f, &stall}, err
		}
		written, _ := fillSpill(t, s, 0, spillBlockBytes)
		defer written.Close()
		stall.Store(int64(time.Minute))
		began := time.Now()
		unwritten, content := fillSpill(t, s, 1, 50*spillBlockBytes)
		if got, err := io.ReadAll(unwritten); err != nil || !bytes.Equal(got, content) {
			t.Errorf("what the disk did not take is lost: %v", err)
		}
		unwritten.Close()
		if _, err := io.ReadAll(written); !errors.Is(err, ErrSpillFailed) || time.Since(began) > 2*time.Second {
			t.Errorf("after %v, a read gave %v", time.Since(began), err)
		}
		if s.Open(Holder{}, 1) != nil {
			t.Error("a new spill went to the hung disk")
		}

		stall.Store(0)
		time.Sleep(time.Minute)
		later, content := fillSpill(t, s, 2, spillBlockBytes)
		defer later.Close()
		if got, err := io.ReadAll(later); err != nil || !bytes.Equal(got, content) || s.unwrittenBytes.Load() != 0 {
			t.Errorf("the disk is not used again: %v", err)
		}
	})
}
