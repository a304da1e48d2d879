package replicate_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/disk/diskspace"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// In these tests the disks stay full to the end, and nobody enlarges them or removes a file.

// fillDisks leaves every node so much free space. What a node frees afterwards adds to it.
func (l *lab) fillDisks(freeBytes int64) {
	_, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.FullDisk, Target: cluster.All, FreeBytes: freeBytes})
	l.must(err)
}

// everyone has all the nodes suffer a fault, which ends when meanwhile returns.
func (l *lab) everyone(kind cluster.Kind, meanwhile func()) {
	all, err := l.Begin(l.ctx, cluster.Fault{Do: kind, Target: cluster.All})
	l.must(err)
	meanwhile()
	l.must(all.End())
}

func (l *lab) generation() uint32 {
	var x wire.Exchange
	l.eventually("the generation", func() (err error) {
		x, err = l.admin.Exchange(l.ctx, "xray")
		return err
	})
	return x.Generation.Generation
}

// currentFrame is newFrame for a model of the current generation.
func (l *lab) currentFrame() wire.Frame {
	f := l.newFrame()
	f.Content = wire.NewContent(l.generation(), []byte{1, 1}, f.Content.Values(shape.Classes))
	return f
}

func quickGenerations() wire.Settings {
	return wire.Settings{GenerationPeriod: wire.Duration(200 * time.Millisecond), StalenessBound: new(uint32(8))}
}

// enrolAbsent adds a site that uploads in generation 1 and then stays away. At a participation of 100%, only a lack of room can end generation 2.
func (l *lab) enrolAbsent(name string) *client.Client {
	usual, absent := l.site, l.enrol(name)
	l.site = absent
	l.uploadSome(1, 1)
	l.site = usual
	l.eventually("generation 2", func() error {
		if g := l.generation(); g != 2 {
			return fmt.Errorf("the generation is %d", g)
		}
		return nil
	})
	return absent
}

// The disks fill with uploads of one generation, so every shard goes stale as a whole, and no new upload is
// accepted that could end a generation or replace anything. Then only one site is online, where a generation needs two.
func TestDisksFullOfLiveUploadsMakeRoomByThemselves(t *testing.T) {
	settings := quickGenerations()
	settings.ParticipationPercent = new(uint32(100))
	l := startLabFor(t, cluster.Options{Nodes: 3, AllFaults: true, SegmentBytes: 256 << 10}, settings)
	latecomer := l.enrolAbsent("latecomer")
	l.fillDisks(l.DiskBudget().UploadFloor + 5<<20)
	l.eventually("the disks to fill", func() error {
		frames := make([]wire.Frame, 50)
		for i := range frames {
			frames[i] = l.newFrame()
		}
		answers, err := l.send(1, frames...)
		if err == nil && (answers[0].Refusal == nil || answers[0].Refusal.Reason != wire.DiskFull) {
			return errors.New("there is still room")
		}
		return err
	})
	l.fillDisks(l.DiskBudget().UploadFloor - 1<<20) // as the log and the state go on growing
	l.awaitStatus(3, 0)

	// The site that filled the disks has gone. Its tries may have crowded the present generation, and
	// the last of them may yet be recorded in the next. With nobody trying, no later one may end.
	left := l.generation()
	time.Sleep(10 * time.Duration(settings.GenerationPeriod))
	if g := l.generation(); g > left+2 {
		t.Fatalf("the generation went from %d to %d, though no site is online", left, g)
	}

	l.site = latecomer
	receipts := 0
	l.eventually("receipts", func() error {
		answers, err := l.send(2, l.frameAgain())
		if err == nil && answers[0].Receipt != nil {
			receipts++
		}
		if receipts < 20 {
			return fmt.Errorf("%d receipts by generation %d", receipts, l.generation())
		}
		return nil
	})
}

// frameAgain is currentFrame, but it uses up no shards: each is a later revision of the last one.
func (l *lab) frameAgain() wire.Frame {
	f := l.currentFrame()
	l.shards--
	f.Revision = uint64(time.Now().UnixMicro())
	return f
}

// startWedged cuts the power of a cluster whose disks are full, and whose every node lacks an upload of the others.
// So none can be in sync until it has room for that upload, or the upload is no longer needed.
func startWedged(t *testing.T, settings wire.Settings, free func(diskspace.Budget) int64, prepare func(*lab, []wire.Frame)) *lab {
	l := startLabFor(t, cluster.Options{Nodes: 3, AllFaults: true, SegmentBytes: 1}, settings) // a file for each upload
	frames := make([]wire.Frame, 3)
	for i := range frames {
		frames[i] = l.newFrame()
		l.awaitReceipt(1, frames[i])
		for node := 1; node <= 3; node++ {
			l.awaitCopies(node)
		}
	}
	prepare(l, frames)
	l.everyone(cluster.PowerCut, func() {
		for i, frame := range frames {
			l.eachSegment(i+1, func(f *os.File, data []byte) {
				if bytes.Contains(data, frame.Content) {
					l.must(os.Remove(f.Name()))
				}
			})
		}
		l.fillDisks(free(l.DiskBudget()))
	})
	return l
}

func noRoomForUploads(b diskspace.Budget) int64 { return b.UploadFloor - 1<<20 }
func noRoomForRepair(b diskspace.Budget) int64  { return b.RepairFloor - 1<<20 }

// awaitEveryNodeSynced waits until each node has shown that it has all three uploads on its disk for good.
func awaitEveryNodeSynced(l *lab, _ []wire.Frame) {
	l.eventually("every copy to be synced", func() error {
		s, err := l.admin.Status(l.ctx)
		for _, n := range s.Nodes {
			if n.MissingPayloads > 0 {
				err = fmt.Errorf("%s lacks %d", n.Name, n.MissingPayloads)
			}
		}
		return err
	})
}

// awaitStuck returns once there is a leader, and every node is fetching what it has no room for.
func (l *lab) awaitStuck() {
	l.eventually("the nodes to find what they lack", func() error {
		s, err := l.admin.Status(l.ctx)
		for _, n := range s.Nodes {
			if n.State != wire.NodeCatchingUp || n.MissingPayloads == 0 {
				err = fmt.Errorf("%q", s.Summary)
			}
		}
		return err
	})
}

func TestAfterAPowerCutRepairMayUseTheReserve(t *testing.T) {
	l := startWedged(t, wire.Settings{}, noRoomForUploads, awaitEveryNodeSynced)
	l.awaitStatus(3, 0)
	l.readAll(1)
}

func TestAfterAPowerCutTheClockGoesOnWithNoNodeInSync(t *testing.T) {
	l := startWedged(t, wire.Settings{PayloadRetention: wire.Duration(3 * time.Second)}, noRoomForRepair, func(l *lab, frames []wire.Frame) {
		for _, old := range frames { // which leaves the old ones needed until their window closes
			f := l.newFrame()
			f.Shard, f.Revision = old.Shard, 2
			l.awaitReceipt(1, f)
		}
		awaitEveryNodeSynced(l, frames)
	})
	l.awaitStatus(3, 0)
	l.readAll(1)
}

func TestAfterAPowerCutUploadsExpireWhileSitesKeepTrying(t *testing.T) {
	l := startWedged(t, quickGenerations(), noRoomForRepair, awaitEveryNodeSynced)
	l.awaitStuck()
	frame := l.newFrame()
	l.eventually("the nodes to be in sync", func() (err error) {
		for node := 1; node <= 3; node++ {
			if _, refusal := l.send(node, frame); refusal != nil {
				err = refusal
			}
		}
		return err
	})
}

func TestASiteCanBeWithdrawnWithNoNodeInSync(t *testing.T) {
	l := startWedged(t, wire.Settings{PayloadRetention: wire.Duration(time.Second)}, noRoomForRepair, awaitEveryNodeSynced)
	l.awaitStuck()
	l.withdraw("clinic")
	l.awaitStatus(3, 0)
}

func (l *lab) withdraw(site string) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Minute)
	defer cancel()
	l.must(l.admin.AmendSite(ctx, "xray", site, wire.Amendment{Withdraw: new(true), Erase: true}))
}

func TestDisksWithNoSpaceAtAllStillTakeTheLog(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		t.Run(fmt.Sprint("power cut ", powerCut), func(t *testing.T) {
			l := startLab(t, 3)
			l.uploadSome(1, 3)
			l.enrol("other")
			if powerCut {
				l.everyone(cluster.PowerCut, func() { l.fillDisks(1) })
			} else {
				l.fillDisks(1)
			}
			l.withdraw("other")
			l.readAll(1)
		})
	}
}

const validationItems = 10

func (l *lab) addValidationSet() {
	_, err := l.admin.ReplaceValidationSet(l.ctx, "xray", wire.ValidationSet{Name: "set", Labels: bytes.Repeat([]byte{0, 1}, shape.Classes*validationItems/2)})
	l.must(err)
}

// score asks a node to score a site's first model.
func (l *lab) score(node int, site *client.Client) error {
	content := wire.NewContent(1, []byte{1, 1}, make([]byte, shape.Classes*validationItems))
	frame := wire.AppendFrame(nil, wire.Frame{Revision: 1, Content: content}, shape.Classes, wire.Plain)
	request, err := site.NewRequest(l.ctx, node-1, http.MethodPut, client.ExchangePath("xray")+"/revisions/1/validation?set=set", bytes.NewReader(frame))
	l.must(err)
	request.Header.Set("Content-Type", wire.MediaUploads)
	response, err := site.Send(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// Scores go into the ledger, which may use the reserve. If they went on, they would take the room that expiry frees.
func TestNoModelIsScoredWhileUploadsHaveNoRoom(t *testing.T) {
	l := startLabFor(t, cluster.Options{Nodes: 3, AllFaults: true}, wire.Settings{})
	l.addValidationSet()
	full, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.FullDisk, Target: cluster.All, FreeBytes: l.DiskBudget().UploadFloor / 2})
	l.must(err)
	var site *client.Client
	sites := 0
	l.eventually("a score to be refused", func() error {
		sites++
		site = l.enrol(fmt.Sprint("site-", sites))
		_, _ = l.send(1, l.newFrame()) // so that the node finds that there is no room
		if err := l.score(1, site); !wire.IsRefusal(err, wire.DiskFull) {
			return fmt.Errorf("the answer was %v", err)
		}
		return nil
	})
	l.must(full.End())
	l.eventually("the same model to be scored", func() error { return l.score(1, site) })
}

// A site sends no upload until its model is scored, so soon no refused upload shows that the disks are still full.
func TestScoresStayRefusedOnFullDisksThoughNoMoreUploadsCome(t *testing.T) {
	l := startLabFor(t, cluster.Options{Nodes: 3, AllFaults: true}, wire.Settings{})
	l.addValidationSet()
	site := l.enrol("waiting")
	full, err := l.Begin(l.ctx, cluster.Fault{Do: cluster.FullDisk, Target: cluster.All, FreeBytes: l.DiskBudget().UploadFloor / 2})
	l.must(err)
	l.eventually("an upload to be refused", func() error {
		answers, err := l.send(1, l.newFrame())
		if err == nil && (len(answers) == 0 || answers[0].Refusal == nil || answers[0].Refusal.Reason != wire.DiskFull) {
			err = fmt.Errorf("the answers were %+v", answers)
		}
		return err
	})
	// Nothing should happen, so there is no event to wait for. A refused upload alone holds scores back for 2 s.
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(100 * time.Millisecond) {
		if l.score(1, site) == nil {
			t.Fatalf("after %v a model was scored, and the disks are still full", time.Since(began))
		}
	}
	l.must(full.End())
	l.eventually("the model to be scored", func() error { return l.score(1, site) })
}

// These full disks leave some shards with room, although every node holds a shard that has none.
func TestAModelIsScoredWhileSomeShardsHaveRoom(t *testing.T) {
	const nodes = 7
	l := startLabInZones(t, nodes, 3)
	l.addValidationSet()
	site := l.enrol("waiting")
	full := []int{1, 2, 3, 5}
	for _, node := range full {
		l.begin(cluster.FullDisk, node)
	}
	l.awaitStatus(len(full), 0)
	for node := 1; node <= nodes; node++ {
		l.eventually("receipts and refusals for lack of room", func() error {
			var frames []wire.Frame
			for range 64 {
				frames = append(frames, l.newFrame())
			}
			answers, err := l.send(node, frames...)
			for _, a := range answers {
				if a.Receipt == nil && a.Refusal.Reason != wire.DiskFull {
					return a.Refusal
				}
			}
			return err
		})
	}
	l.eventually("some node to score the model", func() (err error) {
		for node := 1; node <= nodes; node++ {
			if err = l.score(node, site); err == nil {
				break
			}
		}
		return err
	})
}
