package health_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/uploader"
	"github.com/lanternway/logitx/test/lab/virtual"
)

type oneUpload struct {
	frame wire.Frame
	last  chan uploader.Attempt
}

func (b *oneUpload) AppendFrame(dst []byte, _ wire.Encoding) []byte {
	return wire.AppendFrame(dst, b.frame, 1, wire.Plain)
}
func (b *oneUpload) Digest() wire.Digest { return b.frame.Content.Digest() }
func (b *oneUpload) Tried(a uploader.Attempt) {
	if a.Last {
		b.last <- a
	}
}

// The follower can still pass a read barrier, so it answers the site's lookup, and seems to be only busy.
// A site leaves a frozen follower after 1.3 s. Its model's score may have waited a second at the same node before that.
func TestVirtualFollowerWhoseLargePacketsMissTheLeaderIsNoWorseThanAFrozenOne(t *testing.T) {
	virtual.Test(t, uploadThroughAFollowerWhoseLargePacketsMissTheLeader)
}

func uploadThroughAFollowerWhoseLargePacketsMissTheLeader(t *testing.T) {
	const limit = 2 * time.Second
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, AllFaults: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	admin, err := client.New(c.Admin(), client.Options{})
	must(t, err)
	defer admin.Close()
	x, err := admin.CreateExchange(ctx, wire.NewExchange{Settings: wire.Settings{Name: "xray", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 8}})
	must(t, err)
	credentials := admin.NewCredentials(wire.RoleSite, "clinic", x)
	_, err = admin.EnrolSites(ctx, x.Name, []wire.Enrolment{{Name: credentials.Name, TokenHash: wire.HashToken(credentials.Token)}})
	must(t, err)
	site, err := client.New(credentials, client.Options{})
	must(t, err)
	defer site.Close()

	leader, err := c.Leader(ctx)
	must(t, err)
	follower := leader%3 + 1
	_, err = c.Begin(ctx, cluster.Fault{Do: cluster.BlackHole, Target: fmt.Sprint(leader), Peer: fmt.Sprint(follower)})
	must(t, err)
	time.Sleep(3 * time.Second) // as long as status may take to notice

	sender := uploader.New(site, uploader.Options{Exchange: x.Name, FrameBytes: 64, Home: follower - 1})
	last := make(chan uploader.Attempt, 1)
	// A model's score is one large proposal, and so is this. All that the follower proposes then waits behind it.
	var others []wire.Enrolment
	for i := range 100 {
		name := fmt.Sprint("site-", i)
		others = append(others, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
	}
	running.Go(func() {
		_ = admin.CallAt(ctx, follower-1, http.MethodPost, client.ExchangePath(x.Name)+"/sites", wire.Enrolments{Enrol: others}, nil)
	})
	time.Sleep(200 * time.Millisecond)
	frame := wire.Frame{Revision: 1, Content: wire.NewContent(1, []byte{1}, make([]byte, 8))}
	sender.Submit(&uploader.Upload{Revision: 1, Generation: 1, Body: &oneUpload{frame, last}})
	began := time.Now()
	running.Go(func() { _ = sender.Run(ctx, nil) })
	select {
	case a := <-last:
		if took := time.Since(began); a.Answer.Receipt == nil || took > limit {
			t.Errorf("node%d answered %+v after %v", a.Node+1, a.Answer, took)
		}
	case <-ctx.Done():
		t.Fatal("no node answered")
	}
}
