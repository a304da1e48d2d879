package torture

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// claimScenarios each give status something that it could overlook, and then challenge what it says.
func claimScenarios() []scenario {
	return []scenario{
		{name: "claims/hung-disk/3", nodes: 3, script: (*stage).claimsBesideHungDisk},
		{name: "claims/hung-disk/5", nodes: 5, script: (*stage).claimsBesideHungDisk},
		{name: "claims/broken-link/3", nodes: 3, script: (*stage).claimsBesideBrokenLink},
		{name: "claims/missing-payloads/3", nodes: 3, script: (*stage).claimsWithMissingPayloads, narrow: true},
		{name: "claims/dead/5", nodes: 5, script: (*stage).claimsBesideDead},
		{name: "claims/" + onDevice + "dead/3", nodes: 3, script: (*stage).claimsBesideDead},
	}
}

func zoneClaimScenarios() []scenario {
	return []scenario{
		{name: "zones/claims/hung-disk/6", nodes: 6, script: (*stage).claimsBesideHungDisk},
		{name: "zones/claims/missing-payloads/6", nodes: 6, script: (*stage).claimsWithMissingPayloads, narrow: true},
		{name: "zones/claims/dead/6", nodes: 6, script: (*stage).claimsBesideDead},
		{name: "zones/" + bySnapshot + "interrupted/6", nodes: 6, script: (*stage).interruptSnapshots},
	}
}

// mustClaim is a challenge of a claim that is true, so that a status which never claims anything fails too.
func (s *stage) mustClaim(c claim, order []int) {
	struck := s.challenge(dice{s.random}, []claim{c}, order, drainTime/2)
	if struck == nil && s.broken == nil && s.disproved == nil {
		s.locked(func() {
			s.broken = append(s.broken, fmt.Sprintf("status never said that the cluster tolerates any %s", c.name))
		})
	}
}

// claimsBeside challenges whatever status claims while a fault is in force, and then a lost disk as soon as it allows one.
func (s *stage) claimsBeside(lift func(), order []int) {
	for _, c := range allClaims {
		s.challenge(dice{s.random}, []claim{c}, order, claimWait)
	}
	lift()
	s.mustClaim(diskLosses, order)
}

func (s *stage) claimsBesideHungDisk() {
	pace.Sleep(s.ctx, time.Second)
	thaw := s.begin(cluster.Fault{Do: cluster.Hang}, oneOf(dice{s.random}, s.members...))
	s.claimsBeside(thaw, s.random.Perm(s.units()))
}

func (s *stage) claimsBesideDead() {
	pace.Sleep(s.ctx, 2*time.Second)
	revive := s.begin(cluster.Fault{Do: cluster.PowerCut}, oneOf(dice{s.random}, s.members...))
	s.claimsBeside(revive, s.random.Perm(s.units()))
}

// claimsBesideBrokenLink parts the two followers. Each still works with the leader, but they cannot do without it.
func (s *stage) claimsBesideBrokenLink() {
	pace.Sleep(s.ctx, time.Second)
	leader := s.pick(s.ctx, cluster.Leader, s.random.Perm(s.nodes))[0]
	followers := slices.DeleteFunc(slices.Clone(s.members), func(node int) bool { return node == leader })
	mend := s.begin(cluster.Fault{Do: cluster.Cut, Peer: fmt.Sprint(followers[1])}, followers[0])
	s.claimsBeside(mend, []int{s.unitOf(leader), s.unitOf(followers[0]), s.unitOf(followers[1])})
}

// claimsWithMissingPayloads deletes the payloads of B and C, and leaves their ledgers, so that they start as if nothing
// had happened. A has the only copies until they have fetched them, and is wiped as soon as status allows it.
func (s *stage) claimsWithMissingPayloads() {
	order := s.random.Perm(s.units())
	a, b, c := s.in(order[0]), s.in(order[1]), s.in(order[2])
	emptied := cluster.Fault{Do: cluster.Wipe, In: server.PayloadDir}
	pace.Sleep(s.ctx, 2*time.Second)
	restartB := s.begin(emptied, b...)
	// Every receipt from now on needs A. It must also get what only B and C had, before C loses that too.
	s.expect("the cluster goes on without a minority", func(ctx context.Context) error { return s.canary.goesOn(ctx, s.cluster.Admin()) })
	for _, node := range a {
		s.expect("a node gets all its payloads", func(ctx context.Context) error { return s.cluster.WaitNode(ctx, node, whole) })
	}
	restartC := s.begin(emptied, c...)
	restartB()
	restartC()
	s.mustClaim(diskLosses, order)
}
