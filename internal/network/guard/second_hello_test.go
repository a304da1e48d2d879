package guard

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// helloForP521 is a TLS 1.3 hello that offers only P-521. Without a key, the server must ask for a second hello.
func helloForP521(key []byte) []byte {
	sized := func(parts ...[]byte) []byte {
		joined := slices.Concat(parts...)
		return append(binary.BigEndian.AppendUint16(nil, uint16(len(joined))), joined...)
	}
	p521 := []byte{0, 25}
	var share []byte
	if key != nil {
		share = slices.Concat(p521, sized(key))
	}
	body := sized([]byte{3, 3}, make([]byte, 32), []byte{0}, sized([]byte{0x13, 1}), []byte{1, 0}, sized(
		[]byte{0, 43}, sized([]byte{2, 3, 4}), // versions
		[]byte{0, 10}, sized(sized(p521)), // groups
		[]byte{0, 13}, sized(sized([]byte{4, 3, 8, 4})), // signatures
		[]byte{0, 51}, sized(sized(share)),
	))
	return append([]byte{22, 3, 3}, sized([]byte{1, 0}, body)...)
}

// workCounter stands in for a costly step of a handshake, and counts how many are at that step together.
type workCounter struct{ working, most atomic.Int64 }

func (w *workCounter) work() {
	if now := w.working.Add(1); now > w.most.Load() {
		w.most.Store(now)
	}
	time.Sleep(50 * time.Millisecond)
	w.working.Add(-1)
}

// serveOneAtATime works out handshakes under a limit of one, and returns its address.
func serveOneAtATime(t *testing.T, config *tls.Config) string {
	return serve(t, PaceHandshakes(config, 1))
}

func serve(t *testing.T, paced *tls.Config) string {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { inner.Close() })
	l := tls.NewListener(Limit(inner, Limits{Connections: 1 << 16, Bytes: 1 << 30}), paced)
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				_ = c.(*tls.Conn).Handshake()
			}()
		}
	}()
	return inner.Addr().String()
}

// In TLS 1.2 the caller's key comes after the server's first reply. The check of the connection lies between the two.
func TestTheSecondHalfOfAnOlderHandshakeTakesATurn(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	var counter workCounter
	address := serveOneAtATime(t, &tls.Config{Certificates: certified.TLS.Certificates, VerifyConnection: func(tls.ConnectionState) error {
		counter.work()
		return nil
	}})
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			if c, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}); err != nil {
				t.Error(err)
			} else {
				c.Close()
			}
		})
	}
	callers.Wait()
	if most := counter.most.Load(); most != 1 {
		t.Errorf("%d handshakes were worked out at once; the limit is 1", most)
	}
}

func TestHandshakesTakeTurnsEvenIfTheCallerMustSayHelloAgain(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	// The certificate is chosen between the key exchange and the signature, which are the whole cost of a handshake.
	var counter workCounter
	address := serveOneAtATime(t, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		counter.work()
		return &certified.TLS.Certificates[0], nil
	}})

	key, _ := ecdh.P521().GenerateKey(rand.Reader)
	withKey := helloForP521(key.PublicKey().Bytes())
	for name, hellos := range map[string][]byte{"one hello": withKey, "two hellos": append(helloForP521(nil), withKey...)} {
		counter.most.Store(0)
		var callers sync.WaitGroup
		for range 20 {
			callers.Go(func() {
				c, err := net.Dial("tcp", address)
				if err != nil {
					t.Error(err)
					return
				}
				defer c.Close()
				_, _ = c.Write(hellos)
				_, _ = io.ReadFull(c, make([]byte, 500)) // more than a request for a second hello
			})
		}
		callers.Wait()
		if most := counter.most.Load(); most > 1 {
			t.Errorf("with %s, %d handshakes were worked out at once; the limit is 1", name, most)
		}
	}
}
