package replicate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// The services. Integers are little-endian; a format's number is in its service's name. Data is a payload's stored form.
//
// On pushService the caller streams pushes, and is answered in any order:
//
//	push:   size u32, of its items | stamp u64 | for each item: size u32 | group u32 | digest [32] | data
//	answer: number u64, of the push, from 1 | replica u64 | outcome u8
//
// A push with no items and an answer numbered 0 are heartbeats, which are neither numbered nor answered.
// In place of the replica, such an answer has the node's Report. Release 0.3 sends 0, and answers late instead.
//
// On fetchService the caller asks, and reads the whole reply before it asks again:
//
//	request: count u32 | digests
//	reply:   for each digest: size u32 | data, or only absent or unreadable in place of the size
//
// On orderService the caller asks in what order the node has some payloads on its disk, and the connection then ends.
// Release 0.3 lacks it.
//
//	request: count u32 | digests
//	reply:   count u32 | for each of them that the node has: its index u32
//
// On pinService the caller sends requests, and gets no reply. One with no digests is a heartbeat.
//
//	request: count u32 | firmness u8 | digests
//
// On inquiryService the caller puts the two questions of one round, and the connection then ends:
//
//	first:  count u32 | digests
//	second: askAgain u8
//	reply:  0 u8 | for each digest: lacksIt u8, cannotReadIt u8, or 0
const (
	pushService    = "payloads/push/4"
	fetchService   = "payloads/fetch/3"
	orderService   = "payloads/order/1"
	pinService     = "payloads/pin/2"
	inquiryService = "payloads/inquiry/2"

	askAgain = 2
	lacksIt  = 1
	// cannotReadIt is no lack: the member has a copy, which may be intact.
	cannotReadIt = 2

	pushHeaderBytes = 4 + 8
	itemHeaderBytes = 4 + 4 + 32
	answerBytes     = 8 + 8 + 1
	maxPushBytes    = 128 << 20
	maxFetchDigests = 1024
	// absent says that the node lacks a payload. unreadable says that it has a copy which it cannot read just now.
	absent     = 1<<32 - 1
	unreadable = 1<<32 - 2

	heartbeat      = health.Heartbeat
	silenceTimeout = health.SilentAfter
)

var (
	le = binary.LittleEndian

	errProtocol = errors.New("the peer broke the protocol")
)

// outcome is what became of a push at one node.
type outcome uint8

const (
	synced       outcome = iota
	unhealthy            // synced, by a node that may not be counted
	diskFull             // refused
	lost                 // unknown, or never sent
	wrongContent         // refused, because an item does not match its digest
	heldBack             // not sent, since its link is full; no peer answers so
)

// push is an encoded push, shared by the links that send it.
type push struct {
	data    []byte
	born    time.Time
	users   atomic.Int32
	settled atomic.Bool // its Save has no more use for it
}

// pushes has a pool for each power of two of capacity.
var pushes [32]sync.Pool

func newPush(items []payload.Item, stamp uint64) (*push, error) {
	size := 0
	for i := range items {
		size += itemHeaderBytes + len(items[i].Data)
		if len(items[i].Data) > payload.MaxItemBytes || size > maxPushBytes {
			return nil, fmt.Errorf("saving payloads: the limits are %d bytes each and %d in all", payload.MaxItemBytes, maxPushBytes)
		}
	}
	class := bits.Len(uint(pushHeaderBytes + size - 1))
	p, _ := pushes[class].Get().(*push)
	if p == nil {
		p = &push{data: make([]byte, 0, 1<<class)}
	}
	b := le.AppendUint64(le.AppendUint32(p.data[:0], uint32(size)), stamp)
	for i := range items {
		item := &items[i]
		b = le.AppendUint32(le.AppendUint32(b, uint32(len(item.Data))), item.Group)
		b = append(append(b, item.Digest[:]...), item.Data...)
	}
	p.data, p.born = b, time.Now()
	p.settled.Store(false)
	p.users.Store(1)
	return p, nil
}

func (p *push) release() {
	if p.users.Add(-1) == 0 {
		pushes[bits.Len(uint(cap(p.data)-1))].Put(p)
	}
}

// pushReader decodes a stream of pushes.
type pushReader struct {
	r      io.Reader
	header [pushHeaderBytes]byte
	body   []byte
	items  []payload.Item
}

// next returns items that are valid until the next call.
func (pr *pushReader) next() (items []payload.Item, stamp uint64, err error) {
	if _, err := io.ReadFull(pr.r, pr.header[:]); err != nil {
		return nil, 0, err
	}
	size := le.Uint32(pr.header[:])
	if size > maxPushBytes {
		return nil, 0, errProtocol
	}
	if size == 0 {
		pr.body, pr.items = nil, nil // the sender is idle
	}
	pr.body = slices.Grow(pr.body[:0], int(size))[:size]
	if _, err := io.ReadFull(pr.r, pr.body); err != nil {
		return nil, 0, err
	}
	pr.items = pr.items[:0]
	for b := pr.body; len(b) > 0; {
		if len(b) < itemHeaderBytes || int64(le.Uint32(b)) > int64(min(len(b)-itemHeaderBytes, payload.MaxItemBytes)) {
			return nil, 0, errProtocol
		}
		end := itemHeaderBytes + int(le.Uint32(b))
		pr.items = append(pr.items, payload.Item{
			Group: le.Uint32(b[4:]), Digest: wire.Digest(b[8:itemHeaderBytes]), Data: b[itemHeaderBytes:end],
		})
		b = b[end:]
	}
	return pr.items, le.Uint64(pr.header[4:]), nil
}

// idleTimeoutConn fails a read or write that makes no progress for about idleTimeout, however long the whole takes.
type idleTimeoutConn struct {
	net.Conn
	idleTimeout       time.Duration
	readSet, writeSet time.Time
}

func (c *idleTimeoutConn) Read(b []byte) (int, error) {
	if time.Since(c.readSet) > c.idleTimeout/8 {
		c.readSet = time.Now()
		_ = c.SetReadDeadline(c.readSet.Add(c.idleTimeout)) // if it is closed, the read says so
	}
	return c.Conn.Read(b)
}

func (c *idleTimeoutConn) Write(b []byte) (int, error) {
	if time.Since(c.writeSet) > c.idleTimeout/8 {
		c.writeSet = time.Now()
		_ = c.SetWriteDeadline(c.writeSet.Add(c.idleTimeout))
	}
	return c.Conn.Write(b)
}
