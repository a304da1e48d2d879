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
	// void is set if the connection showed a token, or if the port closed it before it had had a fair chance to.
	void bool
}

// reputations remembers how the connections of each address have turned out.
//
// Until a connection shows its token, nothing tells it from one of a flood, and 200 clinics behind one carrier look
// worse than any single address of the flood. But the flood's connections never show one, and that takes only seconds
// to find out. An address is suspect for a while after one of its connections has failed its trial, unless it is
// where some token last came from. The port's lock guards all of this.
type reputations struct {
	// trials has those that have not been judged, the first to end first.
	trials       []*trial
	suspectUntil map[netip.Addr]time.Time
	prunedAt     time.Time
	// lastAddress has the address from which each token last came. So one token speaks for only one address.
	lastAddress map[groupKey]netip.Addr
	// tokens counts the entries of lastAddress by address.
	tokens map[netip.Addr]int
}

func newReputations() reputations {
	return reputations{
		suspectUntil: map[netip.Addr]time.Time{},
		lastAddress:  map[groupKey]netip.Addr{},
		tokens:       map[netip.Addr]int{},
	}
}

// beginTrial is for a connection that has just been accepted.
func (r *reputations) beginTrial(c *Conn, now time.Time) {
	c.trial = &trial{address: c.address, ends: now.Add(trialLength), conn: c}
	c.suspect = r.tokens[c.address] == 0 && now.Before(r.suspectUntil[c.address])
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

// judge settles the trials that have ended, and returns the open connections that have failed theirs.
func (r *reputations) judge(now time.Time) (failed []*Conn) {
	for len(r.trials) > 0 && !now.Before(r.trials[0].ends) {
		t := r.trials[0]
		r.trials[0] = nil
		r.trials = r.trials[1:]
		if t.void {
			continue
		}
		if len(r.suspectUntil) < maxSuspects {
			r.suspectUntil[t.address] = t.ends.Add(minSuspicion + rand.N(maxSuspicion-minSuspicion))
		}
		if t.conn != nil {
			failed = append(failed, t.conn)
		}
	}
	if now.Sub(r.prunedAt) > minSuspicion {
		maps.DeleteFunc(r.suspectUntil, func(_ netip.Addr, until time.Time) bool { return until.Before(now) })
		r.prunedAt = now
	}
	return failed
}
