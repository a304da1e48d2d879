package cluster

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// spaceScenes need each node to have a file system of its own.
var spaceScenes = map[string]func(*scene){
	"full":          func(s *scene) { s.full(s.victims, nearly, record.Fault{}, 2*long) },
	"long-full":     func(s *scene) { s.full(s.victims, nearly, record.Fault{}, 100*time.Second) }, // for slow exports and backups at each of three nodes
	"brim":          func(s *scene) { s.full(s.victims, 0, record.Fault{}, 2*long) },
	"all-full":      func(s *scene) { s.full(s.all(), nearly, record.Fault{NoMajority: true}, 2*long) },
	"full-by-dead":  func(s *scene) { s.fullBesideDead(nearly) },
	"brim-by-dead":  func(s *scene) { s.fullBesideDead(0) },
	"restart-full":  func(s *scene) { s.restartFull(restart) },
	"wipe-full":     func(s *scene) { s.restartFull(wipeReboot) },
	"saturated":     func(s *scene) { s.slow(s.saturated(500 * time.Millisecond)) }, // too short a wait for a hung disk
	"all-saturated": (*scene).saturatedRelay,
	"claims-hung":   func(s *scene) { s.challenge(s.hung) },
	"claims-full":   func(s *scene) { s.challenge(s.filled) },
}

// nearly is the free space of a disk that is within the node's reserve.
const nearly = 200 << 20

func (c *Cluster) mount(node int, size string) {
	c.keep(os.MkdirAll(c.path(node, ""), 0o700))
	c.keep(run("mkfs.ext4", "-q", "-m", "0", c.path(node, ".disk"), size))
	c.keep(run("mount", "-o", "loop,discard", c.path(node, ".disk"), c.path(node, "")))
}

// onOwnDisk guards a fault that strikes a whole file system, which would otherwise be the machine's.
func (c *Cluster) onOwnDisk(node int, strike func(mount string) error) error {
	if err := run("mountpoint", "-q", c.path(node, "")); err != nil {
		return errors.New("this scene needs -disk")
	}
	return strike(c.path(node, ""))
}

func (c *Cluster) fsfreeze(node int, flag string) error {
	return c.onOwnDisk(node, func(mount string) error { return run("fsfreeze", flag, mount) })
}

// fill takes all but some bytes of the nodes' disks.
func (c *Cluster) fill(nodes []int, left int64) {
	for _, n := range nodes {
		file, err := os.OpenFile(c.path(n, "/filler"), os.O_CREATE|os.O_WRONLY, 0o600)
		var disk syscall.Statfs_t
		c.keep(errors.Join(err, syscall.Statfs(c.path(n, ""), &disk)))
		info, err := file.Stat()
		if c.keep(err); err == nil {
			syscall.Fallocate(int(file.Fd()), 0, info.Size(), int64(disk.Bavail)*disk.Bsize-left) // it may well fail for the last blocks
		}
		file.Close()
	}
}

// starve keeps disks full, also as the nodes free space, for as long as do takes.
func (c *Cluster) starve(nodes []int, left int64, do func()) {
	c.fill(nodes, left)
	repeatWhile(do, func() {
		time.Sleep(20 * time.Millisecond)
		c.fill(nodes, left)
	})
	for _, n := range nodes {
		c.keep(os.Remove(c.path(n, "/filler")))
	}
}

func (s *scene) full(nodes []int, left int64, f record.Fault, d time.Duration) {
	s.starve(nodes, left, func() { s.hold(lacking(f, nodes, left), d) })
}

// lacking asks nothing of a node with no byte left, and of one within its reserve only what the docs say of that.
func lacking(f record.Fault, nodes []int, left int64) record.Fault {
	if left == 0 {
		f.Down = slices.Concat(f.Down, nodes)
	} else {
		f.Full = nodes
	}
	return f
}

// fullBesideDead leaves too few nodes that can store.
func (s *scene) fullBesideDead(left int64) {
	dead := s.others[0]
	s.starve(s.victims, left, func() {
		s.hold(lacking(record.Fault{}, s.victims, left), short)
		s.kill(dead)
		s.hold(lacking(record.Fault{Name: ": another dies", Down: dead, NoMajority: true}, s.victims, left), 2*long)
	})
	s.start(dead)
}

func (s *scene) restartFull(h harm) {
	s.starve(s.victims, nearly, func() {
		s.during(record.Fault{Down: s.victims}, func() {
			time.Sleep(short)
			s.kill(s.victims)
			s.inflict(s.victims, h)
			s.start(s.victims)
			time.Sleep(long)
		})
	})
}
