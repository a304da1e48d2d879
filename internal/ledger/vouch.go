package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// Vouch is an operator's statement that this node's disk has not been put back to an earlier state.
type Vouch = replica.Vouch

// A vouch that is not a *Refusal may fail with these.
var (
	ErrNeedsNoVouch  = replica.ErrNeedsNoVouch
	ErrVouchTooEarly = replica.ErrTooEarly
)

// CheckVouch names the nodes that the roll call would do without, or says why Vouch would fail.
func (l *Ledger) CheckVouch(v Vouch) (excused []string, err error) {
	err = ErrClosed
	l.step(func(r *replica.Replica) {
		excused, err = r.CheckVouch(v)
		err = asRefusal(err)
	})
	return excused, err
}

// Vouch lets this process's roll call go on without the nodes that stay silent. The cluster cannot log that until it serves.
// So the record is first made durable here, and is among the UnloggedVouches from then on, whatever becomes of this process.
func (l *Ledger) Vouch(v Vouch, record string) error {
	l.step(func(*replica.Replica) { l.anchor.vouches = append(l.anchor.vouches, record) })
	err := l.renewAnchor()
	if err != nil {
		err = &Refusal{fmt.Errorf("this node cannot keep a record for the audit log: %w", err)}
	} else {
		err = ErrClosed
		l.step(func(r *replica.Replica) { err = asRefusal(r.Vouch(v)) })
	}
	if err != nil {
		l.ForgetVouch(record)
	}
	return err
}

// UnloggedVouches gives the records that ForgetVouch has not been called with. After a crash it may give one again.
func (l *Ledger) UnloggedVouches() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.anchor.vouches)
}

// ForgetVouch is for a record that the audit log has.
func (l *Ledger) ForgetVouch(record string) {
	l.step(func(*replica.Replica) {
		l.anchor.vouches = slices.DeleteFunc(l.anchor.vouches, func(kept string) bool { return kept == record })
	})
	_ = l.renewAnchor() // or else the next renewal does it
}

func asRefusal(err error) error {
	if err == nil || errors.Is(err, ErrNeedsNoVouch) || errors.Is(err, ErrVouchTooEarly) {
		return err
	}
	return &Refusal{err}
}
