package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// A grade says how far the cluster can rely on a node. Each grade includes all that is true of the ones below it.
type grade int

const (
	// gradeOut is a node that does nothing for the cluster.
	gradeOut grade = iota
	// gradeAnswers is a node that votes and answers reads, but stores no new uploads.
	gradeAnswers
	// gradeStores is a node that is working now, but might not be able to carry on if another node failed.
	gradeStores
	// gradeReliable is a node that could carry on, but lacks payloads for which it relies on other nodes' disks.
	gradeReliable
	// gradeComplete is a node that the cluster can rely on in every way.
	gradeComplete
)

// A problem is something that an operator should know about a node. Any problem makes the cluster unhealthy.
type problem struct {
	// limit is the best grade that a node with this problem can have.
	limit grade
	// words are one or more whole sentences that name the node, and say what to do if anything is to be done.
	words string
}

// problemsOf lists what is wrong with a node, going by what the node says of itself. To add a reason why a node
// does not count, add a field or a state to wire.NodeStatus, fill it in Node.OwnStatus, and add a case here.
func problemsOf(n wire.NodeStatus) []problem {
	var problems []problem
	add := func(limit grade, format string, args ...any) {
		problems = append(problems, problem{limit, fmt.Sprintf(format, args...)})
	}
	if !n.Serves() {
		// The name of a state completes the sentence, as in "node2 is catching up".
		add(gradeOut, "%s is %s: %s.", n.Name, strings.ReplaceAll(n.State, "_", " "), n.Why)
	}
	if n.Serves() && !n.Voter && n.Zone == "" {
		add(gradeOut, "%s is new, and has no vote yet.", n.Name)
	}
	if len(n.NotInFile) > 0 {
		add(gradeComplete, "%s is the only voter, and gives %s no vote until its own file names them. "+
			"Copy %[1]s.json from the set-up directory to its host again; it needs no restart.", n.Name, strings.Join(n.NotInFile, " and "))
	}
	if n.DiskFull {
		add(gradeAnswers, "%s has a nearly full disk (%d MB free) and stores no new uploads.", n.Name, n.FreeBytes>>20)
	}
	if n.Braking && !n.DiskFull {
		add(gradeComplete, "%s is short of space (%d MB free), and slows uploads down while it compacts its files. Enlarge its disk.", n.Name, n.FreeBytes>>20)
	}
	if n.ShortBytes > n.PayloadBytes {
		add(gradeAnswers, "Waiting will not help %s, which would lack room even without any uploads. Enlarge its disk, or free %d MB of what else is on it.",
			n.Name, n.ShortBytes>>20+1)
	}
	if n.DiskTrouble != "" && n.State != wire.NodeStalled { // a stalled node's Why has said it already
		add(gradeStores, "%s cannot be relied on: %s.", n.Name, n.DiskTrouble)
	}
	if n.Slow != "" && n.Serves() {
		add(gradeStores, "%s is slow, and cannot be relied on: %s. Its sites are advised to use other nodes.", n.Name, n.Slow)
	}
	if n.MarkerTrouble != "" {
		add(gradeStores, "%s has lost its rollback marker and cannot write it again (%s), so even a restart would count as a power cut.", n.Name, n.MarkerTrouble)
	}
	if n.StateDamage != "" { // it cannot give a snapshot, and may not be able to start again
		add(gradeStores, "%s has a bad file in its saved state, and replaces the state as soon as a healthy node can give it one (%s).", n.Name, n.StateDamage)
	}
	for _, dir := range n.FailingIn {
		add(gradeStores, "%s has a bad or unreadable file in %s, and might not start again. It will replace the file unless that passes.", n.Name, dir)
	}
	if n.FileTrouble != "" {
		add(gradeStores, "%s could not start again, so mend its file or certificate before it restarts (%s).", n.Name, n.FileTrouble)
	}
	if n.UnreadablePayloads > 0 {
		add(gradeReliable, "%s cannot read %s from its disk, in %s. It keeps trying, and fetches other copies. "+
			"If this lasts, there may be none, and their shards have no labels. To end that, stop %[1]s, "+
			"put in place of each such file a copy made with `ddrescue`, and start it: what is still bad is declared lost, and sites send it again.",
			n.Name, words.Count(n.UnreadablePayloads, "upload"), strings.Join(n.UnreadableFiles, ", "))
	}
	if n.OverduePayloads > 0 {
		add(gradeReliable, "%s under-replicated: %s lacks %s and is fetching %[3]s.",
			words.CountAs(n.OverduePayloads, "upload is", "uploads are"), n.Name, words.Agreeing(n.OverduePayloads, "it", "them"))
	}
	if n.FetchesArchive {
		add(gradeReliable, "The archive of replaced receipts is under-replicated: %s has yet to fetch up to %d of them, and to verify it.", n.Name, n.MissingArchiveRows)
	}
	return problems
}

// movesOf says what is moving to or from a member of a zone. The membership already says whose copies count.
func movesOf(m ledger.Member) []problem {
	var words string
	switch coming := m.Due.Without(m.Keeps); {
	case m.Leaving:
		words = fmt.Sprintf("%s is leaving zone %s; keep it running until it is no longer listed.", m.Name, m.Zone)
	case m.Heir:
		words = fmt.Sprintf("%s is new, and has yet to get the vote of zone %s.", m.Name, m.Zone)
	case !coming.IsZero():
		words = fmt.Sprintf("%s is taking over %.0f%% of the shards in zone %s.", m.Name, 100*float64(coming.Len())/roster.PartitionCount, m.Zone)
	case !m.Settled():
		words = fmt.Sprintf("%s is handing shards over within zone %s.", m.Name, m.Zone)
	default:
		return nil
	}
	return []problem{{gradeComplete, words}}
}

// A brokenLink is two working nodes, by index, of which one does not hear the other, or only its small messages. Both may be in touch with
// the leader, so nothing else shows that they could not carry on without it.
type brokenLink struct{ deaf, unheard int }

// noteBrokenLinks reports the broken links between working nodes, and stops relying on one end of each, so that
// all the nodes that are still relied on can hear each other.
func (a *assessment) noteBrokenLinks() {
	var links []brokenLink
	for deaf, n := range a.nodes {
		var names, slowNames []string
		for unheard, other := range a.nodes {
			switch {
			case a.grades[deaf] == gradeOut || a.grades[unheard] == gradeOut:
			case slices.Contains(n.Unheard, other.Name):
				links = append(links, brokenLink{deaf, unheard})
				names = append(names, other.Name)
			case n.Slow != "" || other.Slow != "": // that node is named already, and not relied on
			case slices.Contains(n.SlowLinks, other.Name):
				links = append(links, brokenLink{deaf, unheard})
				slowNames = append(slowNames, other.Name)
			}
		}
		if len(slowNames) > 0 {
			a.troubles = append(a.troubles, fmt.Sprintf("Large messages between %s and %s get through late or not at all; check the speed and the MTU of the network between them.",
				n.Name, strings.Join(slowNames, ", ")))
		}
		if len(names) > 0 {
			a.troubles = append(a.troubles, fmt.Sprintf("%s does not hear from %s; check the network between them.", n.Name, strings.Join(names, ", ")))
		}
	}
	// Giving up the node with the most broken links first gives up few nodes, if not always the fewest.
	for len(links) > 0 {
		broken := make([]int, len(a.nodes))
		for _, link := range links {
			broken[link.deaf]++
			broken[link.unheard]++
		}
		worst := slices.Index(broken, slices.Max(broken))
		a.grades[worst] = min(a.grades[worst], gradeStores)
		links = slices.DeleteFunc(links, func(link brokenLink) bool { return link.deaf == worst || link.unheard == worst })
	}
}
