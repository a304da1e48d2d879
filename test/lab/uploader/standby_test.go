package uploader

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// countDials counts the connections that a client with these options opens.
func countDials(o *client.Options) *atomic.Int32 {
	dials, dial := new(atomic.Int32), o.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return dial(ctx, network, address)
	}
	return dials
}

func TestSearchesThatAreGivenUpShareOneHandshake(t *testing.T) {
	t.Parallel()
	asked, answer := make(chan struct{}), make(chan struct{})
	cluster := &fakeCluster{onRequest: func(int, *http.Request) *wire.Refusal {
		asked <- struct{}{}
		<-answer
		return nil
	}}
	dials := countDials(&cluster.options)
	c := cluster.start(t)
	u := New(c, Options{Exchange: "x", Path: Path{RTT: time.Hour}}) // so that no question times out
	defer u.idle.closeAll()
	for range 5 {
		ctx, giveUp := context.WithCancel(t.Context())
		go func() {
			<-asked
			giveUp()
		}()
		if _, err := u.reach(ctx, 1, u.askGeneration); err == nil {
			t.Fatal("a node that had not answered was reached")
		}
		answer <- struct{}{}
	}
	if dials.Load() != 1 {
		t.Errorf("five searches opened %d connections", dials.Load())
	}
}

func TestAStandbyIsAskedFirstAndReplacedIfItHasDied(t *testing.T) {
	t.Parallel()
	cluster := &fakeCluster{moreNodes: 2}
	dials := countDials(&cluster.options)
	c := cluster.start(t)
	u := New(c, Options{Exchange: "x", Path: Path{RTT: time.Hour}})
	defer u.idle.closeAll()
	u.refresh(u.idle.place(3), 3)
	for want := range int32(2) {
		if route := u.route(0, 1); route.Nodes[1] != 3 {
			t.Fatalf("the route is %v", route.Nodes)
		}
		n, err := u.reach(t.Context(), 3, nil)
		if err != nil || dials.Load() != want+1 {
			t.Fatalf("%d connections were opened, not %d: %v", dials.Load(), want+1, err)
		}
		_ = n.raw.Close()
		u.idle.place(3).replace(n)
	}
}

func TestOnlyASiteAtWorkOpensAStandby(t *testing.T) {
	c := new(fakeCluster).start(t)
	for name, change := range map[string]func(*stream){
		"at work":         func(*stream) {},
		"has sent little": func(s *stream) { s.settled = 10 },
		"at a busy node":  func(s *stream) { s.pulsedAt = s.heard },
	} {
		u := New(c, Options{Exchange: "x", FrameBytes: 7000})
		now := time.Now()
		s := &stream{Uploader: u, conn: new(conn), settled: 20, heard: now, flowing: true, keptUpAt: now.Add(-time.Minute)}
		change(s)
		if wants := s.wantsStandby(false); wants != (name == "at work") {
			t.Errorf("%s: it opens one: %t", name, wants)
		}
	}
}

func TestPulsesLengthenTheWaitUpToALimit(t *testing.T) {
	u := New(new(fakeCluster).start(t), Options{Exchange: "x"})
	s := &stream{Uploader: u, conn: new(conn), heard: time.Now()}
	for after, want := range map[time.Duration]time.Duration{
		-time.Minute:          client.SilenceTimeout,
		-time.Second:          client.SilenceTimeout + latePulse,
		client.SilenceTimeout: 2*client.SilenceTimeout + latePulse,
		time.Hour:             client.SilenceTimeout + longestPulsing + latePulse,
	} {
		s.pulsedAt = s.heard.Add(after)
		if got := s.answerTimeout(1); got != want {
			t.Errorf("with a pulse %v after the last answer, the node has %v and not %v", after, got, want)
		}
	}
}

func TestASiteLeavesANodeWhosePulsesHaveStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := &fakeCluster{pulsesInVain: func(node int) bool { return node == 0 }}
	if end := startSite(t, c, Path{}).upload(1)[0]; end.Node == 0 {
		t.Errorf("a pulse was taken for an answer: %+v", end)
	}
}

func TestANodeThatCutsHandshakesOffIsDialledEverLessOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := client.Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			site, node := net.Pipe()
			return site, node.Close()
		}}
		dials := countDials(&options)
		c, err := client.New(wire.Credentials{Addresses: []string{"https://127.0.0.1:1"}}, options)
		if err != nil {
			t.Fatal(err)
		}
		u := New(c, Options{Exchange: "x"})
		u.Submit(new(Upload))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := u.Run(ctx, nil); err != nil || dials.Load() < 6 || dials.Load() > 60 {
			t.Errorf("it dialled %d times in a minute: %v", dials.Load(), err)
		}
	})
}
