package link

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// dialTimeout ends the dial of a client that may long since have given up.
const dialTimeout = 2 * time.Minute

// Forward carries every connection that listener accepts over the link to addr, until the listener is closed.
func (l *Link) Forward(listener net.Listener, addr string) {
	accept(listener, func(client net.Conn) {
		server, err := l.dialFor(addr)
		if err != nil {
			reset(client)
			return
		}
		relay(client, client, server)
	})
}

// Proxy serves listener as an HTTPS proxy at the near end of the link, until the listener is closed.
func (l *Link) Proxy(listener net.Listener) {
	accept(listener, func(client net.Conn) {
		defer client.Close()
		buffered := bufio.NewReader(client)
		request, err := http.ReadRequest(buffered)
		if err != nil || request.Method != http.MethodConnect {
			io.WriteString(client, "HTTP/1.1 405 Method Not Allowed\r\nAllow: CONNECT\r\nContent-Length: 0\r\n\r\n")
			return
		}
		server, err := l.dialFor(request.Host)
		if err != nil {
			io.WriteString(client, "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")
			return
		}
		io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		relay(client, buffered, server)
	})
}

func (l *Link) dialFor(addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	return l.Dial(ctx, "tcp", addr)
}

// relay copies both ways until both have ended, and passes on a failure as a reset.
func relay(client net.Conn, fromClient io.Reader, server net.Conn) {
	defer client.Close()
	defer server.Close()
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		if pump(server, fromClient) == io.EOF {
			closeWrite(server)
		} else {
			server.Close()
			reset(client)
		}
	}()
	if pump(client, server) == io.EOF {
		closeWrite(client)
	} else {
		reset(client)
		server.Close()
	}
	<-sent
}
