package node

import (
	"iter"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/wire"
)

// Support counts who stands behind the version that q asks for. It reads the list, and no payload.
// The result is empty if the shard has no such version, or has forgotten it.
func (n *Node) Support(b Barrier, c Caller, q Query) (support wire.Support, err error) {
	q.Labels = wire.NoLabels
	q.List = true
	err = n.Version(b, c, q, func(v *wire.Version) {
		list := slices.Values(v.List)
		if v.Shared != nil {
			list = v.Shared.Receipts()
		}
		support = wire.Support{Number: v.Number, Classes: countSupport(list, v.Shape.Classes)}
	})
	if wire.IsRefusal(err, wire.NoVersion) || wire.IsRefusal(err, wire.TooOld) {
		return wire.Support{}, nil
	}
	return support, err
}

func countSupport(list iter.Seq[wire.Listed], classes int) []wire.ClassSupport {
	hospitals := 0
	for r := range list {
		if r.Pool == wire.HospitalPool {
			hospitals++
		}
	}
	var headcount blend.Headcount
	headcount.Begin(classes, hospitals)
	skilled := make([]wire.ClassSupport, classes)
	unskilled := make([]wire.ClassSupport, classes)
	for r := range list {
		headcount.Add(r.Pool, r.Group, r.Calibration != wire.Identity, r.Positives, r.Quality)
		for class, positives := range r.Positives {
			sites := &skilled[class]
			if r.Quality[class] == 0 {
				sites = &unskilled[class]
			}
			switch {
			case positives == 0:
			case r.Pool == wire.HospitalPool:
				sites.Hospitals++
			default:
				sites.Clinics++
			}
		}
	}
	for class := range skilled {
		if skilled[class] == (wire.ClassSupport{}) {
			skilled[class] = unskilled[class]
		}
		skilled[class].SkilledVoices = headcount.SkilledVoices(class)
	}
	return skilled
}
