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

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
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

	t.Run("the node waits for the sender to go, and then lets it finish", func(t *testing.T) {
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
	t.Run("a sender that listens gets the whole refusal before its body is read", func(t *testing.T) {
		c := shakeHands(t, admin, dialFar(host, &sent))
		sent.Store(0)
		go fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
		resp := need(http.ReadResponse(bufio.NewReader(c), nil))
		defer resp.Body.Close()
		text := need(io.ReadAll(resp.Body))
		const socketBuffers = 512 << 10
		if !strings.Contains(string(text), string(wire.BadToken)) || sent.Load() > socketBuffers {
			t.Errorf("got %s after sending %d bytes", text, sent.Load())
		}
	})
	t.Run("what follows a broken chunk is not a request", func(t *testing.T) {
		site := newUploadRig(t, admin, "x").site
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
	r := newUploadRig(t, c.Admin(), "x")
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
	req := need(http.NewRequestWithContext(ctx, "POST", r.site.Addresses[0]+client.ExchangePath("x")+"/uploads", frames))
	req.Header.Set("Authorization", "Bearer "+r.site.Token)
	resp := need(r.http.Do(req))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Fatal(resp.Status)
	}
	need(c.Begin(ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.Several(2, 3)}))
	answers := json.NewDecoder(resp.Body)
	var last wire.Answer
	var err error
	for err == nil {
		var a wire.Answer
		if err = answers.Decode(&a); err == nil {
			last = a
		}
	}
	if err != io.EOF || last.Refusal == nil || last.Refusal.Reason != wire.NoQuorum {
		t.Errorf("it ended with %v, after %+v", err, last)
	}
}

// A response's headers have long said that the connection may be kept by the time that a cut ends it.
func TestACutOffNodeAnswersTheNextRequestOnAKeptConnection(t *testing.T) {
	t.Run("the end of the body has arrived", func(t *testing.T) { reuseAfterACut(t, false) })
	t.Run("the end of the body is on a slow link", func(t *testing.T) { reuseAfterACut(t, true) })
}

func reuseAfterACut(t *testing.T, endIsLate bool) {
	c := cluster.StartTest(t, cluster.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	site := newUploadRig(t, c.Admin(), "x").site
	need(0, c.WaitHealthy(ctx))
	conn := shakeHands(t, site, need(net.Dial("tcp", strings.TrimPrefix(site.Addresses[0], "https://"))))
	chunk := func(revision uint64) string {
		f := frame(0, revision, rigShape, 0, wire.Plain)
		return fmt.Sprintf("%x\r\n%s\r\n", len(f), f)
	}
	need(fmt.Fprintf(conn, "POST /v1/exchanges/x/uploads HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n%s", site.Token, chunk(1)))
	replies := bufio.NewReader(conn)
	resp := need(http.ReadResponse(replies, nil))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		t.Fatal(resp.Status)
	}
	need(c.Begin(ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.Several(2, 3)}))
	admin := need(client.New(c.Admin(), client.Options{}))
	defer admin.Close()
	for admin.CallAt(ctx, 0, http.MethodGet, "/readyz", nil, nil) == nil {
		time.Sleep(20 * time.Millisecond)
	}

	early, late := chunk(2)+chunk(3)+"0\r\n\r\n", ""
	if endIsLate {
		early, late = chunk(2), chunk(3)+"0\r\n\r\n"
	}
	need(io.WriteString(conn, early))
	if answers := need(io.ReadAll(resp.Body)); !strings.Contains(string(answers), string(wire.NoQuorum)) {
		t.Fatalf("the answers are %s", answers)
	}
	_, _ = io.WriteString(conn, late+"GET /readyz HTTP/1.1\r\nHost: x\r\n\r\n")
	next, err := http.ReadResponse(replies, nil)
	if err != nil {
		t.Fatal("the next request had no answer:", err)
	}
	defer next.Body.Close()
	if next.StatusCode != http.StatusServiceUnavailable {
		t.Error("the next request was answered", next.Status)
	}
	if reason := need(io.ReadAll(next.Body)); !strings.Contains(string(reason), string(wire.NoQuorum)) {
		t.Errorf("the next request was refused with %s", reason)
	}
}

// A node that is short of processor time could not refuse within 5 s if each refusal cost it a handshake.
func TestACutOffNodeKeepsTheConnectionOfASmallRequestThatItRefuses(t *testing.T) {
	c := cluster.StartTest(t, cluster.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	site := newUploadRig(t, c.Admin(), "x").site
	need(0, c.WaitHealthy(ctx))
	admin := need(client.New(c.Admin(), client.Options{}))
	defer admin.Close()
	siteClient := need(client.New(site, client.Options{}))
	defer siteClient.Close()
	need(0, siteClient.CallAt(ctx, 0, http.MethodGet, "/v1/exchanges/x/generation", nil, nil)) // so the node knows the token
	need(c.Begin(ctx, cluster.Fault{Do: cluster.Kill, Target: cluster.Several(2, 3)}))
	for admin.CallAt(ctx, 0, http.MethodGet, "/readyz", nil, nil) == nil {
		time.Sleep(20 * time.Millisecond)
	}

	// keeps makes the request on a new connection. If the node says that it keeps that, it must take the request again.
	keeps := func(token, route string, length int, body []byte) bool {
		conn := shakeHands(t, site, need(net.Dial("tcp", strings.TrimPrefix(site.Addresses[0], "https://"))))
		replies := bufio.NewReader(conn)
		for range 2 {
			need(fmt.Fprintf(conn, "POST /v1/exchanges/x/%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", route, token, length, body))
			resp := need(http.ReadResponse(replies, nil))
			reason := need(io.ReadAll(resp.Body))
			if resp.Body.Close(); !strings.Contains(string(reason), string(wire.NoQuorum)) {
				t.Fatalf("%s was answered with %s", route, reason)
			}
			if resp.Close {
				return false
			}
		}
		return true
	}
	upload := frame(0, 1, rigShape, 0, wire.Plain)
	lookup := need(json.Marshal(wire.Lookups{Uploads: []wire.Lookup{{Revision: 1}}}))
	for route, body := range map[string][]byte{"uploads": upload, "lookups": lookup} {
		// A node that is held up at the wrong moment may close one.
		for tries := 1; !keeps(site.Token, route, len(body), body); tries++ {
			if tries == 20 {
				t.Fatalf("every refusal of %s closed its connection", route)
			}
		}
	}
	if keeps(site.Token, "uploads", len(upload)+1, upload) {
		t.Error("a connection was kept in the middle of a body")
	}
	if keeps("unknown", "uploads", len(upload), upload) {
		t.Error("a stranger's connection was kept")
	}
}

func TestAClientThatPrefersHTTP2IsServedHTTP1(t *testing.T) {
	admin := cluster.StartTest(t, cluster.Options{Nodes: 1}).Admin()
	c := httpClient(admin)
	defer c.CloseIdleConnections()
	c.Transport.(*http.Transport).ForceAttemptHTTP2 = true
	resp := need(c.Get(admin.Addresses[0] + "/healthz"))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || resp.Proto != "HTTP/1.1" {
		t.Errorf("got %s %s", resp.Proto, resp.Status)
	}
}
