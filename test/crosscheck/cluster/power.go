package cluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// powerScenes lose the writes that were not synced. They need -disk, and are played only when they are named.
var powerScenes = map[string]func(*scene){
	"power":          (*scene).powerCut,
	"power-all":      func(s *scene) { s.powerCutOfAll(restart) },
	"power-all-wipe": func(s *scene) { s.powerCutOfAll(wipe) },
	"power-storm":    (*scene).powerStorm,
	"torn":           (*scene).tearMinority,
	"torn-all":       (*scene).tearAll,
}

// cutPower ends nodes, and takes away their memory and all that their file systems had not written.
func (c *Cluster) cutPower(nodes []int) {
	c.kill(nodes) // first, or a node may see its disk fail
	for _, n := range nodes {
		c.keep(c.onOwnDisk(n, abandon))
	}
	for _, n := range nodes {
		c.keep(syscall.Unmount(c.path(n, ""), 0))
		c.keep(run("mount", "-o", "loop", c.path(n, ".disk"), c.path(n, "")))
	}
	c.inflict(nodes, reboot)
}

// abandon shuts an ext4 file system down, with neither its data nor its journal flushed.
func abandon(mount string) error {
	const shutDown, withoutFlush = 0x8004587d, 2
	dir, err := os.Open(mount)
	if err != nil {
		return err
	}
	how := uint32(withoutFlush)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, dir.Fd(), shutDown, uintptr(unsafe.Pointer(&how))); errno != 0 {
		err = fmt.Errorf("shutting down %s: %w", mount, errno)
	}
	return errors.Join(err, dir.Close())
}

func (s *scene) powerCut() {
	s.during(record.Fault{Down: s.victims}, func() {
		s.cutPower(s.victims)
		time.Sleep(time.Duration(s.random.IntN(2)) * short)
	})
	s.start(s.victims)
}

// powerCutOfAll also harms the victims' disks, so that a receipt lasts only if a majority had synced it.
func (s *scene) powerCutOfAll(h harm) {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		s.cutPower(s.all())
		s.inflict(s.victims, h)
		s.start(s.all())
	})
}

// powerStorm cuts the power of any zones, again and again, often while they are still starting.
func (s *scene) powerStorm() {
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		for range 10 {
			first := s.random.IntN(len(s.zones))
			nodes := slices.Concat(s.zones[first : first+1+s.random.IntN(len(s.zones)-first)]...)
			s.cutPower(nodes)
			s.start(nodes)
			time.Sleep(time.Duration(s.random.IntN(1500)) * time.Millisecond)
		}
	})
}
