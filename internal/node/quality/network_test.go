package quality

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// network is the real rules and an Inspector, with payloads in memory and a clock that the test moves.
type network struct {
	testing.TB
	*qualitytest.Task
	state *exchange.State
	// commands has all that the state has been given since its founding.
	commands  []exchange.Command
	inspector *Inspector
	now       time.Time
	revisions map[string]uint64
	nonce     uint64
	// abstention is true while sites are to abstain from the first class.
	abstention bool
	// fitLevel is the level at which models are fitted.
	fitLevel wire.Level

	payloads map[wire.Digest]wire.Content
	// unreachable makes every read of a payload fail.
	unreachable bool
	reads       atomic.Int64
	reports     int
}

func newNetwork(t testing.TB, task *qualitytest.Task) *network {
	return newNetworkAt(t, task, wire.NewestLevel)
}

func newNetworkAt(t testing.TB, task *qualitytest.Task, level wire.Level) *network {
	n := &network{
		fitLevel: level, TB: t, Task: task, now: time.Unix(1e9, 0),
		revisions: map[string]uint64{}, payloads: map[wire.Digest]wire.Content{},
	}
	n.found(level)
	n.create()
	return n
}

func (n *network) found(level wire.Level) {
	n.state, n.commands = exchange.New(), nil
	n.inspector = NewInspector(n)
	n.state.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: level})
}

func (n *network) create() {
	created := n.Exchange("x")
	created.GenerationPeriod = wire.Duration(time.Second)
	created.ParticipationPercent = new(uint32(0))
	n.administer(exchange.AdminOp{Create: &created})
}

func (n *network) View(f func(*exchange.State)) { f(n.state) }

func (n *network) Contents(_ context.Context, _ uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	if n.unreachable {
		return errors.New("no node has answered")
	}
	n.reads.Add(int64(len(digests)))
	for i, digest := range digests {
		use(i, n.payloads[digest])
	}
	return nil
}

func (n *network) Record(_ context.Context, report *exchange.RecordQuality) error {
	n.reports++
	n.apply(exchange.Command{RecordQuality: report})
	return nil
}

// apply passes a command through its encoding, as the ledger does.
func (n *network) apply(c exchange.Command) exchange.Outcome {
	n.Helper()
	decoded, err := exchange.Decode(c.Encode())
	if err != nil {
		n.Fatal(err)
	}
	n.commands = append(n.commands, c)
	outcome := n.state.Apply(decoded)
	if outcome.Refusal != nil {
		n.Fatal(outcome.Refusal)
	}
	return outcome
}

func (n *network) administer(a exchange.AdminOp) {
	n.Helper()
	a.By, _ = n.state.Principal(wire.HashToken("admin"))
	a.Exchange = "x"
	a.AwaitsUploads = a.Audit != nil && n.state.Level == wire.Level2
	a.AdminOpID = exchange.AdminOpID{StampMs: n.state.ClockMs, Nonce: n.nonce}
	n.nonce++
	n.apply(exchange.Command{AdminOp: &a})
}

func (n *network) exchange() *exchange.Exchange { return n.state.Exchanges[len(n.state.Exchanges)-1] }

// site enrols a site when it is first named. Names that begin with "h" are of hospitals.
func (n *network) site(name string) exchange.Principal {
	if _, known := n.state.Principal(wire.HashToken(name)); !known {
		kind := wire.Clinic
		if name[0] == 'h' {
			kind = wire.Hospital
		}
		list := []wire.Enrolment{{Name: name, Kind: kind, TokenHash: wire.HashToken(name)}}
		n.administer(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})
	}
	p, _ := n.state.Principal(wire.HashToken(name))
	return p
}

func (n *network) content(generation uint32, values []byte) wire.Content {
	positives := bytes.Repeat([]byte{wire.UndeclaredPositives}, n.Classes)
	if n.abstention {
		positives[0] = 0
	}
	return wire.NewContent(generation, positives, values)
}

// score gives a site a new model, and has it scored.
func (n *network) score(name string, m qualitytest.Model) {
	n.Helper()
	n.revisions[name]++
	e, by, content := n.exchange(), n.site(name), n.content(n.exchange().Generation, m(qualitytest.Validation))
	fit := scoring.Fit(n.fitLevel, e.Validation.Labels, content.Values(n.Classes), content.Positives(n.Classes))
	doubted := DoubtColumns(n, by, e.Validation, content, &fit)
	if n.state.Level < wire.Level2 {
		doubted = nil
	}
	n.apply(exchange.Command{RecordScore: &exchange.RecordScore{
		ScoreRequest: exchange.ScoreRequest{
			By: by, ValidationSerial: e.Validation.Serial, Revision: n.revisions[name], Generation: e.Generation, Digest: content.Digest(),
		},
		Declined: e.Sites[by.ID].Declined,
		Scale:    fit.Calibration.Scale, Offset: fit.Calibration.Offset, Losses: fit.Losses, Blind: fit.Blind, Doubted: doubted,
		Predictions: Summarise(n.revisions[name], content, e.Validation.Labels, &fit.Calibration, e.KeptItems(by.ID)),
	}})
}

// upload sends the shards from first up to but not including end, as the site's newest model.
func (n *network) upload(name string, m qualitytest.Model, first, end int) {
	n.Helper()
	n.uploadFrom(n.exchange().Generation, name, m, first, end)
}

// uploadFrom is upload for a model of any generation.
func (n *network) uploadFrom(generation uint32, name string, m qualitytest.Model, first, end int) {
	n.Helper()
	by := n.site(name)
	record := &exchange.Record{StampMs: n.state.ClockMs}
	for shard := first; shard < end; shard++ {
		content := n.content(generation, m(shard))
		n.payloads[content.Digest()] = content
		record.Uploads = append(record.Uploads, exchange.Upload{
			Exchange: by.Exchange, Site: by.ID, Serial: by.Serial, Shard: uint32(shard), Revision: n.revisions[name], Generation: content.Generation(),
			Digest: content.Digest(), Positives: content.Positives(n.Classes),
		})
	}
	for _, verdict := range n.apply(exchange.Command{Record: record}).Verdicts {
		if verdict.Refusal != nil {
			n.Fatal(verdict.Refusal)
		}
	}
}

// publish gives a site a new model, which it has scored if it can be, and which uploads every shard.
func (n *network) publish(name string, m qualitytest.Model) {
	n.Helper()
	if n.ValidationItems > 0 {
		n.score(name, m)
	} else {
		n.revisions[name]++
	}
	n.upload(name, m, 0, n.Shards)
}

// publishHonest publishes hospitals h0, h1, ... and clinics c0, c1, ..., which are weaker.
func (n *network) publishHonest(hospitals, clinics int) {
	for i := range hospitals {
		n.publish(fmt.Sprint("h", i), n.Honest(uint64(i), 0.5+0.05*float64(i)))
	}
	for i := range clinics {
		n.publish(fmt.Sprint("c", i), n.Honest(uint64(100+i), 1+0.1*float64(i%8)))
	}
}

// wait lets the Inspector work for a time.
func (n *network) wait(d time.Duration) {
	for end := n.now.Add(d); n.now.Before(end); n.now = n.now.Add(RoundEvery) {
		n.inspector.Round(n.Context(), n.now)
	}
}

func (n *network) nextGeneration() {
	for was := n.exchange().Generation; n.exchange().Generation == was; {
		n.apply(exchange.Command{Tick: &exchange.Tick{FromMs: n.state.ClockMs, StepMs: 1000}})
	}
}

// warnings has those of each site by its name, and those of the exchange as a whole under theExchange.
type warnings = map[string][]wire.WarningKind

const theExchange = ""

func (n *network) warnings() warnings {
	found := warnings{}
	q := wording.Quality(n.exchange())
	if len(q.Warnings) > 0 {
		found[theExchange] = q.WarningKinds
	}
	for _, site := range q.Sites {
		if len(site.Warnings) > 0 {
			found[site.Name] = site.WarningKinds
		}
	}
	return found
}

// promised is how long the Inspector may take. It leaves half of the 10 s that operators are promised for an election.
const promised = 5 * time.Second

// want waits for the promised time, and then fails unless exactly these are the warnings.
func (n *network) want(want warnings) {
	n.Helper()
	n.wait(promised)
	if diff := cmp.Diff(want, n.warnings()); diff != "" {
		n.Fatalf("the warnings are -wanted +given:\n%s", diff)
	}
}
