package cluster

import (
	"os"
	"testing"
)

func TestNoFaultStrikesTheMachinesOwnFileSystem(t *testing.T) {
	c := &Cluster{root: t.TempDir()}
	if err := os.Mkdir(c.path(0, ""), 0o700); err != nil {
		t.Fatal(err)
	}
	if c.onOwnDisk(0, func(string) error { return nil }) == nil {
		t.Error("a plain directory passes for a node's own disk")
	}
}
