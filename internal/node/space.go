package node

import (
	"fmt"
	"strings"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// namedSites is how many sites a note of the status names.
const namedSites = 5

// quotaNotes names the sites that are near their quotas. That is no fault of the cluster, so it stays healthy.
func quotaNotes(s *exchange.State) (notes []string) {
	for _, e := range s.Existing() {
		names := e.SitesNearQuota()
		if len(names) == 0 {
			continue
		}
		notes = append(notes, fmt.Sprintf("In exchange %s, these sites are at or near their quota: %s. See `logitx site list`.", e.Name, firstNames(names)))
	}
	return notes
}

// firstNames lists as many sites as a line of status has room for.
func firstNames(names []string) string {
	list := strings.Join(names[:min(len(names), namedSites)], ", ")
	if len(names) > namedSites {
		list += fmt.Sprintf(" and %d more", len(names)-namedSites)
	}
	return list
}

// snapshotNotes warns of nodes that could not install a snapshot, which they must write beside the state that they have.
func snapshotNotes(nodes []wire.NodeStatus) (notes []string) {
	for _, n := range nodes {
		if n.FreeBytes > 0 && n.FreeBytes < n.StateBytes && !n.DiskFull {
			notes = append(notes, fmt.Sprintf("%s has %d MB free, and would need %d MB to catch up from a snapshot if it fell far behind. Enlarge its disk.",
				n.Name, n.FreeBytes/1e6, n.StateBytes/1e6))
		}
	}
	return notes
}
