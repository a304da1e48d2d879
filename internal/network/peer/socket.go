package peer

import (
	"net"
	"sync"
)

const (
	recordBytes = 16 << 10 // the most that TLS puts in a record
	burstBytes  = 256 << 10
)

// bursts have room for the records' own bytes too.
var bursts = sync.Pool{New: func() any { return new(make([]byte, 0, burstBytes+burstBytes/32)) }}

// socket lies under TLS, which by itself makes a system call for each record that it writes.
type socket struct {
	net.Conn

	mu    sync.Mutex
	burst *[]byte // collects the records of a large write, while there is one
}

// NetConn returns the connection underneath, as a tls.Conn does.
func (s *socket) NetConn() net.Conn { return s.Conn }

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.burst == nil {
		return s.Conn.Write(b)
	}
	*s.burst = append(*s.burst, b...)
	return len(b), nil
}

// together sends at once all that write writes to the socket.
func (s *socket) together(write func() error) error {
	burst := bursts.Get().(*[]byte)
	defer bursts.Put(burst)
	s.mu.Lock()
	*burst, s.burst = (*burst)[:0], burst
	s.mu.Unlock()
	err := write()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.burst = nil
	if err == nil {
		_, err = s.Conn.Write(*burst)
	}
	return err
}
