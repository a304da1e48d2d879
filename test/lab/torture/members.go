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
	"github.com/lanternway/logitx/test/lab/history"
)

// grow goes from 3 nodes to 5 while one is cut off, and then wipes the two that issued the receipts.
// They are a minority by then, so the newcomers must not have become voters without the payloads.
func (s *stage) grow() {
	behind, ahead := s.cast()
	heal := s.leaveBehind(behind)
	s.add()
	s.add()
	restart := s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, ahead...)
	heal()
	restart()
}

// swap puts a new node in the place of a dead one, which later comes back for a while with its old disk.
func (s *stage) swap() {
	dead, rest := s.cast()
	pace.Sleep(s.ctx, 2*time.Second)
	revive := s.begin(cluster.Fault{Do: cluster.PowerCut}, dead...)
	s.add()
	s.change(dead[0], func(ctx context.Context, admin *client.Client) error {
		return admin.RemoveNode(ctx, fmt.Sprint("node", dead[0]))
	})
	s.members = slices.DeleteFunc(s.members, func(node int) bool { return node == dead[0] })
	restart := s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, rest[0])
	revive()
	restart()
	pace.Sleep(s.ctx, 3*time.Second)
	s.begin(cluster.Fault{Do: cluster.Kill}, dead...) // for good
}

// add starts one more node, and returns once it votes or, in a zone, is a member.
func (s *stage) add() {
	node, address, err := s.cluster.AddNode()
	if s.fail(err); err != nil {
		return
	}
	s.members = append(s.members, node)
	s.change(node, func(ctx context.Context, admin *client.Client) error {
		return admin.PlaceNode(ctx, address.Name, wire.Placement{Peer: address.Peer, Public: address.Public, Zone: address.Zone})
	})
	if s.zones > 0 {
		return
	}
	s.expect(fmt.Sprintf("node %d becomes a voter", node), func(ctx context.Context) error {
		return s.cluster.WaitNode(ctx, node, func(n wire.NodeStatus) bool { return healthy(n) && n.Voter })
	})
}

// change makes a change of members that concerns node, and strikes the leader in the middle of it.
func (s *stage) change(node int, request func(context.Context, *client.Client) error) {
	admin, err := s.cluster.Operator()
	if s.fail(err); err != nil {
		return
	}
	defer admin.Close()
	d, struck := dice{s.random}, make(chan struct{})
	blow := cluster.Fault{Do: oneOf(d, cluster.Kill, cluster.Pause), At: d.between(0, 300*time.Millisecond), For: d.between(0, 1500*time.Millisecond)}
	leader := s.pick(s.ctx, cluster.Leader, s.random.Perm(s.nodes))
	began := time.Now()
	go func() {
		defer close(struck)
		pace.Sleep(s.ctx, blow.At)
		defer s.begin(blow, leader...)()
		pace.Sleep(s.ctx, blow.For)
	}()
	s.expect(fmt.Sprintf("the change for node %d is made", node), func(ctx context.Context) error { return request(ctx, admin) })
	<-struck
	s.note(history.Membership, began, node)
}
