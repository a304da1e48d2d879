package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// fitting lets each site have one model scored at a time.
type fitting struct {
	// sites has a channel for each siteKey, with an element while one of the site's models is being fitted and recorded.
	// Without it, a thousand requests that arrived together would all find that the site had a score left.
	sites sync.Map
	queue scoreQueue
}

func (f *fitting) turnsOf(site Caller) chan struct{} {
	turns, _ := f.sites.LoadOrStore(siteKey{site.Exchange, site.ID}, make(chan struct{}, 1))
	return turns.(chan struct{})
}

// takeTurn waits for room in turns. The caller takes an element out when it has finished.
func takeTurn(ctx context.Context, turns chan struct{}) error {
	select {
	case turns <- struct{}{}:
		return nil
	case <-ctx.Done():
		return refuseWaitingScore(ctx)
	}
}

// refuseWaitingScore is for a context that has ended.
func refuseWaitingScore(ctx context.Context) error {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return wire.Refuse(wire.Overloaded, "too many models are waiting to be scored")
	}
	return ctx.Err()
}

// ValidationSet gives the exchange's set and the shape of predictions for it, unless it has another name.
// It passes no barrier unless it is to refuse. A name never changes its labels, and the rules check that the set is current.
// A model may have one of the earlier numbers of classes instead.
func (n *Node) ValidationSet(c Caller, name string) (set *exchange.ValidationSet, shape wire.Shape, earlier []uint32, err error) {
	read := func(s *exchange.State) error {
		e, refusal := c.enter(s)
		if refusal == nil {
			set, shape, earlier = e.TestedValidation(), e.ValidationShape(), e.ClassCounts
			if former := e.FormerSetNamed(name); former != nil {
				set = former
				shape.Items = len(set.Labels) / shape.Classes
				return nil
			}
			refusal = e.CheckValidationSet(name)
			if refusal != nil && e.MayHaveLostSet(name) {
				refusal.With("may_be_undone", 1)
			}
		}
		return asError(refusal)
	}
	if !n.passesLocally(read) {
		err = n.current(read)
	}
	return set, shape, earlier, err
}

// checkScoredClasses is exchange.AwaitConfirmation for a model that is to be scored.
func (n *Node) checkScoredClasses(c Caller, classes int) error {
	check := func(s *exchange.State) error {
		e, refusal := c.enter(s)
		if refusal == nil {
			refusal = e.AwaitConfirmation(0, classes)
		}
		return asError(refusal)
	}
	if c.HasCompared || n.passesLocally(check) {
		return nil
	}
	return n.current(check)
}

// passesLocally runs f on this node's own state, which may be out of date. So its error is no answer for a caller.
func (n *Node) passesLocally(f func(*exchange.State) error) bool {
	return n.Ledger.Ready() == nil && n.after(Barrier{resets: n.Machine.Resets()}, f) == nil
}

// Score has a model scored by its predictions for a validation set, and gives the site's status for it.
//
// The model's uploads wait for the answer, so it passes through the ledger only once. A new score does so by its command.
// A retry, a refusal, and a model that inherits its site's last score pass a barrier instead, and cost no fit.
func (n *Node) Score(c Caller, set *exchange.ValidationSet, shape wire.Shape, f wire.Frame) (wire.SiteStatus, error) {
	if err := n.checkScoredClasses(c, f.Content.Classes(shape.Items)); err != nil {
		return wire.SiteStatus{}, err
	}
	request := exchange.ScoreRequest{
		By: c.Principal, For: c.For, Renews: true, ValidationSerial: set.Serial,
		Revision: f.Revision, Generation: f.Content.Generation(), Digest: f.Content.Digest(),
	}
	var wanted bool
	var siteStatus wire.SiteStatus
	read := func(s *exchange.State) error {
		e, refusal := c.enter(s)
		if refusal == nil {
			if e.Validation.Name == set.Name { // it may have been replaced, and have come back
				request.ValidationSerial = e.Validation.Serial
			}
			wanted, refusal = s.WouldScore(&request)
			if !wanted {
				siteStatus = wording.SiteStatusOf(e, c.ID, f.Revision)
			}
		}
		return asError(refusal)
	}
	// After a long stall, the score just recorded may have lapsed, which read refuses, or have been pushed out by later ones.
	// An answer with no score would then say that nothing was recorded, and so would a refusal such as "withdrawn".
	readAgain := func(s *exchange.State) error {
		e, refusal := c.enter(s)
		if refusal == nil && e.BelowKeptScores(c.ID, f.Revision) {
			return wire.Refuse(wire.Unavailable, "revision %d may have been scored, but later models have already taken its place", f.Revision)
		}
		return read(s)
	}
	var err error
	if !n.passesLocally(read) || !wanted {
		err = n.current(read)
	}
	// A fit that was not recorded is wanted again if a generation has just begun, or if another's made its command void.
	const mostFits = 3
	for fits := 0; err == nil && wanted; fits++ {
		if fits == mostFits {
			err = wire.Refuse(wire.Unavailable, "the score of revision %d could not be recorded", f.Revision)
			break
		}
		// Once the command has been applied here, so has all that was committed before the request.
		barrier := Barrier{resets: n.Machine.Resets()}
		err = n.fitAndRecord(c, request, set, shape, f.Content.Widened(shape))
		if err == nil {
			err = n.after(barrier, readAgain)
		} else if errors.Is(err, errNotWanted) {
			err = n.current(readAgain)
		}
	}
	siteStatus.Addresses = n.addresses()
	return siteStatus, n.refusal(err)
}

// errNotWanted means that by this node's own state, which may be out of date, the model is no longer to be scored.
var errNotWanted = errors.New("the score is not wanted")

// fitAndRecord makes the fit outside the ledger and the state's lock, and has the ledger record its integers.
func (n *Node) fitAndRecord(c Caller, request exchange.ScoreRequest, set *exchange.ValidationSet, shape wire.Shape, content wire.Content) error {
	if err := n.crowdedOut.refuseScoreWithoutRoom(c.Principal); err != nil {
		return err
	}
	ctx, cancel := n.inContact()
	defer cancel()
	siteTurns := n.fitting.turnsOf(c)
	if err := takeTurn(ctx, siteTurns); err != nil {
		return err
	}
	defer func() { <-siteTurns }()

	// The request that had the turn before may have used the site's last score. The site is charged ahead of the fit,
	// since one that is refused afterwards would use up no score, and could be repeated without end.
	var wanted bool
	var refusal *wire.Refusal
	var keptItems int
	var isFormer, isHospital bool
	var declined uint32
	var level wire.Level
	n.Machine.View(func(s *exchange.State) {
		wanted, _ = s.WouldScore(&request)
		if wanted {
			level = s.Level
			isFormer = set.Name != s.Exchanges[c.Exchange].Validation.Name
			isHospital = s.Exchanges[c.Exchange].Sites[c.ID].Kind == wire.Hospital
			keptItems = s.Exchanges[c.Exchange].KeptItems(c.ID)
			declined = s.Exchanges[c.Exchange].Sites[c.ID].Declined
			refusal = n.allowances.spend(s, c.Principal, len(content), time.Now())
		}
	})
	if !wanted {
		return errNotWanted
	}
	if refusal != nil {
		return refusal
	}

	var fit scoring.Score
	var doubted []uint16
	var predictions *prediction.Predictions
	err := n.fit(ctx, c, func() {
		fit = scoring.Fit(level, set.Labels, content.Values(shape.Classes), content.Positives(shape.Classes))
		if isFormer { // the other sites' predictions are for other items
			return
		}
		doubted = quality.DoubtColumns(inspected{n}, c.Principal, set, content, &fit)
		predictions = quality.Summarise(request.Revision, content, set.Labels, &fit.Calibration, keptItems)
	})
	if err != nil {
		return err
	}
	n.fits.Add(1)

	if predictions != nil && !isHospital { // hospitals are few, and every label needs them
		leave, err := n.fitting.queue.enter(ctx, len(predictions.Values), len(n.Ledger.Membership().Members))
		if err != nil {
			return err
		}
		defer leave()
	}
	record := &exchange.RecordScore{
		ScoreRequest: request, Declined: declined, Scale: fit.Calibration.Scale, Offset: fit.Calibration.Offset,
		Losses: fit.Losses, Blind: fit.Blind, Doubted: doubted, Predictions: predictions, Level: level,
	}
	return n.command(exchange.Command{RecordScore: record})
}

// Fits counts the fits that this node has made since it started.
func (n *Node) Fits() uint64 { return n.fits.Load() }

// Calibrations gives those of the ids that the exchange has, and its number of classes.
func (n *Node) Calibrations(c Caller, ids []wire.CalibrationID) (found []*wire.Calibration, classes int, err error) {
	err = n.Read(c, func(e *exchange.Exchange) error {
		classes = len(e.Classes)
		for _, id := range ids {
			if calibration := e.Calibration(id); calibration != nil {
				found = append(found, calibration)
			}
		}
		return nil
	})
	return found, classes, err
}

// findCalibrations is Exchange.FindCalibrations for a version that was rebuilt outside the state's lock.
func (n *Node) findCalibrations(c Caller, v *exchange.Version) (err error) {
	n.Machine.View(func(s *exchange.State) {
		e, refusal := c.enter(s)
		if refusal == nil {
			refusal = e.FindCalibrations(v)
		}
		err = asError(cmp.Or(s.CheckIntact(), refusal))
	})
	return err
}
