package copies

import (
	"sync"
	"time"
)

// busyDiskAfter is longer than a disk with capacity to spare takes to sync a batch of the repair.
const busyDiskAfter = 150 * time.Millisecond

// repairPace decides how many batches of the repair are under way at once.
//
// The store writes in order of arrival, so the repair gets the share of a saturated disk that it has of the queue.
// Receipts may be waiting for the disk of a node that is in sync, so there the repair gives way, down to one batch.
// No receipt waits for a node that is catching up, and it repairs at full speed.
type repairPace struct {
	mu      sync.Mutex
	changed *sync.Cond
	running int
	allowed int // from 1 to repairWorkers
}

func newRepairPace() *repairPace {
	p := &repairPace{allowed: repairWorkers}
	p.changed = sync.NewCond(&p.mu)
	return p
}

// begin waits until another batch may start. It waits only for running batches, which all end at Close.
func (p *repairPace) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.running >= p.allowed {
		p.changed.Wait()
	}
	p.running++
}

func (p *repairPace) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running--
	p.changed.Signal()
}

// note takes how long a running batch waited for its sync, and whether this node's copies count towards receipts.
func (p *repairPace) note(waited time.Duration, counted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if counted && waited > busyDiskAfter {
		p.allowed = max(p.allowed/2, 1)
	} else {
		p.allowed = min(p.allowed+1, repairWorkers)
	}
}
