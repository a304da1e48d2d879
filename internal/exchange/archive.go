package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Archive holds the Archived rows, less the Forgotten ones. Questions about the past take two steps, so
// that no command waits for a disk: copy what the slots say, then ask an Archive that is at least as new.
type Archive interface {
	// Back visits a site's receipts on a shard, from maxRevision down, while visit returns true.
	Back(exchange, shard, site uint32, maxRevision uint64, visit func(Row) bool) error
}

func refuseForgotten(what string) *wire.Refusal {
	return wire.Refuse(wire.TooOld, "%s is past the horizon: too old to tell", what)
}

// Resolve settles a verdict that is in doubt.
func Resolve(a Archive, u *Upload, v Verdict) (Verdict, error) {
	// The oldest rows are forgotten first, so if there is none at or below this revision, it may have been one.
	resolved := Verdict{Refusal: refuseForgotten("this revision")}
	err := a.Back(u.Exchange, u.Shard, u.Site, u.Revision, func(r Row) bool {
		if resolved = (Verdict{Refusal: v.Refusal}); r.Revision == u.Revision {
			resolved = retried(u, &r.Receipt)
		}
		return false
	})
	return resolved, err
}

// Trail is a copy of one slot, from which the site's earlier receipts on that shard can be followed.
type Trail struct {
	Row
	SiteName string
}

// Trail gives a site's slot on a shard, if it has one.
func (e *Exchange) Trail(shard, site uint32) (Trail, bool) {
	i, ok := e.shards[shard].find(site)
	if !ok {
		return Trail{}, false
	}
	t := Trail{e.row(shard, i), e.Sites[site].Name}
	t.Weights = slices.Clone(t.Weights)
	return t, true
}

// AtRevision finds the receipt of a revision. It is nil if there was none, or it is forgotten.
func (t *Trail) AtRevision(a Archive, revision uint64) (found *Row, err error) {
	switch {
	case revision == t.Revision:
		return &t.Row, nil
	case revision > t.Revision || revision < t.FirstRevision:
		return nil, nil
	}
	err = a.Back(t.Exchange, t.Shard, t.Site, revision, func(r Row) bool {
		if r.Revision == revision {
			found = &r
		}
		return false
	})
	return found, err
}

// AtVersion finds the site's last receipt issued in or before a version. It is nil if there was none.
func (t *Trail) AtVersion(a Archive, number uint64) (found *Row, err error) {
	switch {
	case t.Version <= number:
		return &t.Row, nil
	case t.FirstVersion > number:
		return nil, nil
	}
	err = a.Back(t.Exchange, t.Shard, t.Site, t.Revision, func(r Row) bool {
		if r.Version <= number {
			found = &r
		}
		return found == nil
	})
	if err == nil && found == nil {
		err = refuseForgotten("this version")
	}
	return found, err
}

// PastWindow returns a test of whether a receipt's content may by now have been collected.
// A backup leaves out the content of those that had ended.
func (e *Exchange) PastWindow() func(*Receipt) bool {
	now, floor := e.state.ClockMs, e.state.versionFloor()
	return func(r *Receipt) bool { return r.Fate != Live && (e.keptUntilMs(r) < now || r.End <= floor) }
}

// Past is a copy of a shard's slots, from which its earlier versions can be rebuilt.
type Past struct {
	shard      uint32
	trails     []Trail
	pastWindow func(*Receipt) bool
}

// Past gives the past of a shard.
func (e *Exchange) Past(shard uint32) (*Past, *wire.Refusal) {
	if refusal := e.CheckShard(shard); refusal != nil {
		return nil, refusal
	}
	p := &Past{shard: shard, pastWindow: e.PastWindow()}
	for _, s := range e.shards[shard].seats {
		t, _ := e.Trail(shard, s.site)
		p.trails = append(p.trails, t)
	}
	return p, nil
}

// Version rebuilds a version.
func (p *Past) Version(a Archive, number uint64) (*Version, error) {
	v := &Version{Shard: p.shard, Number: number}
	for i := range p.trails {
		r, err := p.trails[i].AtVersion(a, number)
		if err != nil {
			return nil, err
		}
		if r == nil {
			continue
		}
		// Every version adds or ends a receipt, which remembers the generation.
		if r.Version == number {
			v.Generation = r.AcceptedIn
		} else if r.End == number {
			v.Generation = r.EndedIn
		}
		if r.Fate == Live || r.End > number {
			v.add(p.trails[i].SiteName, &r.Receipt, r.Weights)
			v.PastWindow = v.PastWindow || p.pastWindow(&r.Receipt)
		}
	}
	if v.Generation == 0 {
		return nil, wire.Refuse(wire.NoVersion, "shard %d has no version %d", p.shard, number)
	}
	return v, nil
}
