package main

import (
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestOfTwoReplacementsAtOnceOnlyOneWritesAValidFile(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	replace := "node replace node3 " + unusedHost() + " --timeout 2m --dir "
	var once sync.Once
	d.inspect(func(*http.Request, []byte) {
		once.Do(func() {
			if _, stderr, err := d.try(replace + "."); err != nil {
				t.Error(stderr)
			}
		})
	})
	slow := d.credentials("far/admin.json")
	slow.Addresses = slow.Addresses[:1]
	ensure(config.WriteJSON(d.file("far/admin.json"), slow))
	d.fails(replace+"far --credentials far/admin.json", "since this command looked")

	// Now both requests may be under way together. Either one is refused, or the later file ends the earlier.
	d.copySetUp("spare", "node1.json", "node2.json", "node3.json")
	var runs sync.WaitGroup
	for _, dir := range []string{".", "spare"} {
		runs.Go(func() { _, _, _ = d.try(replace + dir) })
	}
	runs.Wait()
	if succession := must(config.Load(d.file("node3.json"))).Succession; succession == must(config.Load(d.file("spare/node3.json"))).Succession {
		t.Errorf("both files have the succession %d", succession)
	}
}

func TestARepeatFinishesAReplacementThatIsMadeAfterItHasLooked(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGKILL)
	replace := "node replace node3 " + unusedHost() + " --timeout 2m --dir "
	killed := make(chan struct{})
	var hasHeld atomic.Bool
	var once sync.Once
	d.inspect(func(*http.Request, []byte) {
		select {
		case <-killed:
			once.Do(func() { // in place of the interrupted run's request
				if _, stderr, err := d.try(replace + "."); err != nil {
					t.Error(stderr)
				}
			})
		default:
			hasHeld.Store(true)
			<-killed
			panic(http.ErrAbortHandler)
		}
	})
	far := d.credentials("far/admin.json")
	far.Addresses = far.Addresses[:1]
	ensure(config.WriteJSON(d.file("far/admin.json"), far))
	fromFar := replace + "far --credentials far/admin.json"
	interrupted := d.start(fromFar, "interrupted.log")
	await(t, "the request to be held", hasHeld.Load)
	end(interrupted, syscall.SIGKILL)
	close(killed)
	d.run(fromFar, "node3 is a member")
	if own, other := must(config.Load(d.file("far/node3.json"))), must(config.Load(d.file("node3.json"))); own.Succession <= other.Succession {
		t.Errorf("the repeat's file has the succession %d, and the earlier run's %d", own.Succession, other.Succession)
	}
}

func TestARemovalEndsTheCertificateOfAnOverrideThatItsSetUpHasMissed(t *testing.T) {
	d := newDesk(t)
	end(d.foundThree()[2], syscall.SIGTERM)
	d.copySetUp("stale", "node1.json", "node2.json", "node3.json")
	override, _ := wire.IncarnationAt(time.Now(), 0)
	must(config.CertifySurvivors(d.dir, d.setAside().Cluster, wire.Retirements{Survivors: map[string]uint64{"node3": wire.FirstSuccessionIn(override)}}))
	survivor := d.setAside()
	d.run("node remove node3 --dir stale --timeout 2m")
	if d.readsTheState(survivor, "node3") {
		t.Error("the removed machine's file has read the whole state")
	}
}

func TestOnlyItsSurvivorFinishesAnInterruptedOverride(t *testing.T) {
	d := newDesk(t)
	for _, node := range d.foundThree()[1:] {
		end(node, syscall.SIGKILL)
	}
	ensure(os.RemoveAll(d.file("node2"))) // its log may go further than the survivor's
	d.overrideElsewhere("node1")
	d.serve(2)
	await(t, "node2 to serve", func() bool { return d.passesBarrier("admin.json", 2) })
	if stdout, _, _ := d.try("node override node2 --confirm"); strings.Contains(stdout, "only the files are written") {
		t.Fatal("node2 has passed for the survivor")
	}
	await(t, "a dry run to name the interruption", func() bool {
		_, stderr, _ := d.try("node override node1")
		return strings.Contains(stderr, "did not finish")
	})
}
