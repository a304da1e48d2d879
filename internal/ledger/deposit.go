package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// depositPoll is how often a node that is shutting down looks whether its peers have answered.
const depositPoll = 5 * time.Millisecond

// DepositMarker leaves the rollback marker with another voter, and returns that voter's name. The node can then
// show after a reboot that its disk is current, with no more than a majority running. The name is empty if this
// node has no use for a deposit.
//
// It is for a machine that is going down with its marker in memory, and for nothing else: the marker is erased,
// so even a plain restart needs the holder from then on. Close is all that may follow.
//
// badLinks names the peers with which large messages get through late or not at all. They are chosen last.
func (l *Ledger) DepositMarker(ctx context.Context, badLinks []string) (holder string, err error) {
	useful := false
	l.step(func(r *replica.Replica) { useful = r.ShutDown(badLinks...) })
	if !useful {
		return "", nil
	}
	offered := l.poll(ctx, func(r *replica.Replica) bool {
		holder = r.Holder()
		return holder != ""
	})
	if !offered {
		return "", errors.New("no other voter has offered to hold it")
	}
	if err := l.renewAnchor(); err != nil { // the next process must know who may hold the marker
		return "", err
	}
	stamp, err := l.marker.Surrender()
	if err != nil {
		return "", err
	}
	l.step(func(r *replica.Replica) { r.Deposit(stamp) })
	if !l.poll(ctx, (*replica.Replica).Deposited) {
		return "", fmt.Errorf("%s has not said that it has it", holder)
	}
	return holder, nil
}

// poll waits until something is true of the replica, and returns false if ctx ends first.
func (l *Ledger) poll(ctx context.Context, condition func(*replica.Replica) bool) bool {
	met := false
	for !met && pace.Sleep(ctx, depositPoll) {
		l.step(func(r *replica.Replica) { met = condition(r) })
	}
	return met
}
