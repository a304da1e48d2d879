package guard

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"time"
)

const (
	// trialLength is how long a connection has to show a token. A clinic on a satellite link needs about one second.
	trialLength = 5 * time.Second
	// An address is suspect for a random time between these two, so that a flood's addresses do not all return together.
	minSuspicion = 15 * time.Second
	maxSuspicion = 75 * time.Second
	// maxSuspects bounds the memory for suspect addresses.
	maxSuspects = 1 << 17
)

// trial is a connection's time in which to show a token. It runs on if the caller hangs up, or a flood could
// stay above suspicion by replacing its connections in time.
type trial struct {
	address netip.Addr
	ends    time.Time
	// conn is nil once the port has forgotten the connection.
	conn *Conn
	// void is set once it has been counted, if the connection showed a token, or if the port closed it before it had had a fair chance to.
	void bool
}

// reputations remembers how the connections of each address have turned out.
//
// Until a connection shows its token, nothing tells it from one of a flood, and 200 clinics behind one carrier look
// worse than any single address of the flood. But the flood's connections never show one, and that takes only seconds
// to find out. An address is suspect for a while after one of its connections has outstayed its trial, or two have
// hung up during theirs. An honest client hangs up on the nodes that lose its race, so one proves nothing.
// The first counts only when its trial ends, so that the address has that long to show a token. The second counts at once.
// An address from which some token last came is never suspect, however slow its handshakes. The port's lock guards all of this.
type reputations struct {
	// trials has those that have not been judged, the first to end first.
	trials   []*trial
	failures map[netip.Addr]failures
	prunedAt time.Time
	// lastAddress has the address from which each token last came. So one token speaks for only one address.
	lastAddress map[groupKey]netip.Addr
	// tokens counts the entries of lastAddress by address.
	tokens map[netip.Addr]int
}

// failures is what is remembered of an address's failed trials.
type failures struct {
	until time.Time
	// suspect is false while there has been only one hang-up.
	suspect bool
}

func newReputations() reputations {
	return reputations{
		failures:    map[netip.Addr]failures{},
		lastAddress: map[groupKey]netip.Addr{},
		tokens:      map[netip.Addr]int{},
	}
}

// beginTrial is for a connection that has just been accepted.
func (r *reputations) beginTrial(c *Conn, now time.Time) {
	c.trial = &trial{address: c.address, ends: now.Add(trialLength), conn: c}
	failed := r.failures[c.address]
	c.suspect = r.tokens[c.address] == 0 && failed.suspect && now.Before(failed.until)
	r.trials = append(r.trials, c.trial)
}

// acquit records that a connection has shown who it is: a token's holder, or the node at an address.
func (r *reputations) acquit(c *Conn, holder groupKey) {
	c.trial.void = true
	c.suspect = false
	if earlier, known := r.lastAddress[holder]; known {
		r.tokens[earlier]--
		if r.tokens[earlier] == 0 {
			delete(r.tokens, earlier)
		}
	}
	r.lastAddress[holder] = c.address
	r.tokens[c.address]++
}

// leave is for a connection that has gone. If its address has failed a whole trial already, this one has nothing left to show.
func (r *reputations) leave(t *trial, now time.Time) {
	t.conn = nil
	if !t.void && now.Before(t.ends) && r.hasFailed(t.address, now) {
		r.fail(t, now)
	}
}

func (r *reputations) hasFailed(address netip.Addr, at time.Time) bool {
	return at.Before(r.failures[address].until)
}

func (r *reputations) fail(t *trial, at time.Time) {
	t.void = true // it counts once
	if len(r.failures) < maxSuspects {
		r.failures[t.address] = failures{
			until:   at.Add(minSuspicion + rand.N(maxSuspicion-minSuspicion)),
			suspect: t.conn != nil || r.hasFailed(t.address, at),
		}
	}
}

// judge settles the trials that have ended, and returns the open connections that have become suspect.
func (r *reputations) judge(now time.Time) (failed []*Conn) {
	for len(r.trials) > 0 && !now.Before(r.trials[0].ends) {
		t := r.trials[0]
		r.trials[0] = nil
		r.trials = r.trials[1:]
		if t.void {
			continue
		}
		r.fail(t, t.ends)
		if t.conn != nil && r.tokens[t.address] == 0 {
			failed = append(failed, t.conn)
		}
	}
	if now.Sub(r.prunedAt) > minSuspicion {
		maps.DeleteFunc(r.failures, func(_ netip.Addr, failed failures) bool { return failed.until.Before(now) })
		r.prunedAt = now
	}
	return failed
}
