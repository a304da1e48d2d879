package link

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// listenLoopback opens a free port for Forward or Proxy.
//
// A client's kernel sizes its send buffer by the segments it sends. With loopback's 64 KiB segments it would take
// megabytes at once, minutes of a slow link, so the port asks for ordinary ones and keeps little itself.
func listenLoopback() (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(fd uintptr) {
			err = errors.Join(
				syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes),
				syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10),
			)
		})
		return errors.Join(controlErr, err)
	}}
	return config.Listen(context.Background(), "tcp", "127.0.0.1:0")
}

func accept(listener net.Listener, serve func(net.Conn)) {
	for {
		c, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			// Out of descriptors, most likely. Some will be closed.
			time.Sleep(100 * time.Millisecond)
		default:
			go serve(c)
		}
	}
}
