// Package calls carries any number of calls to a peer at once, over one connection. So a peer that is late costs no handshakes.
//
// Each message is a frame. Integers are little-endian.
//
//	frame: length of the body u32 | number of the call u64 | body
//
// The caller sends a request, and an empty body if it stops waiting. The server sends the answers in any order.
// Its frames with the number 0 show that it is there, and the first of those that it offers the service.
package calls

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	headerBytes = 12
	pulseNumber = 0
	// maxBodyBytes has room for the longest list of receipts with the largest labels.
	maxBodyBytes = 1 << 28
	// silentAfter is how long a connection may bring nothing before the caller gives it up. TCP alone would take minutes.
	silentAfter = 1500 * time.Millisecond
	pulseEvery  = silentAfter / 4
	// writeTimeout ends a connection whose other end has stopped reading.
	writeTimeout = 30 * time.Second
)

// A sender lets many goroutines write whole frames to one connection.
type sender struct {
	conn net.Conn
	turn chan struct{}
}

func newSender(c net.Conn) *sender { return &sender{conn: c, turn: make(chan struct{}, 1)} }

// send fills in the header, for which frame begins with room. It sends nothing if ctx ends while other frames are being written,
// so a narrow link carries only what somebody still waits for. A write that fails closes the connection.
func (s *sender) send(ctx context.Context, number uint64, frame []byte) {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-headerBytes))
	binary.LittleEndian.PutUint64(frame[4:], number)
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return
	}
	defer func() { <-s.turn }()
	_ = s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	if _, err := s.conn.Write(frame); err != nil {
		_ = s.conn.Close()
	}
}

func emptyFrame() []byte { return make([]byte, headerBytes) }

func readFrame(r io.Reader) (number uint64, body []byte, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length > maxBodyBytes {
		return 0, nil, fmt.Errorf("a frame of %d bytes is too large", length)
	}
	body = make([]byte, length)
	_, err = io.ReadFull(r, body)
	return binary.LittleEndian.Uint64(header[4:]), body, err
}
