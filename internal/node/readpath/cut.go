package readpath

import (
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
)

// A Cut gives an export the labels of versions whose lists it has taken itself.
type Cut struct {
	path   *Path
	config *exchange.Config
	key    cacheKey // of its first shard
}

// CutOf is called under the terms of State.View.
func (p *Path) CutOf(e *exchange.Exchange) Cut {
	return Cut{path: p, config: &e.Config, key: newestKey(e, 0, forLabels)}
}

// Labels passes use the labels of a version whose calibrations have been found. They are the very ones that readers were given,
// if any were. It waits for as long as the node is in touch with a majority. After an error, what use was given is not to be trusted.
func (c Cut) Labels(account sched.Caller, v *exchange.Version, use func(*blend.Labels)) error {
	memory := readings.Get().(*reading)
	defer readings.Put(memory)
	key := c.key
	key.shard = v.Shard
	copied := versionLayout.Of(0, v)
	r := c.path.newReader(c.path.host.PatientPermit(account))
	r.noDeadline = true
	return r.lease.run(func() error {
		labels, err := r.labelsOfCopy(key, memory.jobOf(c.config, v))
		if err != nil {
			return err
		}
		use(labels)
		if !labels.Intact() {
			return blend.ErrChanged
		}
		return r.checkCopy(memory, v, copied)
	})
}
