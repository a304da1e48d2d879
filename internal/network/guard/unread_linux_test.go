package guard

import (
	"io"
	"net"
	"runtime"
	"testing"
)

func TestASilentFloodDoesNotDisplaceARequestThatIsStillUnread(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := Limit(inner, Limits{Connections: 8, Bytes: 1 << 30})
	defer port.Close()
	connect := func(sends string) net.Conn {
		caller, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { caller.Close() })
		if _, err := io.WriteString(caller, sends); err != nil {
			t.Fatal(err)
		}
		accepted, err := port.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { accepted.Close() })
		for sends != "" && !hasUnread(Of(accepted).Conn) {
			runtime.Gosched()
		}
		return accepted
	}
	const request = "GET /metrics"
	scrape := connect(request)
	for range 50 {
		connect("")
	}
	if _, err := io.ReadFull(scrape, make([]byte, len(request))); err != nil {
		t.Errorf("reading the request: %v", err)
	}
}
