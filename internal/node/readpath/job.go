package readpath

import (
	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A job is all that a version's labels follow from, but for the payloads.
type job struct {
	Exchange, Shard uint32
	Number          uint64
	Rule            wire.Rule
	Shape           wire.Shape
	HalfLife        uint32
	Uploads         []blend.Upload
	// Keep is false for a look back at a short list, whose labels are not worth keeping.
	Keep bool
}

// jobOf expects the version's calibrations to have been found. The result lasts as long as the reading.
func (r *reading) jobOf(config *exchange.Config, v *exchange.Version) *job {
	return &job{
		Exchange: config.ID, Shard: v.Shard, Number: v.Number, Rule: v.Rule, Shape: config.ShapeWith(v.Classes),
		HalfLife: config.HalfLifeOf(v), Uploads: r.uploadsOf(v), Keep: true,
	}
}

var jobLayout = checksum.LayoutOf[job]()

func (j *job) checksum() checksum.Sum { return jobLayout.Of(0, j) }
