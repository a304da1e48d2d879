package torture

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// These are parts of the names of scenarios whose nodes must catch up in one way. The others leave it to the seed.
const (
	byLog      = "by-log/"
	bySnapshot = "by-snapshot/"
)

// quiet is part of the name of a scenario whose load ends after quietAfter, before its faults begin.
const (
	quiet      = "quiet-"
	quietAfter = 2 * time.Second
)

// shortLogBytes is the shortest log that a schedule keeps. A second of load is longer.
const shortLogBytes = 16 << 10

func catchUpScenarios() []scenario {
	return []scenario{
		{name: byLog + "founder/1", nodes: 1, script: (*stage).growFromOne, narrow: true},
		{name: byLog + quiet + "founder/1", nodes: 1, script: (*stage).growFromOneWhenQuiet, narrow: true},
		{name: bySnapshot + "founder/1", nodes: 1, script: (*stage).growFromOne, narrow: true},
		{name: bySnapshot + "interrupted/3", nodes: 3, script: (*stage).interruptSnapshots},
	}
}

// growFromOne grows a cluster of one node to three, and wipes the founder and then each other node, each as soon as the
// one before says that it is healthy. A node that replays such a log finds the founder to be the only member at first.
func (s *stage) growFromOne() {
	s.lengthenLog(4)
	s.add()
	s.add()
	for _, node := range s.members {
		if s.broken != nil {
			return
		}
		restart := s.begin(cluster.Fault{Do: cluster.Wipe, Reboot: true}, node)
		restart()
		s.expect("a wiped node rejoins", func(ctx context.Context) error { return s.cluster.WaitNode(ctx, node, healthy) })
	}
}

// growFromOneWhenQuiet leaves every upload in the part of the log in which the founder is alone. Payloads are fetched
// oldest first, so under load a node that waits only for the later ones has the earlier ones too, and is not found out.
func (s *stage) growFromOneWhenQuiet() {
	pace.Sleep(s.ctx, time.Until(s.start.Add(quietAfter+time.Second)))
	s.growFromOne()
}

// interruptSnapshots leaves a minority further behind than the log reaches, and strikes it or the leader while
// it catches up. The cluster must then be able to rely on what that minority was given.
func (s *stage) interruptSnapshots() {
	d := dice{s.random}
	order := s.random.Perm(s.units())
	behind := s.in(order[len(order)-1])
	heal := s.leaveBehind(behind)
	s.lengthenLog(1)
	pace.Sleep(s.ctx, 2*time.Second) // the log is trimmed once the state has been saved
	struck := oneOf(d, behind, s.pick(s.ctx, cluster.Leader, s.random.Perm(s.nodes)))
	heal()
	pace.Sleep(s.ctx, d.between(0, time.Second))
	restart := s.begin(cluster.Fault{Do: oneOf(d, cluster.Kill, cluster.PowerCut)}, struck...)
	restart()
	s.mustClaim(diskLosses, order)
}

// lengthenLog adds entries of about half a megabyte each, as a quarter of an hour of the clock's own entries would.
// A node then replays the log in several steps, and acts on what it finds between them.
func (s *stage) lengthenLog(entries int) {
	const readersPerEntry = 5000
	admin, err := client.New(s.cluster.Admin(), client.Options{})
	if err != nil {
		s.fail(err)
		return
	}
	defer admin.Close()
	for entry := range entries {
		readers := make([]wire.Enrolment, readersPerEntry)
		for i := range readers {
			name := fmt.Sprintf("padding-%d-%d", entry, i)
			readers[i] = wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)}
		}
		s.expect("readers are enrolled", func(ctx context.Context) error {
			_, err := admin.EnrolReaders(ctx, canaryExchange, readers)
			return err
		})
	}
}
