package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// momentScenes stop every node under load, and copy the disks. The others then go on without the survivor at first, and give
// away the numbers of what it had in doubt. Once that incarnation has been recorded, the run goes back, and overrides the survivor.
// They are played only when they are named, and not beside changes of the members.
var momentScenes = map[string]func(*scene){
	"override-leader":   func(s *scene) { s.moment(true) },
	"override-follower": func(s *scene) { s.moment(false) },
}

// A Moment is a copy of one node's disk, and of the others' payloads.
type Moment struct {
	Name     string
	At       float64 // by when every node had been stopped
	Survivor int
	Led      bool
	dir      string
}

func (s *scene) moment(leads bool) {
	survivor, err := AwaitHealth(context.Background(), s.Admin)
	s.keep(err)
	without := func(node int) []int { return slices.DeleteFunc(s.all(), func(n int) bool { return n == node }) }
	if followers := without(survivor); !leads {
		survivor = followers[s.random.IntN(len(followers))]
	}
	others := without(survivor)
	m := Moment{Name: fmt.Sprintf("%s, at %d", s.name, survivor), Survivor: survivor, Led: leads, dir: filepath.Join(s.root, fmt.Sprint("moment", len(s.Moments)))}
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		if leads {
			s.signal(others, syscall.SIGSTOP)
			time.Sleep(300 * time.Millisecond)
		}
		s.kill(s.all())
		m.At = record.Now()
		time.Sleep(100 * time.Millisecond)
		s.keep(os.Mkdir(m.dir, 0o700))
		for _, n := range s.all() {
			s.keep(run("cp", "-aT", s.path(n, "/data"), filepath.Join(m.dir, nodeName(n))))
		}
		s.start(others)
		time.Sleep(short)
		s.start([]int{survivor})
	})
	s.Moments = append(s.Moments, m)
}

// GoBack ends every node, and puts back the survivor's disk. The others get only their payloads, so that no upload need be lost.
func (c *Cluster) GoBack(m Moment) {
	c.kill(c.all())
	c.inflict(c.all(), wipeReboot)
	for _, n := range c.all() {
		part := "/payloads"
		if n == m.Survivor {
			part = ""
		}
		c.keep(os.Mkdir(c.path(n, "/data"), 0o700))
		c.keep(run("cp", "-aT", filepath.Join(m.dir, nodeName(n))+part, c.path(n, "/data"+part)))
	}
}

// OverrideAt starts every node, and has one go on with what it has.
func (c *Cluster) OverrideAt(ctx context.Context, node int) error {
	c.start(c.all())
	return c.override(ctx, node)
}
