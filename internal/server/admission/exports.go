package admission

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// Each export pins the payloads of a whole exchange, which takes memory and keeps them on the disk.
	maxExports = 3
	// A slow reader may take hours, so one place is kept for those that are not.
	maxSlowExports = maxExports - 1
	// A reader is slow once it has fallen slowAfter behind this pace. Only time spent waiting for it counts.
	promptBytesPerS = 1 << 20
	slowAfter       = 5 * time.Second
)

var errSlow = errors.New("the reader is slow, and the places for slow readers are taken")

// places has one more for an administrator, if others have taken them all.
type places struct {
	most int

	mu              sync.Mutex
	taken, byAdmins int
}

func (p *places) take(holder Holder) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	isAdmin := holder.Role == string(wire.RoleAdmin)
	if p.taken >= p.most && (!isAdmin || p.byAdmins > 0) {
		return false
	}
	p.taken++
	if isAdmin {
		p.byAdmins++
	}
	return true
}

func (p *places) leave(holder Holder) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken--
	if holder.Role == string(wire.RoleAdmin) {
		p.byAdmins--
	}
}

// Exports bounds the exports that a node serves at once.
type Exports struct {
	all, slow places
	// readers has the Holder of each reader that has an export. A reader gets only one, so that it cannot take every place.
	readers sync.Map
}

// NewExports starts with none.
func NewExports() *Exports {
	return &Exports{all: places{most: maxExports}, slow: places{most: maxSlowExports}}
}

// Export is one of them, and the way to its reader.
type Export struct {
	of     *Exports
	holder Holder
	to     io.Writer
	cut    func()
	// credit is how long the reader may keep a write waiting, beyond the time for its bytes.
	credit time.Duration
	slow   bool
}

// Open admits an export, or refuses it. cut must make a write to the reader fail, and is called only during one.
func (e *Exports) Open(holder Holder, reader io.Writer, cut func()) (*Export, *wire.Refusal) {
	if holder.Role == string(wire.RoleReader) || holder.Role == string(wire.RoleAuditor) {
		if _, hasOne := e.readers.LoadOrStore(holder, nil); hasOne {
			return nil, wire.Refuse(wire.Overloaded, "this node is serving an export to this %s already", holder.Role)
		}
	}
	if !e.all.take(holder) {
		e.readers.Delete(holder)
		return nil, wire.Refuse(wire.Overloaded, "this node is serving %d exports already", maxExports)
	}
	return &Export{of: e, holder: holder, to: reader, cut: cut, credit: slowAfter}, nil
}

// Write fails if the reader turns out to be one slow reader too many. Those that were slow before it go on.
func (x *Export) Write(b []byte) (int, error) {
	if x.slow {
		return x.to.Write(b)
	}
	allowed, began := x.credit+time.Duration(len(b))*time.Second/promptBytesPerS, time.Now()
	mayGoOn := make(chan bool, 1)
	late := time.AfterFunc(allowed, func() {
		ok := x.of.slow.take(x.holder)
		if !ok {
			x.cut()
		}
		mayGoOn <- ok
	})
	n, err := x.to.Write(b)
	if late.Stop() {
		// Capped, or what the sockets took at once would pay for a long stall.
		x.credit = min(allowed-time.Since(began), slowAfter)
	} else if x.slow = <-mayGoOn; !x.slow {
		return n, errSlow
	}
	return n, err
}

// Close gives the export's place back.
func (x *Export) Close() {
	if x.slow {
		x.of.slow.leave(x.holder)
	}
	x.of.all.leave(x.holder)
	x.of.readers.Delete(x.holder)
}
