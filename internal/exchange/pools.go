package exchange

import (
	"github.com/lanternway/logitx/internal/base/seal"
	"github.com/lanternway/logitx/internal/wire"
)

// pools is what decides a site's pool and group. It follows from the sites in the order of their enrolment,
// so it is not saved.
type pools struct {
	hospitals int
	// regions numbers the regions from 0, in the order in which each had its first clinic enrolled.
	// A clinic with no region is a region of its own. Otherwise an exchange of such clinics would be one voice, with no vote.
	regions    index[string, int]
	nextRegion int
	seal       seal.Sum // of the two counts
}

func (p *pools) checksum() seal.Sum {
	return seal.Sum(0).With(uint64(p.hospitals), uint64(p.nextRegion))
}

// place gives a site that has just been added its group or the pool of its region, for good.
func (p *pools) place(s *State, site *Site) {
	s.expect(p.seal, p.checksum())
	defer func() { p.seal = p.checksum() }()
	if site.Kind == wire.Hospital {
		site.group = uint8(p.hospitals % wire.HospitalGroups)
		p.hospitals++
		return
	}
	region, known := p.regions.find(s, site.Region)
	if !known || site.Region == "" {
		region = p.nextRegion
		p.nextRegion++
		p.regions.set(site.Region, region)
	}
	site.pool = uint8(1 + region%wire.MaxPools)
}
