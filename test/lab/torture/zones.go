package torture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// FirstZoned is the lowest seed whose cluster has zones.
const FirstZoned = 1_000_000_000

// zoneCount is how many they have. The lab deals the nodes into them in turn, new nodes too.
const zoneCount = 3

func zoneScenarios() []scenario {
	return []scenario{
		{"zones/lose/6", 6, (*stage).loseZone, false},
		{"zones/relay/6", 6, (*stage).relayZones, true},
		{"zones/grow/3", 3, (*stage).growZones, true},
		{"zones/hand-over/6", 6, (*stage).handOver, true},
		{"zones/shrink/6", 6, (*stage).shrinkZones, true},
		{"zones/blackout/6", 6, (*stage).blackout, false},
		{"zones/restart-beside-dead/6", 6, (*stage).restartBesideDead, false},
		{"zones/" + fullDisks + "/6", 6, (*stage).fillDisks, false},
		{"zones/fence/6", 6, (*stage).fenceZones, false},
		{"zones/reboot/beside-dead/6", 6, (*stage).rebootBesideDead, false},
		{"zones/reboot/image/6", 6, (*stage).restoreImageOfAReboot, false},
		{"zones/" + onDevice + "power-cut-beside-dead/6", 6, (*stage).powerCutBesideDead, false},
	}
}

// unitOf numbers, from 0, what fails as one: the node's zone, or with no zones the node.
func (s *stage) unitOf(node int) int {
	if s.zones > 0 {
		return (node - 1) % s.zones
	}
	return node - 1
}

// units is how many of those the founders make.
func (s *stage) units() int {
	if s.zones > 0 {
		return s.zones
	}
	return s.nodes
}

// in lists the members of some zones.
func (s *stage) in(zones ...int) (nodes []int) {
	for _, zone := range zones {
		for _, node := range s.members {
			if s.unitOf(node) == zone {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// firstAndOthers gives the zone that the next new node joins, and the other two in random order.
func (s *stage) firstAndOthers() (a, b, c int) {
	other := s.random.IntN(2)
	return 0, 1 + other, 2 - other
}

// loseZone loses every machine of a zone for good. One new machine takes their place, and then a second zone is wiped.
func (s *stage) loseZone() {
	a, b, _ := s.firstAndOthers()
	pace.Sleep(s.ctx, 2*time.Second)
	lost := s.in(a)
	s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, lost...)
	lostAt := time.Now()
	pace.Sleep(s.ctx, 4*time.Second)
	s.add()
	s.remove(lost...)
	// A fault that is never lifted is not otherwise recorded.
	span := spanSince(cluster.Wipe, lostAt, lost)
	span.Removed = true
	s.locked(func() { s.spans = append(s.spans, span) })
	s.wipeZone(b)
}

// relayZones wipes every zone, each as soon as the one before says that it is healthy.
func (s *stage) relayZones() {
	pace.Sleep(s.ctx, 2*time.Second)
	for _, zone := range s.random.Perm(s.zones) {
		s.wipeZone(zone)
	}
}

// growZones gives each zone a second machine, and wipes the zone of one while it is being filled.
func (s *stage) growZones() {
	pace.Sleep(s.ctx, time.Second)
	wiped := s.random.IntN(s.zones)
	for zone := range s.zones {
		if s.add(); zone == wiped {
			pace.Sleep(s.ctx, dice{s.random}.between(0, time.Second))
			s.wipeZone(zone)
		}
	}
	s.expect("the new machines get their shares", s.awaitStatus(func(status wire.Status) bool {
		return status.Healthy && !slices.ContainsFunc(status.Nodes, func(n wire.NodeStatus) bool { return n.Share != 0.5 })
	}))
}

// handOver has A and B issue receipts while C is cut off, and moves all of A to a new machine. A's old ones
// are then destroyed, and B wiped. Those payloads are now on the new machine alone, or nowhere.
func (s *stage) handOver() {
	a, b, c := s.firstAndOthers()
	old := s.in(a)
	heal := s.leaveBehind(s.in(c))
	s.add()
	s.remove(old...)
	restart := s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, s.in(b)...)
	heal()
	restart()
}

// shrinkZones takes a machine out of each zone, its voter or the other, and then wipes a zone.
func (s *stage) shrinkZones() {
	pace.Sleep(s.ctx, 2*time.Second)
	var leaving []int
	for zone := range s.zones {
		leaving = append(leaving, oneOf(dice{s.random}, s.in(zone)...))
	}
	s.remove(leaving...)
	s.wipeZone(s.random.IntN(s.zones))
}

// fenceZones is fence with a whole zone in each part.
func (s *stage) fenceZones() {
	d, zones := dice{s.random}, s.random.Perm(s.zones)
	loss := cluster.Fault{Do: oneOf(d, cluster.Wipe, cluster.Rollback), Reboot: oneOf(d, false, true)}
	s.fenceWith(s.in(zones[0]), s.in(zones[1]), s.in(zones[2]), loss, oneOf(d, cluster.Pause, cluster.PowerCut))
}

func (s *stage) wipeZone(zone int) {
	if s.broken != nil {
		return
	}
	s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, s.in(zone)...)()
	for _, node := range s.in(zone) {
		s.expect("a wiped node rejoins", func(ctx context.Context) error { return s.cluster.WaitNode(ctx, node, healthy) })
	}
}

// remove takes nodes out of their zones, and destroys them as soon as they are no longer listed.
func (s *stage) remove(nodes ...int) {
	var names []string
	for _, node := range nodes {
		name := fmt.Sprint("node", node)
		s.change(node, func(ctx context.Context, admin *client.Client) error { return admin.RemoveNode(ctx, name) })
		names = append(names, name)
	}
	s.expect(fmt.Sprintf("nodes %v leave", nodes), s.awaitStatus(func(status wire.Status) bool {
		return status.Leader != "" && !slices.ContainsFunc(status.Nodes, func(n wire.NodeStatus) bool { return slices.Contains(names, n.Name) })
	}))
	s.members = slices.DeleteFunc(s.members, func(node int) bool { return slices.Contains(nodes, node) })
	s.begin(cluster.Fault{Do: cluster.Kill}, nodes...) // for good
}

// awaitStatus waits until some node gives a status that satisfies want.
func (s *stage) awaitStatus(want func(wire.Status) bool) func(context.Context) error {
	return func(ctx context.Context) error {
		admin, err := client.New(s.cluster.Admin(), client.Options{})
		if err != nil {
			return err
		}
		defer admin.Close()
		var last []string
		for node := 0; pace.Sleep(ctx, 20*time.Millisecond); node = (node + 1) % admin.Nodes() {
			asking, cancel := context.WithTimeout(ctx, 2*time.Second)
			status, err := admin.StatusAt(asking, node)
			if cancel(); err == nil && want(status) {
				return nil
			} else if status.Leader != "" {
				last = status.Summary
			}
		}
		return fmt.Errorf("status says %q", last)
	}
}
