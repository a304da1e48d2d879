package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

const sector = 512

// tearMinority and tearAll cut the power again and again. Each time, the disks keep a random part of what was not synced.
func (s *scene) tearMinority() {
	for _, folder := range []string{"ledger", "payloads", "state"} {
		s.tear(s.victims, folder, record.Fault{Down: s.victims})
	}
}

func (s *scene) tearAll() {
	for _, folder := range []string{"ledger", "payloads", "state"} {
		s.tear(s.all(), folder, record.Fault{Down: s.all(), NoMajority: true})
	}
}

// tear cuts the power at a moment when some node has unsynced writes in a folder, if such a moment can be caught.
func (s *scene) tear(nodes []int, folder string, f record.Fault) {
	damaged := s.setAside(nodes)
	var kept, dropped int
	s.during(f, func() {
		for range 100 {
			s.signal(nodes, syscall.SIGSTOP)
			time.Sleep(2 * time.Millisecond)
			if len(s.unsynced(nodes, folder)) > 0 {
				break
			}
			s.signal(nodes, syscall.SIGCONT)
			time.Sleep(time.Duration(5000+s.random.IntN(10_000)) * time.Microsecond)
		}
		s.kill(nodes)
		written := map[string][]byte{}
		for _, path := range s.unsynced(nodes, "") {
			data, err := os.ReadFile(path)
			s.keep(err)
			written[path] = data
		}
		s.cutPower(nodes)
		for path, data := range written {
			k, d := s.keepSomeSectors(path, data)
			kept, dropped = kept+k, dropped+d
		}
		s.start(nodes)
	})
	s.awaitHealth()
	last := &s.faults[len(s.faults)-1]
	last.Name += fmt.Sprintf(": aimed at %s, %d unsynced sectors kept or torn and %d dropped", folder, kept, dropped)
	last.SetAside = slices.DeleteFunc(s.setAside(nodes), func(path string) bool { return slices.Contains(damaged, path) })
	time.Sleep(time.Second)
}

func (c *Cluster) setAside(nodes []int) (paths []string) {
	for _, n := range nodes {
		found, _ := filepath.Glob(c.path(n, "/data/damaged/*"))
		paths = append(paths, found...)
	}
	return paths
}

// unsynced lists the files of a folder that have pages which the disk has not been given.
func (c *Cluster) unsynced(nodes []int, folder string) (paths []string) {
	for _, n := range nodes {
		filepath.WalkDir(c.path(n, "/data/"+folder), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return nil
			}
			if file, err := os.Open(path); err == nil {
				var pages unix.Cachestat_t
				c.keep(unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0))
				if file.Close(); pages.Dirty > 0 {
					paths = append(paths, path)
				}
			}
			return nil
		})
	}
	return paths
}

// keepSomeSectors gives a file each of its unsynced sectors whole, in part, or not at all. No synced byte changes.
func (s *scene) keepSomeSectors(path string, written []byte) (kept, dropped int) {
	synced, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, 0
	}
	file, unopened := os.OpenFile(path, os.O_WRONLY, 0)
	if s.keep(errors.Join(err, unopened)); unopened != nil {
		return 0, 0
	}
	for at := 0; at < len(written); at += sector {
		piece := written[at:min(at+sector, len(written))]
		if at < len(synced) && bytes.HasPrefix(synced[at:], piece) {
			continue
		}
		switch s.random.IntN(5) {
		case 0, 1:
			dropped++
			continue
		case 2:
			piece = piece[:1+s.random.IntN(len(piece))]
		}
		_, err := file.WriteAt(piece, int64(at))
		s.keep(err)
		kept++
	}
	s.keep(errors.Join(file.Sync(), file.Close()))
	return kept, dropped
}
