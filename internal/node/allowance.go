package node

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// The quota bounds what the ledger has accepted. But a payload is synced before the ledger judges its upload, and a
// command is in the log before it is carried out, so a site could also fill the disks with things that never count.
// Each node therefore keeps two figures for each site, in memory and apart from the ledger:
//
//   - How many of its uploads are being stored and judged. They are counted against the quota in advance, so that of
//     a thousand uploads that arrive when there is room for one, only one is stored.
//   - Its debt: the bytes that it has had written to no lasting purpose. These are the payloads of uploads that the
//     ledger refused or found to be retries, and its models, scores and plans. The debt is forgiven at the rate of
//     one allowance in allowancePeriod. While it exceeds an allowance, nothing new is written for the site.
const (
	// allowancePeriod is about how long a payload that nothing uses stays on the disk.
	allowancePeriod = time.Minute
	// An allowance is an eighth of the site's quota. It is at least leastAllowanceBytes, which is twice what a
	// client has in flight, all of which it may send again when a node is slow.
	allowancesPerQuota  = 8
	leastAllowanceBytes = 8 << 20
	// commandOverheadBytes is about what an entry of the log takes besides its command.
	commandOverheadBytes = 128
)

type siteKey struct{ exchange, site uint32 }

// allowances has an account for each site that has sent this node anything to write.
type allowances struct {
	// mu is taken inside Machine.View, and once for a whole batch.
	mu       sync.Mutex
	accounts map[siteKey]*account
}

type account struct {
	inFlight int
	// debtBytes is the debt as it stood at the time reckoned.
	debtBytes float64
	reckoned  time.Time
}

// of gives a site's account. The caller holds a.mu.
func (a *allowances) of(exchange, site uint32) *account {
	key := siteKey{exchange, site}
	if a.accounts[key] == nil {
		if a.accounts == nil {
			a.accounts = map[siteKey]*account{}
		}
		a.accounts[key] = &account{}
	}
	return a.accounts[key]
}

func (ac *account) charge(bytes int, now time.Time) {
	if ac.debtBytes == 0 {
		ac.reckoned = now
	}
	ac.debtBytes += float64(bytes)
}

// checkDebt forgives what is due, and refuses if the site still owes more than its allowance.
func (ac *account) checkDebt(e *exchange.Exchange, site uint32, now time.Time) *wire.Refusal {
	if ac.debtBytes == 0 {
		return nil
	}
	allowance := max(e.QuotaBytes(site)/allowancesPerQuota, leastAllowanceBytes)
	periods := max(now.Sub(ac.reckoned), 0).Seconds() / allowancePeriod.Seconds()
	ac.debtBytes = max(ac.debtBytes-periods*float64(allowance), 0)
	ac.reckoned = now
	if ac.debtBytes <= float64(allowance) {
		return nil
	}
	return wire.Refuse(wire.Overloaded, "site %s has lately sent %.0f bytes that were written but did not count; it is allowed %d a minute",
		e.Sites[site].Name, ac.debtBytes, allowance).With("wasted_bytes", uint64(ac.debtBytes)).With("limit", allowance)
}

// reserve takes uploads that look new to this node, and sorts them by what their sites may have written.
// Those to store are in flight until settle. Those that must wait would fit the quota only if some in flight did not
// count, so they are to be tried again. Those that are turned away have their refusal as their verdict.
func (a *allowances) reserve(s *exchange.State, uploads []*Upload, now time.Time) (store, wait, turnedAway []*Upload) {
	a.mu.Lock()
	defer a.mu.Unlock()
	store = uploads[:0]
	for _, u := range uploads {
		r := &u.record
		ac := a.of(r.Exchange, r.Site)
		u.verdict = exchange.Verdict{Refusal: ac.checkDebt(s.Exchanges[r.Exchange], r.Site, now)}
		switch {
		case u.verdict.Refusal != nil:
			turnedAway = append(turnedAway, u)
		case !s.FitsQuota(r, ac.inFlight):
			wait = append(wait, u)
		default:
			ac.inFlight++
			u.account = ac
			store = append(store, u)
		}
	}
	return store, wait, turnedAway
}

// settle ends the flight of uploads that reserve said to store, and charges for those that were stored in vain.
// An upload that the ledger did not judge has no verdict. It costs nothing, since that is not the site's doing.
func (a *allowances) settle(uploads []*Upload, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, u := range uploads {
		u.account.inFlight--
		if u.verdict.Refusal != nil || u.verdict.Retried {
			u.account.charge(u.contentBytes+commandOverheadBytes, now)
		}
	}
}

// spend charges a site for a command of so many bytes, unless it refuses the command.
func (a *allowances) spend(s *exchange.State, site exchange.Principal, bytes int, now time.Time) *wire.Refusal {
	if s.Recognise(site) != nil {
		return nil // this node's state may lag, so it is for the ledger to refuse
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	ac := a.of(site.Exchange, site.ID)
	refusal := ac.checkDebt(s.Exchanges[site.Exchange], site.ID, now)
	if refusal == nil {
		ac.charge(bytes+commandOverheadBytes, now)
	}
	return refusal
}

// decideFor is decide, for a command that a site has asked for.
func (n *Node) decideFor(site Caller, c exchange.Command) (exchange.Outcome, error) {
	bytes := len(c.Encode())
	var refusal *wire.Refusal
	n.Machine.View(func(s *exchange.State) { refusal = n.allowances.spend(s, site.Principal, bytes, time.Now()) })
	if refusal != nil {
		return exchange.Outcome{}, refusal
	}
	return n.decide(c)
}
