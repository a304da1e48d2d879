package peer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/peer"
	"github.com/lanternway/logitx/internal/peer/peertest"
)

const timeout = time.Second

var endpoint = peer.Endpoint{Path: "/v1/test", AnswerTimeout: timeout, CallerTimeout: timeout}

// pair is a caller "b", and a node "a" that answers the endpoint.
type pair struct {
	caller, callee *peer.Network
	to             peer.Address
	dials          atomic.Int32
}

func newPair(t *testing.T, h peer.Handler) *pair {
	authority := peertest.NewAuthority(t)
	p := &pair{callee: listen(t, "a", authority.TLS("a"))}
	p.to = peer.Address{Name: "a", Peer: p.callee.Addr()}
	p.callee.Answer(t.Context(), endpoint, h)
	caller, err := peer.Listen("b", "127.0.0.1:0", authority.TLS("b"), func(_ context.Context, _, addr string) (net.Conn, error) {
		p.dials.Add(1)
		return net.Dial("tcp", addr)
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = caller.Close() })
	p.caller = caller
	return p
}

func (p *pair) call(ctx context.Context, e peer.Endpoint, request string) (string, error) {
	var answer bytes.Buffer
	err := p.caller.Call(ctx, p.to, e, []byte(request), func(r io.Reader) error {
		_, err := answer.ReadFrom(r)
		return err
	})
	return answer.String(), err
}

func TestCallsShareAConnectionAndKnowTheirCaller(t *testing.T) {
	p := newPair(t, func(r *peer.Request) error {
		question, err := io.ReadAll(r)
		_, _ = fmt.Fprintf(r, "%s asks %s", r.From, question)
		return err
	})
	for range 3 {
		if answer, err := p.call(t.Context(), endpoint, "why"); answer != "b asks why" || err != nil {
			t.Fatalf("got %q, %v", answer, err)
		}
	}
	if dials := p.dials.Load(); dials != 1 {
		t.Errorf("%d dials", dials)
	}
}

func TestACallerIsToldWhyItGetsNoAnswer(t *testing.T) {
	p := newPair(t, func(r *peer.Request) error {
		if question, _ := io.ReadAll(r); string(question) == "nonsense" {
			return peer.ErrBadRequest
		}
		return errors.New("the disk is away")
	})
	newer := endpoint
	newer.Path = "/v2/test"
	for _, c := range []struct {
		endpoint peer.Endpoint
		request  string
		status   int
	}{
		{endpoint, "nonsense", http.StatusBadRequest},
		{endpoint, "sense", http.StatusServiceUnavailable},
		{newer, "sense", http.StatusNotFound},
	} {
		_, err := p.call(t.Context(), c.endpoint, c.request)
		if refusal, ok := errors.AsType[*peer.Error](err); !ok || refusal.Status != c.status || refusal.Message == "" {
			t.Errorf("%s of %s: got %v, want status %d", c.request, c.endpoint.Path, err, c.status)
		}
	}
}

func TestAPartOfAnAnswerDoesNotPassForTheWhole(t *testing.T) {
	for _, size := range []int{1, 1 << 20} { // one still lies in net/http's buffer
		p := newPair(t, func(r *peer.Request) error {
			_, _ = r.Write(make([]byte, size))
			return errors.New("the disk is away")
		})
		if answer, err := p.call(t.Context(), endpoint, "why"); err == nil {
			t.Errorf("%d bytes passed for the whole", len(answer))
		}
	}
}

func TestACallEndsBySilenceAndNotByItsLength(t *testing.T) {
	t.Parallel()
	const pieces = 15
	p := newPair(t, func(r *peer.Request) error {
		for range pieces {
			time.Sleep(timeout / 10)
			_, _ = r.Write([]byte("."))
			_ = r.Flush()
		}
		<-t.Context().Done()
		return nil
	})
	answer, err := p.call(t.Context(), endpoint, "why")
	if len(answer) != pieces || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %q, %v", answer, err)
	}
}

func TestTheTimeThatACallerSpendsOnAnAnswerIsNotSilence(t *testing.T) {
	t.Parallel()
	p := newPair(t, func(r *peer.Request) error {
		_, err := r.Write(make([]byte, 32<<10))
		return err
	})
	err := p.caller.Call(t.Context(), p.to, endpoint, []byte("why"), func(r io.Reader) error {
		_, _ = r.Read(make([]byte, 1))
		time.Sleep(timeout * 3 / 2)
		_, err := io.Copy(io.Discard, r)
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestNothingMoreIsSentToACallerThatHasLeft(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	p := newPair(t, func(r *peer.Request) (err error) {
		leave()
		for err == nil {
			_, err = r.Write(make([]byte, 1<<10))
		}
		ended <- err
		return err
	})
	if _, err := p.call(ctx, endpoint, "why"); err == nil {
		t.Error("the call succeeded")
	}
	if err := <-ended; errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the handler only stopped at its timeout")
	}
}

func TestOnlyAStreamThatWasEndedOnPurposeIsWhole(t *testing.T) {
	endings := make(chan error)
	p := newPair(t, func(r *peer.Request) error {
		if _, err := io.CopyN(r, r, 1); err != nil {
			return err
		}
		_ = r.Flush()
		_, err := io.Copy(io.Discard, r)
		endings <- err
		return err
	})
	for _, whole := range []bool{true, false} {
		stream, err := p.caller.Open(t.Context(), p.to, endpoint)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = stream.Write([]byte("."))
		if _, err := io.ReadFull(stream, make([]byte, 1)); err != nil {
			t.Fatalf("no answer while the request is open: %v", err)
		}
		if whole {
			stream.CloseWrite()
		} else {
			stream.Close()
		}
		if err := <-endings; (err == nil) != whole {
			t.Errorf("whole: %v, and the handler read %v", whole, err)
		}
		stream.Close()
	}
}

func TestAHealedNetworkIsNoticedWhileADialStillHangs(t *testing.T) {
	t.Parallel()
	authority := peertest.NewAuthority(t)
	callee := listen(t, "a", authority.TLS("a"))
	var dials atomic.Int32
	caller, err := peer.Listen("b", "127.0.0.1:0", authority.TLS("b"), func(ctx context.Context, _, addr string) (net.Conn, error) {
		if dials.Add(1) == 1 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return net.Dial("tcp", addr)
	})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // less than the first dial is given
	defer cancel()
	connected := false
	use := func(net.Conn) {
		connected = true
		cancel()
	}
	caller.KeepConnected(ctx, peer.Address{Name: "a", Peer: callee.Addr()}, "any", use, func() {})
	if !connected {
		t.Error("the second dial waited for the first")
	}
}
