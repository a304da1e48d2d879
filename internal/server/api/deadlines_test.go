package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run a real http.Server over pipes, on the simulated clock of a bubble.

// pipeListener accepts the connections that its dial makes.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (l pipeListener) Accept() (net.Conn, error) {
	if c, open := <-l; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l <- far
	return near, nil
}

// overPipe runs a caller against a handler. It checks whether the handler failed, and that it ended in time.
func overPipe(t *testing.T, handle func(http.ResponseWriter, *http.Request) error, call func(*http.Client), fails bool, within time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan error, 1)
		server := &http.Server{
			Handler:      http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { ended <- handle(w, r) }),
			ReadTimeout:  ReadTimeout,
			WriteTimeout: WriteTimeout,
		}
		listener := make(pipeListener)
		go func() { _ = server.Serve(listener) }()
		transport := &http.Transport{DialContext: listener.dial}
		go call(&http.Client{Transport: transport})
		select {
		case err := <-ended:
			if (err != nil) != fails {
				t.Errorf("the handler ended with the error %v", err)
			}
		case <-time.After(within):
			t.Errorf("the handler is still running after %v", within)
		}
		time.Sleep(time.Minute) // for the caller to take the last of its answer
		_ = server.Close()
		time.Sleep(time.Hour) // for the caller to give up
		transport.CloseIdleConnections()
	})
}

// slowLink carries so many bytes a second, and after each stallEvery bytes it carries nothing for stall.
type slowLink struct {
	io.Reader
	bytesPerS, stallEvery int
	stall                 time.Duration
	carried               int
}

func (l *slowLink) Read(b []byte) (int, error) {
	n, err := l.Reader.Read(b[:min(len(b), l.bytesPerS)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(l.bytesPerS))
	if l.carried/l.stallEvery != (l.carried+n)/l.stallEvery {
		time.Sleep(l.stall)
	}
	l.carried += n
	return n, err
}

// clinicLink is one of eight requests that share 256 kbit/s, on a link that also drops out for half a minute at a time.
func clinicLink(r io.Reader) io.Reader {
	return &slowLink{Reader: r, bytesPerS: 4000, stallEvery: 200_000, stall: 30 * time.Second}
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}

func sendLongAnswer(w http.ResponseWriter, _ *http.Request) error {
	_, err := newLongAnswer(w, nil, w, "text/plain").Write(make([]byte, 8<<20))
	return err
}

func get(read func(body io.Reader)) func(*http.Client) {
	return func(c *http.Client) {
		if resp, err := c.Get("http://node/"); err == nil {
			defer resp.Body.Close()
			read(resp.Body)
		}
	}
}

func post(body func() io.Reader) func(*http.Client) {
	return func(c *http.Client) {
		if resp, err := c.Post("http://node/", "text/plain", body()); err == nil {
			resp.Body.Close()
		}
	}
}

func takeBody(w http.ResponseWriter, r *http.Request) error {
	_, err := io.Copy(io.Discard, patiently(w, r))
	return err
}

func TestAClinicGetsAnAnswerThatTakesAnHour(t *testing.T) {
	read := func(body io.Reader) { _, _ = io.Copy(io.Discard, clinicLink(body)) }
	overPipe(t, sendLongAnswer, get(read), false, 2*time.Hour)
}

func TestACallerThatStopsReadingIsDroppedHoweverLongItsAnswer(t *testing.T) {
	read := func(io.Reader) { time.Sleep(30 * time.Minute) }
	overPipe(t, sendLongAnswer, get(read), true, 90*time.Second)
}

func TestAClinicCanSendTheLargestBody(t *testing.T) {
	body := func() io.Reader { return clinicLink(io.LimitReader(zeros{}, maxSiteBody)) }
	overPipe(t, takeBody, post(body), false, time.Hour)
}

func TestABodyThatTricklesIsCutOff(t *testing.T) {
	body := func() io.Reader { return &slowLink{Reader: zeros{}, bytesPerS: 10, stallEvery: 1 << 30} }
	overPipe(t, takeBody, post(body), true, 90*time.Second)
}

func TestAStreamOfOccasionalFramesStaysOpen(t *testing.T) {
	const frameBytes = 7000
	const frames = 100
	takeFrames := func(w http.ResponseWriter, r *http.Request) error {
		body := patiently(w, r)
		for range frames {
			if _, err := io.CopyN(io.Discard, body, frameBytes); err != nil {
				return err
			}
			body.restart()
		}
		return http.NewResponseController(w).Flush()
	}
	body := func() io.Reader {
		all := io.LimitReader(zeros{}, frames*frameBytes)
		return &slowLink{Reader: all, bytesPerS: frameBytes, stallEvery: frameBytes, stall: 50 * time.Second}
	}
	overPipe(t, takeFrames, post(body), false, 2*time.Hour)
}
