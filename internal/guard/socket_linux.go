package guard

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hungUp says whether either end has closed c, however much of it is still unread.
func hungUp(c net.Conn) (closed bool) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = err == nil && n > 0
		})
	}
	return closed || err != nil
}

// inFlight overlooks the last packet, since the other end may delay its acknowledgement by tens of milliseconds.
func inFlight(c net.Conn) bool {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	flying := false
	// This fails only if c is closed, and then nothing more is sent.
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		flying = err != nil || info.Unacked > 1 || info.Notsent_bytes > 0
	})
	return flying
}

// LimitUnsent makes each connection of a listener keep only so many bytes in the kernel that it has not yet sent.
// Otherwise every caller that does not read pins megabytes there, and a write's progress says little about the caller's.
// What is in flight is not limited, so a fast link with a long round trip stays full.
func LimitUnsent(listener *net.TCPListener, bytes int) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
	})
	return errors.Join(err, optionErr)
}

// cork makes the kernel hold back a packet that is not full, for at most 200 ms, or send it now.
func cork(conn net.Conn, corked bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return
	}
	value := 0
	if corked {
		value = 1
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// This fails only if the connection has gone, which its next write reports.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, value) })
	}
}
