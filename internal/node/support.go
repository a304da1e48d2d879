package node

import (
	"iter"
	"slices"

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

// countSupport must give away as little as it can: lists name their sites, so whatever one line adds to a count, a
// participant can tie to that site. No region or group enters, and of the clinics' weights only whether any has one.
func countSupport(list iter.Seq[wire.Listed], classes int) []wire.ClassSupport {
	type sites struct{ hospitals, clinicVoices int }
	skilled, unskilled := make([]sites, classes), make([]sites, classes)
	clinics := 0
	for r := range list {
		if r.Pool != wire.HospitalPool {
			clinics++
		}
		for class, positives := range r.Positives {
			of := &skilled[class]
			if r.Quality[class] == 0 {
				of = &unskilled[class]
			}
			switch {
			case positives == 0:
			case r.Pool == wire.HospitalPool:
				of.hospitals++
			default:
				of.clinicVoices = 1
			}
		}
	}
	support := make([]wire.ClassSupport, classes)
	for class, counted := range skilled {
		voices := counted.hospitals + counted.clinicVoices
		if voices == 0 {
			counted = unskilled[class]
		}
		support[class] = wire.ClassSupport{SkilledVoices: voices, Hospitals: counted.hospitals, Clinics: counted.clinicVoices * clinics}
	}
	return support
}
