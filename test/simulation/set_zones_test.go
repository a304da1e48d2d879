package simulation

import (
	"fmt"
	"os"
	"testing"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// planZones asks for zones if the machines stand in some, and the cluster has none. Disks may later go back to before that.
func (n *nemesis) planZones() {
	if n.membership.Zoned() || n.nodes[0].Zone == "" {
		return
	}
	n.changes = true
	n.change = &roster.Change{Verb: roster.SetZones, ZoneOf: map[string]string{}}
	for _, member := range n.members() {
		member.backUp()
		n.change.ZoneOf[member.Name] = member.Zone
	}
}

func playGainingZones(seed uint64, s sabotage) (*world, error) {
	w := newWorld(seed, []int{3, 3, 5}[seed%3], s)
	for i, n := range w.nodes {
		n.Zone = fmt.Sprint("zone", i)
	}
	w.cleanReboots = seed/3%2 == 1
	if *narrate {
		w.trace = os.Stdout
	}
	return w, w.play(func(w *world) {
		randomRun(w)
		if !w.membership.Zoned() {
			w.stuck("the cluster has no zones")
		}
	})
}

func TestRandomFaultsWhileAClusterGainsZones(t *testing.T) {
	playSeedsWith(t, playGainingZones, *first, max(*seeds/3, 1))
}
