package cluster

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// holdPort takes a free loopback port, and keeps it from everyone but a listener that asks for it by number.
//
// The holding socket is bound but does not listen. So the kernel gives the port to no other socket, a node can bind
// it all the same (both set SO_REUSEADDR), and while the node is down its callers are refused as usual.
func holdPort() (addr string, hold io.Closer, err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", nil, fmt.Errorf("taking a free port: %w", err)
	}
	hold = os.NewFile(uintptr(fd), "held port")
	var bound unix.Sockaddr
	if err = unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err == nil {
		err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
	}
	if err == nil {
		bound, err = unix.Getsockname(fd)
	}
	if err != nil {
		hold.Close()
		return "", nil, fmt.Errorf("taking a free port: %w", err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port), hold, nil
}
