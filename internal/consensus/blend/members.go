package blend

import (
	"bytes"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
)

// A member is a site's upload. Its record is nil if the site has none.
type member struct {
	record record
	memberHead
}

type memberHead struct {
	site           uint32
	seat           seat
	hasUpload      bool
	storedChecksum checksum.Sum
}

// seats has the member's own seat, and allClinics too if it is a clinic.
func (m *memberHead) seats() seatSet {
	if m.seat.isHospital() {
		return 1 << m.seat
	}
	return 1<<m.seat | 1<<allClinics
}

// members has one member for each site that has ever had an upload, and each keeps its index.
// None of its memory has pointers, so it is quick to copy and costs the garbage collector nothing.
type members struct {
	heads   []memberHead
	records records
	// bySite is a hash table with linear probing. An entry has a site in its upper half, and its index plus 1 in the lower.
	bySite []uint64
}

func (ms *members) len() int { return len(ms.heads) }

// at gives a record that lasts until the next change.
func (ms *members) at(index int) member {
	m := member{memberHead: ms.heads[index]}
	if m.hasUpload {
		m.record = ms.records.at(index)
	}
	return m
}

// find gives a site's index. Only a flipped bit can put that out of range.
func (ms *members) find(site uint32) (index int, known bool) {
	if len(ms.bySite) == 0 {
		return 0, false
	}
	entry := *ms.entryOf(site)
	return int(uint32(entry)) - 1, entry != 0
}

// indexOf is for a site that checkSites has passed, or that has just been added.
func (ms *members) indexOf(site uint32) int {
	index, _ := ms.find(site)
	return index
}

// entryOf gives the site's entry, or the empty one where it belongs.
func (ms *members) entryOf(site uint32) *uint64 {
	const goldenRatio = 0x9e3779b1
	for at := uint64(site*goldenRatio) * uint64(len(ms.bySite)) >> 32; ; at++ {
		entry := &ms.bySite[at&uint64(len(ms.bySite)-1)]
		if *entry == 0 || uint32(*entry>>32) == site {
			return entry
		}
	}
}

// grow makes room for so many more sites.
func (ms *members) grow(sites int) {
	ms.heads = slices.Grow(ms.heads, sites)
	ms.records.data = slices.Grow(ms.records.data, sites*ms.records.each)
	const fewestEntries = 16
	entries := max(len(ms.bySite), fewestEntries)
	for 4*(ms.len()+sites) > 3*entries {
		entries *= 2
	}
	if entries == len(ms.bySite) {
		return
	}
	old := ms.bySite
	ms.bySite = make([]uint64, entries)
	for _, entry := range old {
		if entry != 0 {
			*ms.entryOf(uint32(entry >> 32)) = entry
		}
	}
}

// put gives a site an upload, which then needs a seat. It returns the site's index.
func (ms *members) put(u *Upload) int {
	index, known := ms.find(u.Site)
	if !known {
		index = ms.len()
		ms.grow(1)
		ms.heads = append(ms.heads, memberHead{site: u.Site})
		ms.records.data = ms.records.data[:ms.len()*ms.records.each]
		*ms.entryOf(u.Site) = uint64(u.Site)<<32 | uint64(index+1)
	}
	ms.records.at(index).fill(u)
	ms.heads[index].hasUpload = true
	return index
}

func (ms *members) setSeat(index int, s seat) {
	ms.heads[index].seat = s
	ms.updateChecksum(index)
}

func (ms *members) removeUpload(index int) {
	clear(ms.records.at(index))
	ms.heads[index].hasUpload = false
	ms.updateChecksum(index)
}

func (ms *members) updateChecksum(index int) {
	m := ms.at(index)
	ms.heads[index].storedChecksum = m.checksum()
}

func (ms *members) bytes() int {
	const headBytes, entryBytes = 12, 8
	return headBytes*cap(ms.heads) + cap(ms.records.data) + entryBytes*cap(ms.bySite)
}

func (ms *members) copyFrom(other *members) {
	ms.heads = append(ms.heads[:0], other.heads...)
	ms.records = records{append(ms.records.data[:0], other.records.data...), other.records.each}
	ms.bySite = append(ms.bySite[:0], other.bySite...)
}

func (ms *members) equals(other *members) bool {
	return slices.Equal(ms.heads, other.heads) && bytes.Equal(ms.records.data, other.records.data) && slices.Equal(ms.bySite, other.bySite)
}
