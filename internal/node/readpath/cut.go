package readpath

import (
	"bytes"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
)

// A Cut gives an export the labels of versions whose lists it has taken itself.
type Cut struct {
	path        *Path
	config      *exchange.Config
	incarnation uint32
	key         cacheKey // of its first shard
}

// CutOf is called under the terms of State.View.
func (p *Path) CutOf(e *exchange.Exchange) Cut {
	return Cut{path: p, config: &e.Config, incarnation: e.Incarnation(), key: newestKey(e, 0, forLabels)}
}

// Encode gives the binary form of a version whose calibrations have been found, with its exact labels and its list. index is as in a Query.
// The labels are the very ones that readers were given, if any were. It waits for as long as the node is in touch with a majority.
func (c Cut) Encode(account sched.Caller, participant *wire.Participant, index uint64, v *exchange.Version) (encoded []byte, err error) {
	copied := versionLayout.Of(0, v)
	r := c.path.newReader(c.path.host.PatientPermit(account))
	r.noDeadline = true
	triedHere := false
	here := func() (err error) {
		encoded, err = c.encodeHere(r, participant, v, copied)
		triedHere = err != relay.ErrDeclined
		return err
	}
	to := c.path.routeFor(c.keyOf(v), len(v.List))
	to.request = relay.Request{Account: account, For: participant, Head: relay.Head{
		Index: index, Incarnation: c.incarnation, Exchange: c.config.ID, Shard: v.Shard, Number: v.Number, Labels: wire.ExactLabels, List: true,
	}}
	err = r.lease.run(func() error {
		relayed, err := r.follow(to, here)
		if triedHere {
			return err
		}
		if err == nil && c.describes(relayed, participant, v) && copied == versionLayout.Of(0, v) {
			encoded = relayed
			return nil
		}
		// An export blends only a few shards at once, and cannot ask again. Its pins also outlast the labels that a peer would give.
		r.mayDecline = false
		return here()
	})
	return encoded, err
}

func (c Cut) keyOf(v *exchange.Version) cacheKey {
	key := c.key
	key.shard = v.Shard
	return key
}

func (c Cut) encodeHere(r *reader, participant *wire.Participant, v *exchange.Version, copied checksum.Sum) ([]byte, error) {
	memory := readings.Get().(*reading)
	defer readings.Put(memory)
	labels, err := r.labelsOfCopy(c.keyOf(v), memory.jobOf(c.config, v))
	if err != nil {
		return nil, err
	}
	encoded := c.encode(participant, v, labels.Present, labels.Exact)
	if !labels.Intact() {
		return nil, blend.ErrChanged
	}
	return encoded, r.checkCopy(memory, v, copied)
}

// describes says whether a peer's answer has the very list that the export has taken.
func (c Cut) describes(relayed []byte, participant *wire.Participant, v *exchange.Version) bool {
	theirs, err := wire.ParseVersion(relayed)
	return err == nil && bytes.Equal(relayed, c.encode(participant, v, theirs.Present, theirs.Labels))
}

func (c Cut) encode(participant *wire.Participant, v *exchange.Version, present, exact []byte) []byte {
	return wire.AppendVersion(nil, &wire.Version{
		Shard: v.Shard, Number: v.Number, Generation: v.Generation, Rule: v.Rule, Shape: c.config.ShapeWith(v.Classes), Receipts: len(v.List),
		Present: present, Form: wire.ExactLabels, Labels: exact, HasList: true, List: v.List, For: participant,
	})
}
