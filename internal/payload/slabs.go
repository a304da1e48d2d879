package payload

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/lanternway/logitx/internal/base/memory"
)

// Resident records lie outside the heap, so that they leave no garbage, and their memory can really be given back.
// It is divided into slabs, and each slab into slots of one size. That wastes about 2% on payloads of 5 kB.

const (
	slabBytes      = 256 << 10
	slotUnitBytes  = 64
	unitsPerSlab   = slabBytes / slotUnitBytes
	slabsPerRegion = 256
	mostRegions    = 1024 // 64 GiB
	// A payload of over MostResidentBytes takes a standard disk longer to read than to seek, and is never resident.
	MostResidentBytes = 60 << 10
	usersBytes        = 4
)

// A slot is the place of a record, counted in units from 1. The record's mark is replaced by the count of the slot's users,
// and then by the record's length, so that one flipped bit cannot make it reach into its neighbour.
type slot uint32

func (s slot) slab() int { return int(s-1) / unitsPerSlab }

// slotBytesFor rounds up by a unit, or by at most a sixty-fourth.
func slotBytesFor(bytes int) int {
	step := max(1<<bits.Len(uint(bytes))/128, slotUnitBytes)
	return (bytes + step - 1) / step * step
}

type slab struct {
	// slotBytes is 0 while the slab has no memory.
	slotBytes, used int
	free            []slot
	// condemned is set if it takes no more records, so that it can be emptied.
	condemned bool
}

// slabs is safe for concurrent use. The zero value has no room.
type slabs struct {
	// An element of regions is set before any slot in it is given out, and never changes.
	regions *[mostRegions][]byte
	// usedBytes is the size of the slots that are taken, and mostBytes the limit on the slabs that have memory.
	usedBytes, mostBytes atomic.Int64

	mu  sync.Mutex
	all []slab
	// open has, by the size of their slots, the slabs that can take a record. unused have no memory.
	open   map[int][]int
	unused []int
	// ranOut says that a record has found no room since the last condemn.
	ranOut bool
}

// bytes is the memory that the slabs have now.
func (m *slabs) bytes() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytesLocked()
}

func (m *slabs) bytesLocked() int64 { return int64(len(m.all)-len(m.unused)) * slabBytes }

// from gives a slab's memory from a slot on.
func (m *slabs) from(s slot) []byte {
	slab := m.regions[s.slab()/slabsPerRegion][s.slab()%slabsPerRegion*slabBytes:][:slabBytes:slabBytes]
	return slab[int(s-1)%unitsPerSlab*slotUnitBytes:]
}

// record gives the record in a slot that the caller uses. It is unchecked, and has no mark.
func (m *slabs) record(s slot) []byte {
	b := m.from(s)
	r := parseDescription(b[markBytes+checksumBytes:], 0)
	return b[:max(min(r.bytes(), int(le.Uint32(b[usersBytes:])), len(b)), headerBytes)]
}

func (m *slabs) users(s slot) *atomic.Int32 { return (*atomic.Int32)(unsafe.Pointer(&m.from(s)[0])) }

// put copies a record, and makes the caller its one user. It returns 0 if there is no room.
func (m *slabs) put(record []byte) slot {
	if len(record) > headerBytes+MostResidentBytes {
		return 0
	}
	s := m.take(slotBytesFor(len(record)))
	if s != 0 {
		copy(m.from(s)[markBytes:], record[markBytes:])
		le.PutUint32(m.from(s)[usersBytes:], uint32(len(record)))
		m.users(s).Store(1)
	}
	return s
}

func (m *slabs) take(slotBytes int) slot {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.open[slotBytes]) == 0 && !m.openSlab(slotBytes) {
		m.ranOut = true
		return 0
	}
	open := m.open[slotBytes]
	b := &m.all[open[len(open)-1]]
	s := b.free[len(b.free)-1]
	b.free = b.free[:len(b.free)-1]
	b.used++
	if len(b.free) == 0 {
		m.open[slotBytes] = open[:len(open)-1]
	}
	m.usedBytes.Add(int64(slotBytes))
	return s
}

func (m *slabs) openSlab(slotBytes int) (ok bool) {
	if m.bytesLocked()+slabBytes > m.mostBytes.Load() || len(m.unused) == 0 && !m.addSlab() {
		return false
	}
	number := m.unused[len(m.unused)-1]
	m.unused = m.unused[:len(m.unused)-1]
	b := slab{slotBytes: slotBytes, free: make([]slot, slabBytes/slotBytes)}
	for i := range b.free {
		b.free[len(b.free)-1-i] = slot(1 + number*unitsPerSlab + i*slotBytes/slotUnitBytes)
	}
	m.all[number] = b
	m.open[slotBytes] = append(m.open[slotBytes], number)
	return true
}

func (m *slabs) addSlab() (ok bool) {
	if m.regions == nil {
		m.regions = new([mostRegions][]byte)
		m.open = map[int][]int{}
	}
	region := len(m.all) / slabsPerRegion
	if region == mostRegions {
		return false
	}
	if m.regions[region] == nil {
		reserved, err := memory.Reserve(slabsPerRegion * slabBytes)
		if err != nil {
			return false
		}
		m.regions[region] = reserved
	}
	m.unused = append(m.unused, len(m.all))
	m.all = append(m.all, slab{})
	return true
}

// release ends one use of a slot, which may be 0. The last user wipes it, so no erased payload stays behind.
func (m *slabs) release(s slot) {
	if s == 0 || m.users(s).Add(-1) != 0 {
		return
	}
	clear(m.record(s))
	m.mu.Lock()
	defer m.mu.Unlock()
	b := &m.all[s.slab()]
	b.free = append(b.free, s)
	b.used--
	m.usedBytes.Add(-int64(b.slotBytes))
	if len(b.free) == 1 && !b.condemned {
		m.open[b.slotBytes] = append(m.open[b.slotBytes], s.slab())
	}
}

// condemn picks the slabs whose records are to be moved or dropped: enough of the emptiest to come within the limit, and,
// if a record has found no room, those that are mostly empty. It returns nil if there are none.
func (m *slabs) condemn() (condemned []bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	most := m.mostBytes.Load()
	excess, ranOut := m.bytesLocked()-most, m.ranOut
	m.ranOut = false
	if excess <= 0 && !ranOut {
		return nil
	}
	if excess > 0 {
		excess += most / 64 // or each small change of the limit would need another pass over the table
	}
	var numbers []int
	for number := range m.all {
		if m.all[number].slotBytes != 0 {
			numbers = append(numbers, number)
		}
	}
	usedBytes := func(number int) int { return m.all[number].used * m.all[number].slotBytes }
	slices.SortFunc(numbers, func(a, b int) int { return cmp.Compare(usedBytes(a), usedBytes(b)) })
	for _, number := range numbers {
		if excess <= 0 && (!ranOut || 2*usedBytes(number) > slabBytes) {
			break
		}
		if condemned == nil {
			condemned = make([]bool, len(m.all))
		}
		condemned[number], m.all[number].condemned = true, true
		excess -= slabBytes
	}
	m.closeSlabs(func(b *slab) bool { return b.condemned })
	return condemned
}

func (m *slabs) closeSlabs(closes func(*slab) bool) {
	for slotBytes, open := range m.open {
		m.open[slotBytes] = slices.DeleteFunc(open, func(number int) bool { return closes(&m.all[number]) })
	}
}

// giveBack returns the memory of the empty slabs to the system. It is for the goroutine that calls condemn.
func (m *slabs) giveBack() {
	var empty []int
	m.mu.Lock()
	m.closeSlabs(func(b *slab) bool { return b.used == 0 })
	for number := range m.all {
		if b := &m.all[number]; b.slotBytes != 0 && b.used == 0 {
			*b = slab{}
			empty = append(empty, number)
		}
	}
	m.mu.Unlock()
	for _, number := range empty { // which can take long, so no commit waits for it
		memory.GiveBack(m.from(slot(1 + number*unitsPerSlab)))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unused = append(m.unused, empty...)
}
