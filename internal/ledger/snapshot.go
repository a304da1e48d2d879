package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// snapshotPause follows a snapshot that failed, before Raft may offer another.
const snapshotPause = 300 * time.Millisecond

var errUnwanted = errors.New("the snapshot is not wanted")

type snapshotHeader struct {
	Offer replica.Offer
	Mark  Mark
}

func (l *Ledger) sendSnapshot(offer replica.Offer) {
	began := time.Now()
	mark, body, err := l.beginSnapshot(offer)
	if err == nil {
		header, _ := json.Marshal(snapshotHeader{offer, mark})
		err = l.streamSnapshot(offer, header, body)
		_ = body.Close()
	}
	if err == nil {
		l.cfg.Log.Info("sent a snapshot", "to", offer.Address.Name, "index", mark.Index, "took", time.Since(began))
	} else if pace.Sleep(l.ctx, snapshotPause) {
		l.cfg.Log.Warn("could not send a snapshot", "to", offer.Address.Name, "error", err)
	}
	l.step(func(r *replica.Replica) {
		delete(l.offers, offer.To)
		r.SnapshotSent(offer, err == nil)
	})
}

func (l *Ledger) takeSnapshot(from roster.Address, data []byte, body io.Reader) error {
	var header snapshotHeader
	if err := json.Unmarshal(data, &header); err != nil {
		return err
	}
	header.Offer.Address = from
	mark, err := decodeMark(header.Mark)
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	l.jobs.push(job{do: func(a *applier) { result <- a.restore(header.Offer, mark, body) }})
	select {
	case err = <-result:
	case <-l.ctx.Done():
		return ErrClosed
	}
	if err != nil && err != errUnwanted {
		l.cfg.Log.Warn("could not take a snapshot", "from", from.Name, "error", err)
	}
	return err
}

// restore changes the machine before the log. A start that finds them so makes the log follow.
func (a *applier) restore(offer replica.Offer, mark replica.Mark, body io.Reader) error {
	wanted := false
	a.l.step(func(r *replica.Replica) { wanted = r.WantsSnapshot(offer, mark) })
	if !wanted {
		return errUnwanted
	}
	var err error
	if mark.At.Index <= a.mark.At.Index { // a machine never goes back
		_, err = a.l.cfg.Machine.Checkpoint()
	} else if err = a.restoreMachine(mark, body); err == nil {
		a.l.cfg.Log.Info("restored a snapshot", "from", offer.Address.Name, "index", mark.At.Index)
	}
	if err != nil {
		a.l.step((*replica.Replica).RestoreFailed)
		return err
	}
	a.announce(func(r *replica.Replica) { r.Restored(offer, mark) })
	return nil
}

// restoreMachine replaces the machine by the snapshot in body, which was taken at mark.
func (a *applier) restoreMachine(mark replica.Mark, body io.Reader) error {
	a.findReplayEnd() // so that the machine may free what the snapshot has made useless
	restored, err := a.l.cfg.Machine.Restore(body)
	if err != nil {
		return err
	}
	if restored.Index != mark.At.Index {
		panic(fmt.Sprintf("a snapshot of entry %d left the machine at %d", mark.At.Index, restored.Index))
	}
	a.mark = mark
	return nil
}
