package status

import (
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestWhatAnOperatorCanDoNext(t *testing.T) {
	upgraded := wire.NodeStatus{Name: "new", State: wire.NodeHealthy, Build: wire.ThisBuild()}
	in := func(state string) wire.NodeStatus {
		return wire.NodeStatus{Name: "other", State: state, Build: wire.ThisBuild()}
	}
	old := wire.NodeStatus{Name: "other", State: wire.NodeHealthy}
	const newest = wire.NewestLevel
	for _, c := range []struct {
		level, logged          wire.Level
		other                  wire.NodeStatus
		canFinalize, canGoBack bool
		words                  string
	}{
		{0, 0, old, false, true, "other knows only level 0, so upgrade it"},
		{0, 0, wire.NodeStatus{Name: "other", State: wire.NodeUnreachable}, false, true, "other does not answer"},
		{0, 0, in(wire.NodeDiverged), false, true, "other has diverged"},
		{0, 0, in(wire.NodeCatchingUp), true, true, "logitx upgrade finalize"},
		{0, newest, in(wire.NodeHealthy), true, false, "no node can go back"},
		{newest, newest, in(wire.NodeHealthy), false, false, "which is the newest"},
		{newest, newest, old, false, false, "cannot catch up until it is upgraded"},
	} {
		u := DescribeUpgrade(c.level, c.logged, []wire.NodeStatus{upgraded, c.other})
		if u.CanFinalize != c.canFinalize || u.CanGoBack != c.canGoBack || !strings.Contains(strings.Join(u.Summary, " "), c.words) {
			t.Errorf("wanted %q, and got %+v", c.words, u)
		}
	}
}
