package poller

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel ends a read at the mark of an urgent byte, so a short read does not show that the socket is empty.
// A socket of package net gives all the ordinary bytes.
func TestBytesBehindAnUrgentMarkAreRead(t *testing.T) {
	polled, caller := connect(t)
	raw, err := caller.SyscallConn()
	require(t, err)
	var urgentErr error
	_, beforeErr := caller.Write([]byte("before"))
	controlErr := raw.Control(func(fd uintptr) { urgentErr = unix.Send(int(fd), []byte("!"), unix.MSG_OOB) })
	_, afterErr := caller.Write([]byte("after"))
	require(t, errors.Join(beforeErr, controlErr, urgentErr, afterErr))
	time.Sleep(20 * restFor) // for all of it to arrive and be announced

	require(t, polled.SetReadDeadline(time.Now().Add(2*time.Second)))
	const want = "beforeafter"
	b := make([]byte, 100)
	if n, err := io.ReadAtLeast(polled, b, len(want)); string(b[:n]) != want {
		t.Errorf("got %q (%v), want %q", b[:n], err, want)
	}
}

// A rest pays only if it gathers several callers. One that waits for each answer has nobody to share it with.
func TestTheOnlyCallerOfANodeIsNotKeptWaiting(t *testing.T) {
	polled, caller := connect(t)
	go func() { _, _ = io.CopyBuffer(polled, polled, make([]byte, 100)) }() // a failure shows in the echo
	trips := make([]time.Duration, 2000)
	b := []byte{1}
	for i := range trips {
		began := time.Now()
		_, writeErr := caller.Write(b)
		_, readErr := caller.Read(b)
		require(t, errors.Join(writeErr, readErr))
		trips[i] = time.Since(began)
	}
	slices.Sort(trips)
	rested, _ := slices.BinarySearch(trips, restFor*3/4)
	// A busy machine may delay a few by as much.
	if slow := len(trips) - rested; slow > len(trips)/100 {
		t.Errorf("%d of %d round trips took a whole rest, though the median is %v", slow, len(trips), trips[len(trips)/2])
	}
}

// While the poller rests, a socket is drained once in each rest. The kernel sizes the window for a reader that is that
// slow, so it may never grow. Whoever can open a few connections can bring this about, with no token.
func TestAFewTricklesDoNotSlowAnotherCallersStream(t *testing.T) {
	const trickles, streams, slowdown = 40, 3, 4
	for range trickles {
		polled, caller := connect(t)
		// Both end when the test closes their sockets.
		go func() { _, _ = io.Copy(io.Discard, polled) }()
		go func() {
			for err := error(nil); err == nil; time.Sleep(restFor / 4) {
				_, err = caller.Write([]byte{1})
			}
		}()
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require(t, err)
	defer plain.Close()
	var unpolled, polled time.Duration
	for range streams {
		unpolled += timeOfAStream(t, plain)
		polled += timeOfAStream(t, Listener(plain))
	}
	if polled > slowdown*unpolled {
		t.Errorf("the streams took %v, against %v on the sockets of package net", polled, unpolled)
	}
}

// timeOfAStream sends 16 MiB in records of the size that TLS uses, more slowly than they can be read.
func timeOfAStream(t *testing.T, l net.Listener) time.Duration {
	const records, recordBytes, workPerRecord = 1024, 16 << 10, 50 * time.Microsecond
	caller, err := net.Dial("tcp", l.Addr().String())
	require(t, err)
	accepted, err := l.Accept()
	require(t, err)
	defer accepted.Close()
	began := time.Now()
	go func() {
		defer caller.Close()
		record := make([]byte, recordBytes)
		for range records {
			for working := time.Now(); time.Since(working) < workPerRecord; {
			}
			_, _ = caller.Write(record) // what arrives shows any failure
		}
	}()
	received := 0
	for b := make([]byte, 2*recordBytes); err == nil; {
		var n int
		n, err = accepted.Read(b)
		received += n
	}
	if received != records*recordBytes {
		t.Fatalf("%d bytes, %v", received, err)
	}
	return time.Since(began)
}
