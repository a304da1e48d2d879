package sitelist

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/logitx/internal/cli/sheet"
	"github.com/lanternway/logitx/internal/wire"
)

// Regions gives each region one spelling. The ledger compares bytes, so a second spelling would be a second voice.
// It could not compare as sheet.Fold does, since Unicode's tables differ between releases.
type Regions map[string]string

// RegionsOf knows the regions of these sites, each as the first of its sites spells it.
func RegionsOf(enrolled []wire.Site) Regions {
	regions := Regions{}
	for _, site := range enrolled {
		if key := sheet.Fold(site.Region); key != "" && regions[key] == "" {
			regions[key] = site.Region
		}
	}
	return regions
}

// Spell gives the spelling of a region, which is the typed one if the region is new. A dash, or the like, is no region.
func (r Regions) Spell(typed string) string {
	key := sheet.Fold(typed)
	if key != "" && r[key] == "" {
		r[key] = norm.NFC.String(strings.Join(strings.Fields(typed), " "))
	}
	return r[key]
}
