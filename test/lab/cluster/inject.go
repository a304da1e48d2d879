package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/disk"
)

// apply puts a fault in force on one node with step 1, and lifts it with step -1.
func (a *Active) apply(n *node, step int) error {
	f, s := a.Fault, n.cluster.switches
	trouble := &s.trouble[n.number]
	switch f.Do {
	case Kill, PowerCut, Wipe, Rollback:
		return n.change(func() { n.downs += step })
	case CleanReboot:
		return n.change(func() {
			n.downs += step
			if step > 0 {
				n.announceShutdown()
			}
		})
	case Pause:
		return n.change(func() { n.pauses += step })
	case Isolate:
		for _, peer := range a.peers {
			s.silences[n.number][peer].Add(int32(step))
		}
		fallthrough
	case Cut:
		for _, peer := range a.peers {
			s.silences[peer][n.number].Add(int32(step))
		}
	case BlackHole:
		for _, peer := range a.peers {
			s.blackHoles[peer][n.number].Add(int32(step))
			if f.Peer == "" {
				s.blackHoles[n.number][peer].Add(int32(step))
			}
		}
	case Slow:
		trouble.SyncDelayNanos.Add(int64(step) * int64(f.By))
	case Throttle:
		if step > 0 {
			s.throttles[n.number].Limit(f.Kbit)
		} else {
			s.throttles[n.number].Lift(f.Kbit)
		}
	case Starve:
		if i := slices.Index(a.nodes, n); step > 0 {
			a.lifts[i] = n.starve(f.Cores)
		} else {
			a.lifts[i]()
		}
	case Steal:
		if i := slices.Index(a.nodes, n); step > 0 {
			a.lifts[i] = n.steal(f.Percent, rand.New(rand.NewPCG(n.cluster.options.Seed, a.serial<<8|uint64(n.number))))
		} else {
			a.lifts[i]()
		}
	case Hang:
		trouble.Hanging.Add(int32(step))
	case Skew:
		s.skewNanos[n.number].Add(int64(step) * int64(f.By))
	case FailSync:
		return n.change(func() { trouble.FailingSyncs.Add(int32(step)) })
	case SkipSync:
		trouble.SkippingSyncs.Add(int32(step))
	case FullDisk:
		if step > 0 {
			trouble.FreeBytes.Store(cmp.Or(f.FreeBytes, 256<<20))
		}
		trouble.Filled.Add(int32(step))
	case FailRead, BadSector:
		return a.failReads(n, step)
	case NoDescriptors:
		trouble.NoDescriptors.Add(int32(step))
	case FlipBit:
	default:
		return fmt.Errorf("%q is not a kind of fault", f.Do)
	}
	return nil
}

// failReads is apply for the faults that make reads fail.
func (a *Active) failReads(n *node, step int) (err error) {
	i := slices.Index(a.nodes, n)
	if step < 0 {
		if end := a.lifts[i]; end != nil {
			end()
		}
		return nil
	}
	fault := disk.ReadFault{In: a.Fault.In, Percent: cmp.Or(a.Fault.Percent, 100)}
	if a.Fault.Do == BadSector {
		random := rand.New(rand.NewPCG(n.cluster.options.Seed, a.serial<<8+uint64(n.number)))
		var path string
		fault, path, err = disk.BadSector(filepath.Join(n.dataDir(), cmp.Or(a.Fault.In, server.PayloadDir)), random)
		n.note("bad sector in %s at %d, error %v", path, fault.Offset, err)
		if err != nil {
			return nil // a node that has no data yet has no sector to lose, which is no failure of the plan
		}
	}
	a.lifts[i], err = n.cluster.switches.trouble[n.number].Reads.Begin(fault)
	return err
}

// findPeers settles whose packets an Isolate, a Cut or a BlackHole drops. That includes nodes which are added while it lasts.
func (a *Active) findPeers(nodes int) error {
	f := a.Fault
	oneWay := f.Do == Cut || f.Do == BlackHole && f.Peer != ""
	switch {
	case oneWay && f.Peer == All, !oneWay && (f.Do == Isolate || f.Do == BlackHole):
		for peer := 1; peer <= maxNodes; peer++ {
			if oneWay || f.Target == All || !slices.Contains(a.Nodes, peer) {
				a.peers = append(a.peers, peer)
			}
		}
	case oneWay:
		peer, _ := strconv.Atoi(f.Peer)
		if peer < 1 || peer > nodes {
			return fmt.Errorf("a peer is all or a node's number, not %q", f.Peer)
		}
		a.peers = []int{peer}
	}
	return nil
}

// damage does what a fault does to a node's files. All but FlipBit have killed the node by now.
func (n *node) damage(f Fault, began time.Time, random *rand.Rand) (err error) {
	n.disk.Lock()
	defer n.disk.Unlock()
	c := n.cluster
	recorder := disk.NewRecorder(n.dataDir(), n.undoDir(), c.hooks.MaxAge)
	defer recorder.Close()
	switch {
	case f.Do == PowerCut:
		err = cutPower(recorder, f, random)
	case f.Do == Rollback:
		err = recorder.Rollback(began.Add(-f.Age))
	case f.Do == Wipe && f.In != "" && c.hooks.Record:
		err = recorder.RemoveAll(filepath.Join(n.dataDir(), f.In))
	case f.Do == Wipe && f.In != "":
		err = os.RemoveAll(filepath.Join(n.dataDir(), f.In))
	case f.Do == Wipe && c.hooks.Record:
		err = recorder.Wipe()
	case f.Do == Wipe:
		err = errors.Join(os.RemoveAll(n.dataDir()), os.Mkdir(n.dataDir(), 0o700))
	case f.Do == FlipBit:
		// A node that has no data yet has none to damage, which is no failure of the plan.
		path, offset, err := disk.FlipBit(filepath.Join(n.dataDir(), cmp.Or(f.In, server.PayloadDir)), random)
		n.note("flipped %s at %d, error %v", path, offset, err)
		return nil
	case f.Do != Kill && f.Do != CleanReboot:
		return nil
	}
	return errors.Join(err, n.damageMarker(f, random))
}

// damageMarker does what a fault does to the rollback marker of a node that is down.
func (n *node) damageMarker(f Fault, random *rand.Rand) error {
	dir := n.cluster.markerDir(n.address.Name)
	onDevice := n.cluster.options.MarkerOnDevice
	switch {
	case onDevice && f.Do == PowerCut:
		recorder := markerRecorder(dir)
		defer recorder.Close()
		return cutPower(recorder, f, random)
	case !onDevice && (f.Do == PowerCut || f.Do == CleanReboot || f.Reboot):
		return os.RemoveAll(dir)
	}
	return nil
}

// markerRecorder follows the writes to a marker's device. No rollback reaches that, so it keeps no past.
func markerRecorder(dir string) *disk.Recorder { return disk.NewRecorder(dir, dir+".undo", 0) }

func cutPower(recorder *disk.Recorder, f Fault, random *rand.Rand) error {
	if f.Total {
		return recorder.TotalPowerCut()
	}
	return recorder.PowerCut(random)
}
