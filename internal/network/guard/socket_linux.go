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

// unacknowledgedBytes includes those that have not been sent yet. It is 0 for a socket that is closed.
func unacknowledgedBytes(c net.Conn) int { return queuedBytes(c, unix.SIOCOUTQ) }

func hasUnread(c net.Conn) bool { return queuedBytes(c, unix.SIOCINQ) > 0 }

func queuedBytes(c net.Conn, queue uint) (bytes int) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), queue) })
	}
	return bytes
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
