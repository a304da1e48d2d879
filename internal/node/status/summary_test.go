package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// healthyCluster returns a new cluster in which node1 leads. The nodes are dealt into the zones in turn.
func healthyCluster(size, zones int) (*ledger.Membership, []wire.NodeStatus) {
	var founders []ledger.Member
	for i := range size {
		founder := ledger.Member{Name: fmt.Sprint("node", i+1)}
		if zones > 0 {
			founder.Zone = fmt.Sprint("zone", i%zones)
		}
		founders = append(founders, founder)
	}
	membership := roster.Found(founders)
	var nodes []wire.NodeStatus
	for i, member := range membership.Members {
		nodes = append(nodes, wire.NodeStatus{Name: member.Name, State: wire.NodeHealthy, Voter: member.Voter, Leads: i == 0})
	}
	return membership, nodes
}

func TestWhatStatusSaysTheClusterCanSurvive(t *testing.T) {
	type nodes = []wire.NodeStatus
	for _, test := range []struct {
		name        string
		size, zones int
		change      func(nodes)
		// want is the stops, disk losses and reboots that are tolerated.
		want             [3]int
		healthy, stopped bool
		says, omits      string
	}{
		{
			name: "three healthy nodes", size: 3, change: func(nodes) {},
			want: [3]int{1, 1, 3}, healthy: true, says: "can survive the loss of any 1", omits: "may stop",
		},
		{
			name: "payloads that are on their way", size: 3, change: func(n nodes) { n[2].MissingPayloads = 900 },
			want: [3]int{1, 1, 3}, healthy: true,
		},
		{
			name: "a payload that only two nodes hold", size: 3, change: func(n nodes) { n[2].OverduePayloads = 1 },
			want: [3]int{1, 0, 3}, says: "may not survive the loss of a disk",
		},
		{
			name: "an archive that only two nodes hold", size: 3, change: func(n nodes) { n[2].FetchesArchive = true },
			want: [3]int{1, 0, 3}, says: "The archive of replaced receipts is under-replicated: node3",
		},
		{
			name: "a node that serves while it fetches the archive", size: 3,
			change: func(n nodes) {
				n[2].State, n[2].LacksOnlyArchive, n[2].FetchesArchive = wire.NodeCatchingUp, true, true
			},
			want: [3]int{1, 0, 3}, says: "The archive of replaced receipts is under-replicated: node3",
		},
		{
			name: "a payload that one node alone may hold", size: 3,
			change: func(n nodes) { n[1].OverduePayloads, n[2].OverduePayloads = 1, 1 },
			want:   [3]int{0, 0, 3}, says: "may not survive the loss of a node",
		},
		{
			name: "a payload that may be on no node that can read it", size: 3,
			change: func(n nodes) { n[0].UnreadablePayloads, n[1].OverduePayloads, n[2].OverduePayloads = 1, 1, 1 },
			want:   [3]int{0, 0, 1}, says: "Reboot nothing while",
		},
		{
			name: "a sole voter whose file names a stranger", size: 1, change: func(n nodes) { n[0].RebootNeeds = []string{"node2"} },
			healthy: true, says: "If node1 reboots or loses power now, the cluster may stop until node2",
		},
		{
			name: "a marker that cannot be written again", size: 3, change: func(n nodes) { n[2].MarkerTrouble = "unmounted" },
			says: "node3 has lost its rollback marker",
		},
		{
			name: "a hung disk", size: 3, change: func(n nodes) { n[2].State, n[2].Why = wire.NodeStalled, "the disk /data is hung" },
			says: "node3 is stalled: the disk /data is hung.",
		},
		{
			name: "a disk that has just been very slow", size: 3, change: func(n nodes) { n[2].DiskTrouble = "the disk /data is slow" },
			says: "node3 cannot be relied on: the disk /data is slow.",
		},
		{
			name: "a damaged state", size: 3, change: func(n nodes) { n[2].StateDamage = "a checksum" },
			says: "node3 has a bad file in its saved state",
		},
		{
			name: "a log that cannot be read", size: 3, change: func(n nodes) { n[2].FailingIn = []string{"/data/ledger"} },
			says: "node3 has a bad or unreadable file in /data/ledger",
		},
		{
			name: "a payload that cannot be read", size: 3, change: func(n nodes) { n[2].UnreadablePayloads = 1 },
			want: [3]int{1, 0, 3}, says: "node3 cannot read 1 upload from",
		},
		{
			name: "a full disk", size: 3, change: func(n nodes) { n[2].DiskFull = true },
			says: "cannot survive the loss of any sound node that has room",
		},
		{
			name: "two followers that do not hear each other", size: 3, change: func(n nodes) { n[1].Unheard = []string{"node3"} },
			says: "node2 does not hear from node3",
		},
		{
			name: "one of five that hears only the leader", size: 5, change: func(n nodes) { n[4].Unheard = []string{"node2", "node3", "node4"} },
			want: [3]int{1, 1, 1},
		},
		{
			name: "a dead node", size: 3, change: func(n nodes) { n[2].State = wire.NodeUnreachable },
			says: "If another node reboots or loses power now, the cluster may stop until node3",
		},
		{
			name: "a dead node of five", size: 5, change: func(n nodes) { n[2].State = wire.NodeUnreachable },
			want: [3]int{1, 1, 1}, says: "If more than 1 of the other nodes reboot",
		},
		{
			name: "a dead node beside markers on devices", size: 3,
			change: func(n nodes) {
				n[0].RollbackMarker, n[1].RollbackMarker = wire.MarkerOnDevice, wire.MarkerOnDevice
				n[2].State = wire.NodeUnreachable
			},
			want: [3]int{0, 0, 3}, omits: "may stop",
		},
		{
			name: "two dead nodes", size: 3, change: func(n nodes) { n[1].State, n[2].State = wire.NodeUnreachable, wire.NodeUnreachable },
			stopped: true, says: "It resumes by itself",
		},
		{
			name: "two nodes that an override has stopped", size: 3,
			change: func(n nodes) {
				for i := 1; i <= 2; i++ {
					n[i].State, n[i].NeedsOperator = wire.NodeWaiting, true
				}
			},
			stopped: true, says: "will not resume until an operator acts: see what is said of node2 and node3", omits: "by itself",
		},
		{
			name: "three healthy zones", size: 6, zones: 3, change: func(nodes) {},
			want: [3]int{1, 1, 3}, healthy: true, says: "any 1 of the zones",
		},
		{
			name: "a zone that lacks payloads", size: 6, zones: 3, change: func(n nodes) { n[5].OverduePayloads = 1 },
			want: [3]int{1, 0, 3},
		},
		{
			name: "a hung disk on a node without a vote", size: 6, zones: 3, change: func(n nodes) { n[5].State = wire.NodeStalled },
			want: [3]int{0, 0, 3}, says: "2 of 3 zones are whole",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			membership, nodes := healthyCluster(test.size, test.zones)
			test.change(nodes)
			s := wire.Status{Node: "node1", Nodes: nodes}
			summarise(&s, membership)

			words := strings.Join(s.Summary, "\n")
			got := [3]int{s.Tolerates.Stops, s.Tolerates.DiskLosses, s.Tolerates.Reboots}
			if got != test.want || s.Survives != min(got[0], got[1]) || s.Healthy != test.healthy || s.Serving == test.stopped {
				t.Errorf("tolerates %+v, survives %d, healthy %v, serving %v:\n%s", s.Tolerates, s.Survives, s.Healthy, s.Serving, words)
			}
			if s.Survives == 0 && strings.Contains(words, "can survive") {
				t.Errorf("the words promise more than the numbers:\n%s", words)
			}
			if !strings.Contains(words, test.says) || test.omits != "" && strings.Contains(words, test.omits) {
				t.Errorf("want %q and not %q in:\n%s", test.says, test.omits, words)
			}
		})
	}
}

func TestANodeThatKnowsNoMembersSaysSo(t *testing.T) {
	seeds := &ledger.Membership{Members: []ledger.Member{{Name: "node1"}}}
	s := wire.Status{Node: "node1", Nodes: []wire.NodeStatus{{Name: "node1", State: wire.NodeWaiting}}}
	summarise(&s, seeds)
	if words := strings.Join(s.Summary, "\n"); s.Serving || strings.Contains(words, "0 of 0") || strings.Contains(words, "resumes by itself") {
		t.Errorf("serving %v:\n%s", s.Serving, words)
	}
}
