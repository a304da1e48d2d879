package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/record"
)

// replace gives a live node's place to a new machine. The old one runs on for a while, and must answer nothing old.
func (s *scene) replace() {
	node := s.victims[0]
	s.during(record.Fault{Down: []int{node}}, func() {
		s.enlist("replace", node, "")
		time.Sleep(time.Second)
		s.renew(node)
	})
}

// removeAndAdd takes a node out and adds a new one. Each time, another node is killed while the change is under way.
func (s *scene) removeAndAdd() {
	node, other := s.victims[0], s.rest[s.random.IntN(len(s.rest)):][:1]
	zone := ""
	if len(s.zones) < len(s.nodes) {
		zone = fmt.Sprintf("@%c", 'a'+node%len(s.zones))
	}
	stumble := func() {
		time.Sleep(time.Duration(s.random.IntN(300)) * time.Millisecond)
		s.kill(other)
		s.start(other)
	}
	s.during(record.Fault{Down: s.all(), NoMajority: true}, func() {
		s.operate("remove", nodeName(node))
		stumble()
		s.awaitGone(node, other[0])
		s.enlist("add", node, zone)
		s.renew(node)
		stumble()
	})
}

// enlist names a new machine. To clients it has the old one's address, but nodes reach it at a port of its own.
func (c *Cluster) enlist(verb string, node int, zone string) {
	c.enlisted++
	c.keep(os.Remove(c.config(node)))
	c.operate(verb, nodeName(node), fmt.Sprintf("%s,%[1]s:%d%s", address(node), 7500+c.enlisted, zone), "--dir", c.dir, "--data-dir", c.path(node, "/data"))
	c.keep(SetMarkerDir(c.config(node), c.marker(node)))
}

func (c *Cluster) renew(node int) {
	c.kill([]int{node})
	c.inflict([]int{node}, wipeReboot)
	c.start([]int{node})
}

func (c *Cluster) operate(args ...string) {
	c.keep(run(c.binary, slices.Concat([]string{"node"}, args, []string{"--credentials", filepath.Join(c.dir, "admin.json")})...))
}

// awaitGone waits until the status at another node no longer lists one.
func (c *Cluster) awaitGone(node, other int) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	c.keep(c.Admin.Insist(ctx, 0, func(int) error {
		var status struct {
			Serving bool
			Nodes   []struct{ Name string }
		}
		err := c.Admin.JSON(other, "GET", "/v1/status", nil, &status)
		if err == nil && (!status.Serving || strings.Contains(fmt.Sprint(status.Nodes), "{"+nodeName(node)+"}")) {
			err = fmt.Errorf("%s has not left: %+v", nodeName(node), status)
		}
		return err
	}))
}

func nodeName(node int) string { return fmt.Sprint("node", node+1) }
