package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// origin is what is known of an upload's model and its past. Most fields are as in Caller.
type origin struct {
	madeFor     wire.MadeFor
	replaces    uint64
	hasCompared bool
	// wasSearched says that the archive has been asked about it: see exchange.Repeat.
	wasSearched bool
}

// SetOrigin adds what the site has said of the upload with this index in its request. It comes between Init and Submit.
func (u *Upload) SetOrigin(c *Caller, index int) {
	u.origin = origin{madeFor: c.For, replaces: c.Replaces.At(index), hasCompared: c.HasCompared}
}

// recordOrigin puts it into the record.
func (u *Upload) recordOrigin(s *exchange.State) {
	u.record.For = u.madeFor
	u.record.KeepsFate = true
	u.record.Unsearched = !u.wasSearched
	if s.Incarnation != 0 {
		u.record.Replaces = u.replaces
	}
}

// unlessPutOff gives the rules' verdict, unless that accepts an upload which has to wait after a restore.
func (u *Upload) unlessPutOff(s *exchange.State, v exchange.Verdict) exchange.Verdict {
	if v == (exchange.Verdict{}) {
		v.Refusal = s.PutOff(&u.record, u.hasCompared)
	}
	return v
}
