package guard

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestBytesAreInFlightUntilTheOtherEndHasThem(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	reader, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	writer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()

	_ = writer.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
	written, _ := writer.Write(make([]byte, 64<<20)) // which is more than the buffers hold
	if !inFlight(writer) {
		t.Error("nothing is in flight to a reader whose buffer is full")
	}
	if _, err := io.CopyN(io.Discard, reader, int64(written)); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(10 * time.Second); inFlight(writer); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("what has been read is still in flight")
		}
	}
}
