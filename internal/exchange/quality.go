package exchange

import (
	"github.com/lanternway/logitx/internal/wire"
)

// DescribeQuality tells an administrator how good the consensus is, and which sites need attention.
func (e *Exchange) DescribeQuality() wire.Quality {
	q := wire.Quality{
		Generation:      e.Clock(),
		ValidationItems: uint32(e.ValidationShape().Items),
		Trend:           []wire.QualityPoint{},
		Warnings:        []string{},
		Sites:           []wire.SiteQuality{},
	}
	for _, class := range e.Classes {
		q.Classes = append(q.Classes, wire.ClassQuality{Class: class})
	}
	for _, site := range e.Sites {
		if site.Active() {
			q.Sites = append(q.Sites, wire.SiteQuality{
				Name: site.Name, Kind: site.Kind, Region: site.Region,
				Warnings: []string{}, WarningKinds: []wire.WarningKind{}, Advice: []string{},
			})
		}
	}
	return q
}
