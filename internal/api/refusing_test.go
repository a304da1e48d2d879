package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/client"
	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/wire"
)

// farConn hears everything late, buffers little, and counts what it sends.
type farConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c farConn) Read(b []byte) (int, error) {
	defer time.Sleep(100 * time.Millisecond)
	return c.Conn.Read(b)
}

func (c farConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.sent.Add(int64(n))
	return n, err
}

func dialFar(address string, sent *atomic.Int64) net.Conn {
	c := need(net.Dial("tcp", address))
	need(0, c.(*net.TCPConn).SetWriteBuffer(64<<10))
	return farConn{c, sent}
}

func shakeHands(t *testing.T, with wire.Credentials, raw net.Conn) net.Conn {
	config := need(client.TLSConfig(with))
	config.ServerName, _, _ = net.SplitHostPort(raw.RemoteAddr().String())
	c := tls.Client(raw, config)
	t.Cleanup(func() { c.Close() })
	need(0, c.Handshake())
	return c
}

func TestARefusedBodyIsKeptOffTheLink(t *testing.T) {
	admin := cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin()
	const path = "/v1/exchanges/x/uploads" // with no token, so it is refused unread
	body, host := strings.Repeat(".", 7<<20), strings.TrimPrefix(admin.Addresses[0], "https://")
	var sent atomic.Int64

	t.Run("http1 waits for the sender to go, and then lets it finish", func(t *testing.T) {
		c := shakeHands(t, admin, dialFar(host, &sent))
		began := time.Now()
		need(fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body))
		if took := time.Since(began); took < 250*time.Millisecond {
			t.Errorf("the body was taken in %v", took)
		}
		resp := need(http.ReadResponse(bufio.NewReader(c), nil))
		defer resp.Body.Close()
		if text := need(io.ReadAll(resp.Body)); !strings.Contains(string(text), string(wire.BadToken)) {
			t.Errorf("got %s", text)
		}
	})
	t.Run("http2 takes one small window", func(t *testing.T) {
		c := httpClient(admin, true)
		defer c.CloseIdleConnections()
		c.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) { return dialFar(host, &sent), nil }
		need(c.Get(admin.Addresses[0] + "/healthz")).Body.Close() // now the client knows the node's settings
		sent.Store(0)
		resp := need(c.Post(admin.Addresses[0]+path, wire.MediaUploads, strings.NewReader(body)))
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusUnauthorized || resp.ProtoMajor != 2 || sent.Load() > 70<<10 {
			t.Errorf("got %s %s after sending %d bytes", resp.Proto, resp.Status, sent.Load())
		}
	})
	t.Run("http2 does not reset the stream right behind the refusal", func(t *testing.T) {
		c, began := httpClient(admin, true), time.Now()
		defer c.CloseIdleConnections()
		resp := need(c.Post(admin.Addresses[0]+path, wire.MediaUploads, strings.NewReader(body)))
		defer resp.Body.Close()
		if text := need(io.ReadAll(resp.Body)); time.Since(began) < 250*time.Millisecond {
			t.Errorf("it ended after %v, with %s", time.Since(began), text)
		}
	})
	t.Run("what follows a broken chunk is not a request", func(t *testing.T) {
		site := newUploadRig(t, admin, "x", false).site
		c := shakeHands(t, admin, need(net.Dial("tcp", host)))
		need(fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", path, site.Token))
		need(fmt.Fprint(c, "nonsense\r\nGET /healthz HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n"))
		if all, _ := io.ReadAll(c); strings.Count(string(all), "HTTP/1.1 ") != 1 {
			t.Errorf("got %s", all)
		}
	})
}

func TestACutOffNodeEndsTheRequestsThatItHasBegun(t *testing.T) {
	c := cluster.StartTest(t, cluster.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	responses := map[string]*json.Decoder{}
	for _, protocol := range []string{"http1", "http2"} {
		r := newUploadRig(t, c.Admin(), protocol, protocol == "http2")
		frames, sender := io.Pipe()
		defer frames.Close()
		go func() {
			for revision := uint64(1); ; revision++ {
				if _, err := sender.Write(frame(0, revision, rigShape, 0, wire.Plain)); err != nil {
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
		}()
		req := need(http.NewRequestWithContext(ctx, "POST", r.site.Addresses[0]+client.ExchangePath(protocol)+"/uploads", frames))
		req.Header.Set("Authorization", "Bearer "+r.site.Token)
		resp := need(r.http.Do(req))
		defer resp.Body.Close()
		if responses[protocol] = json.NewDecoder(resp.Body); resp.StatusCode != http.StatusOK {
			t.Fatal(resp.Status)
		}
	}
	need(c.Begin(ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.Several(2, 3)}))
	for protocol, answers := range responses {
		var last wire.Answer
		var err error
		for err == nil {
			var a wire.Answer
			if err = answers.Decode(&a); err == nil {
				last = a
			}
		}
		if err != io.EOF || last.Refusal == nil || last.Refusal.Reason != wire.NoQuorum {
			t.Errorf("%s ended with %v, after %+v", protocol, err, last)
		}
	}
}
