package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A harm is what happens to the machines of nodes that are down.
type harm struct {
	name             string
	wipe, old, reset bool
	part             string // wipe and old apply to this folder alone
	rot              string // bits are flipped in the files of this folder
}

var (
	restart        = harm{name: "restart"}
	reboot         = harm{name: "reboot", reset: true}
	wipe           = harm{name: "empty disk", wipe: true}
	wipeReboot     = harm{name: "empty disk and reboot", wipe: true, reset: true}
	rollback       = harm{name: "old disk", wipe: true, old: true}
	rollbackReboot = harm{name: "old disk and reboot", wipe: true, old: true, reset: true}
)

// copyDisks takes what a snapshot of a running machine's disk would.
func (c *Cluster) copyDisks(nodes []int) {
	c.signal(nodes, syscall.SIGSTOP)
	for _, n := range nodes {
		c.keep(os.RemoveAll(c.path(n, "/old")))
		copyDisk := func() error { return run("cp", "-aT", c.path(n, "/data"), c.path(n, "/old")) }
		if copyDisk() != nil { // a call that was under way when the node stopped may have removed a file
			c.keep(os.RemoveAll(c.path(n, "/old")))
			c.keep(copyDisk())
		}
	}
	c.signal(nodes, syscall.SIGCONT)
	for _, n := range nodes { // or a later power cut would take away parts of the copy that the node had synced
		c.keep(run("find", c.path(n, "/old"), "-exec", "sync", "{}", "+"))
	}
}

func (c *Cluster) inflict(nodes []int, h harm) {
	for _, n := range nodes {
		if h.wipe {
			c.keep(os.RemoveAll(c.path(n, "/data"+h.part)))
		}
		if h.old {
			c.keep(os.Rename(c.path(n, "/old"+h.part), c.path(n, "/data"+h.part)))
		}
		if h.rot != "" {
			c.keep(flipBits(c.path(n, "/data"+h.rot)))
		}
		if h.reset {
			c.keep(os.RemoveAll(c.marker(n)))
			c.keep(os.Mkdir(c.marker(n), 0o700))
		}
	}
}

// flipBits flips a bit in each 64 kB of every file, and at least one in each.
func flipBits(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		for i := min(len(data)/2, 5000); i < len(data); i += 1 << 16 {
			data[i] ^= 4
		}
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	})
}
