package exchange

import (
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// hospitalsForOnePool is how many hospitals an exchange needs before all of its clinics share one voice. Beside fewer,
	// one pool would make too few voices for a vote, so each region has its own.
	hospitalsForOnePool = 2
	allClinicsPool      = 1
)

// pools is what decides a receipt's pool and group. It follows from the sites in the order of their enrolment,
// so it is not saved.
type pools struct {
	hospitals, activeHospitals int
	// regions numbers the regions from 0, in the order in which each had its first clinic enrolled.
	// A clinic with no region is a region of its own. Otherwise an exchange of such clinics would be one voice, with no vote.
	regions    map[string]int
	nextRegion int
}

// place gives a site that has just been added its group or the pool of its region, for good.
func (p *pools) place(site *Site) {
	if site.Kind == wire.Hospital {
		site.group = uint8(p.hospitals % wire.HospitalGroups)
		p.hospitals++
		if site.Active() {
			p.activeHospitals++
		}
		return
	}
	region, known := p.regions[site.Region]
	if !known || site.Region == "" {
		region = p.nextRegion
		p.nextRegion++
		p.regions[site.Region] = region
	}
	site.regionPool = uint8(1 + region%wire.MaxPools)
}

// recount is for when a site may have stopped being active, or begun again.
func (p *pools) recount(sites []*Site) {
	p.activeHospitals = 0
	for _, site := range sites {
		if site.Kind == wire.Hospital && site.Active() {
			p.activeHospitals++
		}
	}
}

// of gives the pool that a site's upload would have now.
func (p *pools) of(site *Site) uint8 {
	if site.regionPool == wire.HospitalPool || p.activeHospitals < hospitalsForOnePool {
		return site.regionPool
	}
	return allClinicsPool
}
