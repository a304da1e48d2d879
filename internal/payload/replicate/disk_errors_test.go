package replicate_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// quickScrub is short enough for a test to wait for.
const quickScrub = 500 * time.Millisecond

func (l *lab) filesOf(node int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(l.Dir(), fmt.Sprint("node", node), pattern))
	l.must(err)
	return paths
}

// uploadMany gets receipts for new frames, all in one request.
func (l *lab) uploadMany(node, count int) {
	frames := make([]wire.Frame, count)
	for i := range frames {
		frames[i] = l.newFrame()
	}
	l.eventually("receipts", func() error {
		answers, err := l.send(node, frames...)
		for _, answer := range answers {
			if answer.Receipt == nil {
				return answer.Refusal
			}
		}
		return err
	})
}

// flushState uploads until the node has a table of its state on the disk, which takes a short KeepLogBytes.
func (l *lab) flushState(node int) {
	l.eventually("a flush of the state", func() error {
		l.uploadMany(node, 200)
		if len(l.filesOf(node, "state/db-*/*.sst")) == 0 {
			return fmt.Errorf("node %d has no table", node)
		}
		return nil
	})
}

// rot flips a bit near the start of each of a node's files that match, under the running node.
func (l *lab) rot(node int, pattern string) {
	const offset = 100
	for _, path := range l.filesOf(node, pattern) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			continue // the node has removed it
		}
		b := make([]byte, 1)
		if _, err := f.ReadAt(b, offset); err == nil {
			_, err = f.WriteAt([]byte{b[0] ^ 1}, offset)
			l.must(err)
		}
		l.must(f.Close())
	}
}

func (l *lab) awaitSetAside(node int, store string) {
	l.t.Helper()
	l.eventually("a file of "+store+" to be set aside", func() error {
		if len(l.filesOf(node, integrity.DamagedDir+"/*-"+store+"-*")) == 0 {
			return fmt.Errorf("node %d has set none aside", node)
		}
		return nil
	})
}

func (l *lab) awaitHealthy() (status wire.Status) {
	l.t.Helper()
	l.eventually("a healthy cluster", func() (err error) {
		status, err = l.admin.StatusAt(l.ctx, 0)
		if err == nil && !status.Healthy {
			err = fmt.Errorf("status says %q", status.Summary)
		}
		return err
	})
	return status
}

// The damage is found only when the wiped node needs the leader's snapshot, which another node must then give.
func TestRotInTheLeadersStateAndAWipeDoNotStopTheCluster(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, KeepLogBytes: 16 << 10})
	leader, err := l.Leader(l.ctx)
	l.must(err)
	l.flushState(leader)
	for range 5 { // so that the log no longer reaches back to the start
		l.uploadMany(leader, 200)
	}
	wipe := l.begin(cluster.Wipe, leader%3+1)
	l.rot(leader, "state/db-*/*.sst")
	l.must(wipe.End())
	l.awaitSetAside(leader, server.StateDir)
	l.awaitHealthy()
	for node := 1; node <= 3; node++ {
		l.uploadSome(node, 10)
		l.readAll(node)
	}
}

// The damage is found while the wiped node is away. Were the damaged node to start again from nothing, two of three
// nodes would be without a vote, and no majority could ever readmit them.
func TestRotThatIsFoundBesideALostDiskDoesNotStopTheCluster(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, KeepLogBytes: 16 << 10})
	leader, err := l.Leader(l.ctx)
	l.must(err)
	l.flushState(leader)
	for range 3 { // so that the log no longer reaches back to the start
		l.uploadMany(leader, 200)
	}
	wipe := l.begin(cluster.Wipe, leader%3+1)
	l.rot(leader, "state/db-*/*.sst")
	l.eventually("a backup to come across the damage", func() error {
		request, err := l.admin.NewRequest(l.ctx, leader-1, http.MethodGet, "/v1/backup", nil)
		l.must(err)
		if response, err := l.admin.Send(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			l.must(response.Body.Close())
		}
		log, err := os.ReadFile(filepath.Join(l.Dir(), fmt.Sprintf("node%d.log", leader)))
		if err == nil && !strings.Contains(string(log), "the saved state is damaged") {
			err = errors.New("the node has logged none")
		}
		return err
	})
	l.uploadSome(leader, 1)
	l.must(wipe.End())
	l.awaitHealthy()
	l.readAll(leader)
}

func TestTheScrubMendsEveryStoreAndSaysWhereTheDamagedFilesAre(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, KeepLogBytes: 16 << 10, SegmentBytes: 256 << 10, ScrubEvery: quickScrub})
	l.flushState(1)
	for store, pattern := range map[string]string{server.PayloadDir: "*.seg2", server.LedgerDir: "*.log6", server.StateDir: "db-*/*.sst"} {
		l.rot(1, store+"/"+pattern)
		l.awaitSetAside(1, store)
	}
	aside := filepath.Join(l.Dir(), "node1", integrity.DamagedDir)
	l.eventually("status to say where the files are", func() error {
		summary := l.awaitHealthy().Summary
		if !slices.ContainsFunc(summary, func(line string) bool { return strings.Contains(line, aside) }) {
			return fmt.Errorf("it says %q", summary)
		}
		return nil
	})
	// The scrub may still be finding damaged payloads, and can put another file there while the directory is being emptied.
	l.eventually("the removal of the damaged files", func() error {
		err := os.RemoveAll(aside)
		if !errors.Is(err, syscall.ENOTEMPTY) {
			l.must(err)
		}
		return err
	})
	// A node whose disk was still damaged would have no vote after a restart, and could not serve beside a dead one.
	l.begin(cluster.Kill, 2)
	l.must(l.begin(cluster.Kill, 1).End())
	l.must(l.WaitHealthy(l.ctx))
	l.readAll(1)
}

func TestANodeOutlivesSectorsThatNeverReadAgain(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, KeepLogBytes: 16 << 10, ScrubEvery: quickScrub})
	l.uploadMany(1, 200)
	_, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.BadSector, Target: "1", In: server.LedgerDir})
	l.must(err)
	l.awaitSetAside(1, server.LedgerDir)
	for range 10 {
		_, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.BadSector, Target: "1", In: server.PayloadDir})
		l.must(err)
	}
	l.readAll(1)
	l.awaitHealthy()
	// From here on, the only copies that can be read are those of the node with the bad sectors.
	l.begin(cluster.Kill, 3)
	l.begin(cluster.FailRead, 2)
	l.readAll(2)
}

func TestErrorsAtEveryNodesStartCostNothing(t *testing.T) {
	l := startLabWith(t, cluster.Options{Nodes: 3, AllFaults: true, KeepLogBytes: 16 << 10})
	l.flushState(1)
	faults := []cluster.Fault{{Do: cluster.NoDescriptors}}
	for _, store := range []string{server.PayloadDir, server.LedgerDir, server.StateDir} {
		faults = append(faults, cluster.Fault{Do: cluster.FailRead, In: store})
	}
	refusals := func() int {
		log, err := os.ReadFile(filepath.Join(l.Dir(), "node1.log"))
		l.must(err)
		return strings.Count(string(log), "cannot start just now")
	}
	for _, fault := range faults {
		l.uploadSome(1, 10)
		before := refusals()
		kill, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.All})
		l.must(err)
		fault.Target = cluster.All
		failing, err := l.Begin(l.ctx, fault)
		l.must(err)
		l.must(kill.End())
		l.eventually("a start that fails", func() error {
			if refusals() == before {
				return fmt.Errorf("none with %+v", fault)
			}
			return nil
		})
		l.must(failing.End())
		l.must(l.WaitHealthy(l.ctx))
	}
	for node := 1; node <= 3; node++ {
		l.readAll(node)
		if aside := l.filesOf(node, integrity.DamagedDir+"/*"); len(aside) > 0 {
			t.Errorf("nothing was damaged, but %v were set aside", aside)
		}
	}
}
