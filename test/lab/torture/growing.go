package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/export"
	"github.com/lanternway/logitx/internal/consensus/schedule"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// FirstGrowing is the lowest seed whose changes include a growing exchange. Otherwise it is like any from FirstChanging.
	FirstGrowing = 2 * FirstChanging
	// growingStream is the stream of a seed's random numbers from which that exchange's steps are drawn.
	growingStream   = 21
	growingExchange = "growing"
	growingPause    = 20 * time.Millisecond
)

// A growth draws appends, audits, scores, mutes, uploads and deletions in one exchange. Each must be carried out,
// and whatever is published must follow from its uploads.
type growth struct {
	dice
	task qualitytest.Task
	// sites is empty while there is no exchange.
	sites []wire.Credentials
	// classCounts has every number of classes that the exchange has had.
	classCounts   []int
	steps         uint64
	validationSet string
}

func newGrowth(seed uint64) *growth {
	return &growth{dice: dice{rand.New(rand.NewPCG(seed, growingStream))}}
}

func (g *growth) step(ctx context.Context, admin *client.Client) (err error) {
	g.steps++
	if len(g.sites) == 0 {
		return g.create(ctx, admin)
	}
	site := oneOf(g.dice, g.sites...)
	switch draw := g.IntN(40); {
	case draw < 18:
		err = g.sendModel(ctx, site)
	case draw < 22:
		_, err = admin.ChangeExchange(ctx, growingExchange, wire.ExchangeChange{AddClasses: []string{fmt.Sprint("class", g.task.Classes)}})
		g.task.Classes++
		g.classCounts = append(g.classCounts, g.task.Classes)
	case draw < 24:
		g.task.Shards += 1 + g.IntN(10)
		_, err = admin.ChangeExchange(ctx, growingExchange, wire.ExchangeChange{Shards: uint32(g.task.Shards)})
	case draw < 30:
		_, err = admin.ChangeAudit(ctx, growingExchange, wire.AuditRequest{AuditChange: *g.task.Audit(1 + g.IntN(g.task.Items)), Unchecked: true})
	case draw < 33:
		mute := wire.MuteChange{Class: fmt.Sprint("class", g.IntN(g.task.Classes)), Undo: g.IntN(2) == 0}
		err = admin.AmendSite(ctx, growingExchange, site.Name, wire.Amendment{Mute: &mute})
	case draw < 35:
		g.validationSet = fmt.Sprint("set", g.steps)
		_, err = admin.ReplaceValidationSet(ctx, growingExchange, wire.ValidationSet{Name: g.validationSet, Labels: g.task.Labels()})
	case draw < 39:
		err = verifyGrowth(ctx, admin)
	default:
		g.sites = nil
		err = admin.DeleteExchange(ctx, growingExchange)
	}
	return err
}

func (g *growth) create(ctx context.Context, admin *client.Client) error {
	g.task = qualitytest.Task{Classes: 2, Shards: 10, Items: 32, ValidationItems: 200, Spread: 2, Seed: g.steps}
	g.classCounts = []int{g.task.Classes}
	g.validationSet = wire.InitialValidationSet
	x, err := admin.CreateExchange(ctx, g.task.Exchange(growingExchange))
	if err != nil {
		return err
	}
	var list []wire.Enrolment
	for i, kind := range []string{wire.Hospital, wire.Hospital, wire.Hospital, wire.Clinic} {
		site := admin.NewCredentials(wire.RoleSite, fmt.Sprint(kind, i), x)
		g.sites = append(g.sites, site)
		list = append(list, wire.Enrolment{Name: site.Name, Kind: kind, TokenHash: wire.HashToken(site.Token)})
	}
	_, err = admin.EnrolSites(ctx, growingExchange, list)
	return err
}

// sendModel has a model scored that may have any of the exchange's earlier classes, and uploads the first shards of its assignment.
func (g *growth) sendModel(ctx context.Context, credentials wire.Credentials) error {
	site, err := client.New(credentials, client.Options{})
	if err != nil {
		return err
	}
	defer site.Close()
	task := g.task
	task.Classes = oneOf(g.dice, g.task.Classes, oneOf(g.dice, g.classCounts...))
	content := func(shard int) wire.Content {
		return wire.NewContent(1, slices.Repeat([]byte{wire.UndeclaredPositives}, task.Classes), task.Honest(g.steps, 0.6)(shard))
	}
	if _, err := site.Score(ctx, growingExchange, g.validationSet, wire.Frame{Revision: g.steps, Content: content(qualitytest.Validation)}, task.Classes); err != nil {
		return fmt.Errorf("having a model of %d classes scored: %w", task.Classes, err)
	}
	assigned, err := site.Assignments(ctx, growingExchange, wire.Capacity{})
	if err != nil || len(assigned.Shards) < min(task.Shards, schedule.DefaultClinicShards) {
		return fmt.Errorf("%s was assigned %d shards of %d, with the error %v", credentials.Name, len(assigned.Shards), task.Shards, err)
	}
	for _, shard := range assigned.Shards[:3] {
		frame := wire.Frame{Shard: shard, Revision: g.steps, Content: content(int(shard))}
		_, err := client.Along(ctx, site, site.ShardRoute(shard, 0, client.NoNode), func(ctx context.Context, node int) (*wire.Receipt, error) {
			return uploadClasses(ctx, site, node, credentials, frame, task.Classes)
		})
		if err != nil {
			return fmt.Errorf("uploading %d classes to shard %d: %w", task.Classes, shard, err)
		}
	}
	return nil
}

func verifyGrowth(ctx context.Context, admin *client.Client) error {
	if _, err := admin.Quality(ctx, growingExchange); err != nil {
		return err
	}
	report, err := export.Source{Client: admin, Exchange: growingExchange, Timeout: drainTime}.Verify(ctx, export.Selection{})
	if err != nil || len(report.Problems) > 0 {
		return fmt.Errorf("verifying found %q, with the error %v", report.Problems, err)
	}
	return nil
}
