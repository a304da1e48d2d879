package ledger_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger"
)

// The simulation has many more cases. These show that the host and its files agree with it.

func TestForgetfulNodeAndLaggardWaitForTheThird(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, name := range []string{"empty", "old", "empty after a reboot", "old after a reboot"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 4<<10)
			a, b, laggard := c.nodes[0], c.nodes[1], c.nodes[2]
			backup := a.backup()
			laggard.isolated.Store(true)
			a.write(100)
			b.isolated.Store(true)
			if strings.HasPrefix(name, "empty") {
				backup = nil
			}
			if a.rollBack(backup); strings.HasSuffix(name, "reboot") {
				a.powerCut()
			}
			a.start()
			laggard.isolated.Store(false)
			a.says("no word from b")
			c.refuse(a, laggard)
			b.isolated.Store(false)
			c.settle()
		})
	}
}

func TestRestartBesideADeadNode(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.nodes[2].powerCut()
	n := c.nodes[0]
	n.lacking.Store(true) // payloads that it never claimed are no reason to wait
	for range 2 {
		c.must(n.UpdateMarker())
		epoch := n.Membership().Epoch
		n.kill()
		n.start()
		if c.settle(); n.Membership().Epoch != epoch {
			t.Fatal("a plain restart ended an epoch")
		}
	}
}

func TestAMachineIsToldHowFarItMayHaveApplied(t *testing.T) {
	n := newCluster(t, 1, 0).nodes[0]
	n.write(50)
	applied := n.machine.Mark().Index
	n.kill()
	if n.start(); n.machine.replaying < applied {
		t.Errorf("it had applied entry %d, and is told of %d", applied, n.machine.replaying)
	}
}

func TestAMachineIsToldHowFarItMayHaveAppliedThoughItsLogHasForgotten(t *testing.T) {
	for name, test := range map[string]struct {
		size  int
		fault func(n *node, backup *vfs.MemFS)
	}{
		"empty":                   {3, func(n *node, _ *vfs.MemFS) { n.wipe() }},
		"old":                     {3, (*node).rollBack},
		"old after a reboot":      {3, func(n *node, backup *vfs.MemFS) { n.rollBack(backup); n.powerCut() }},
		"sole voter after reboot": {1, func(n *node, _ *vfs.MemFS) { n.powerCut() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, test.size, 0)
			n := c.nodes[0]
			backup := n.backup()
			n.write(50)
			applied := n.machine.Mark().Index
			test.fault(n, backup)
			n.lacking.Store(true) // it may have to free space before it can be whole
			if n.start(); n.machine.replaying != ledger.UnknownEnd {
				t.Fatalf("it had applied entry %d, and is told of %d before it has heard a leader", applied, n.machine.replaying)
			}
			c.until("it is told where its replay ends", func() bool {
				_, _ = n.ProposeFollowing([]byte("a step of the clock")).Wait(t.Context())
				return n.machine.replayEnd.Load() != 0
			})
			if end := n.machine.replayEnd.Load(); end < applied || end == ledger.UnknownEnd {
				t.Errorf("it had applied entry %d, and is told of %d", applied, end)
			}
		})
	}
}

func TestAllLosePowerAndOneItsDisk(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.nodes[0].write(50)
	for _, n := range c.nodes {
		n.powerCut()
	}
	c.nodes[0].wipe()
	for _, n := range c.nodes {
		n.start()
	}
	c.settle()
}

// A single node has nobody to fetch from. It gets out of that by a command that declares the payloads lost.
func TestSingleNodeAfterAReboot(t *testing.T) {
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	n.powerCut()
	n.lacking.Store(true)
	n.start()
	n.says("fetching the uploads")
	c.until("it commits a command while it lacks payloads", func() bool {
		_, err := n.ProposeFollowing([]byte("declared lost")).Wait(t.Context())
		return err == nil
	})
	if _, err := n.Propose([]byte("an upload")).Wait(t.Context()); !errors.Is(err, ledger.ErrFenced) {
		t.Fatalf("it serves without its payloads: %v", err)
	}
	n.lacking.Store(false)
	c.settle()
}

func TestDiskFromBeforeAPayloadIsReadmitted(t *testing.T) {
	c := newCluster(t, 3, 0)
	n := c.nodes[0]
	epoch := n.Membership().Epoch
	tally := readFile(t, n.disk, "/data/ledger/tally")
	c.must(n.UpdateMarker())
	n.kill()
	writeFile(t, n.disk, "/data/ledger/tally", tally)
	n.lacking.Store(true)
	n.start()
	n.says("fetching the uploads")
	if _, healthy := n.Ledger.Replica(); healthy || n.Membership().Epoch == epoch || !errors.Is(n.Ready(), ledger.ErrFenced) {
		t.Fatalf("its claims count still: %+v", n.Status())
	}
	n.kill() // a restart is no way round
	n.start()
	n.says("fetching the uploads")
	n.lacking.Store(false)
	c.settle()
}

func TestDamageIsMendedFromPeers(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *vfs.MemFS){
		"the machine": func(_ *testing.T, disk *vfs.MemFS) { _ = disk.Remove(machineFile) },
		"the log": func(t *testing.T, disk *vfs.MemFS) {
			names, _ := disk.List("/data/ledger")
			for _, name := range names {
				data := readFile(t, disk, "/data/ledger/"+name)
				for i := 40; i < len(data); i += 500 {
					data[i] ^= 1
				}
				writeFile(t, disk, "/data/ledger/"+name, data)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 4<<10)
			n, _ := c.leader()
			for range 30 {
				n.write(20)
			}
			n.kill()
			damage(t, n.disk)
			n.start()
			c.settle()
		})
	}
}

func readFile(t *testing.T, fs vfs.FS, name string) []byte {
	f, err := fs.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func writeFile(t *testing.T, fs vfs.FS, name string, data []byte) {
	f, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.Write(data)
	}
	if err != nil || f.Close() != nil {
		t.Fatal(err)
	}
}
