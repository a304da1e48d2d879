package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// Place is a site's pool and group. A hospital's pool is wire.HospitalPool, and a clinic's group is 0.
type Place struct{ Pool, Group uint8 }

// pools gives each site its place: a hospital the group that has the fewest hospitals, and a new region the pool that has
// the fewest regions, the lowest on a tie. Places follow from the order of enrolment until a site moves; see Exchange.move.
type pools struct {
	// A clinic with no region is a region of its own, and is not in the index. Otherwise an exchange of such clinics would be
	// one voice, with no vote.
	regions          index[string, region]
	regionsInPool    [wire.MaxPools]uint32 // from pool 1
	hospitalsInGroup [wire.HospitalGroups]uint32
	storedChecksum   checksum.Sum // of the two arrays
}

type region struct {
	pool    uint8
	clinics uint32
}

func newPools() pools {
	p := pools{regions: newIndex[string, region]()}
	p.storedChecksum = p.checksum()
	return p
}

func (p *pools) checksum() checksum.Sum {
	return checksum.Of(checksum.Of(0, p.regionsInPool[:]), p.hospitalsInGroup[:])
}

// place counts a site in its saved place, or else in the one that it is due.
func (p *pools) place(s *State, site *Site) {
	s.expect(p.storedChecksum, p.checksum())
	place := p.placeFor(s, site)
	site.pool, site.group = place.Pool, place.Group
	if site.Kind == wire.Hospital {
		p.hospitalsInGroup[site.group]++
	} else {
		r, known := p.regions.find(s, site.Region)
		if !known {
			p.regionsInPool[site.pool-1]++
		}
		if site.Region != "" {
			p.regions.set(site.Region, region{site.pool, r.clinics + 1})
		}
	}
	p.storedChecksum = p.checksum()
}

func (p *pools) placeFor(s *State, site *Site) Place {
	if site.Place != nil {
		return *site.Place
	}
	if site.Kind == wire.Hospital {
		return Place{Pool: wire.HospitalPool, Group: emptiest(p.hospitalsInGroup[:])}
	}
	if r, known := p.regions.find(s, site.Region); known {
		return Place{Pool: r.pool}
	}
	return Place{Pool: 1 + emptiest(p.regionsInPool[:])}
}

func emptiest(counts []uint32) uint8 { return uint8(slices.Index(counts, slices.Min(counts))) }

// vacate undoes place.
func (p *pools) vacate(s *State, site *Site) {
	s.expect(p.storedChecksum, p.checksum())
	r, _ := p.regions.find(s, site.Region)
	switch {
	case site.Kind == wire.Hospital:
		p.hospitalsInGroup[site.group]--
	case r.clinics > 1:
		p.regions.set(site.Region, region{r.pool, r.clinics - 1})
	default:
		p.regions.delete(site.Region)
		p.regionsInPool[site.pool-1]--
	}
	p.storedChecksum = p.checksum()
}
