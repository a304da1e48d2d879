package copies

import "sync"

// repairPace decides how many batches of the repair are under way at once.
//
// The store writes in order of arrival, so the repair gets the share of a saturated disk that it has of the queue.
// Receipts may be waiting for the disk or the link of a node that is in sync, so there the repair gives way, down to one batch.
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

// note takes whether this node's disk or link was busy as a batch ended, and whether its copies count towards receipts.
func (p *repairPace) note(busy, counted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if counted && busy {
		p.allowed = max(p.allowed/2, 1)
	} else {
		p.allowed = min(p.allowed+1, repairWorkers)
	}
}
