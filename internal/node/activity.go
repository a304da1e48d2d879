package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// shareActivityEvery is about how much of a node's activity dies with it, unless thousands of sites are calling.
	shareActivityEvery = time.Second
	// Each answer has every site that has called since the last. So that a site does not cost every node something each
	// second, a node takes in contactsPerS of those, and shares less often if there are more, down to shareAtLeastEvery.
	contactsPerS      = 2000
	shareAtLeastEvery = 20 * time.Second
	// activityPeers is how many nodes are asked each time. Each passes on what it knows of the others,
	// so a large cluster needs no more connections than a small one.
	activityPeers = 2
)

// shareActivity keeps this node's copies of the others' activity up to date, whether or not anyone is looking.
func (n *Node) shareActivity(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	// A peer that does not answer must not delay the next tick, which would then look like a pause of this node.
	asking.Go(func() {
		for began, contacts := time.Now(), 0; ; began = time.Now() {
			peers := n.otherMembers()
			rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
			_ = n.Panics.Run("the sharing of activity", func() {
				if most, anyAnswered := n.learnActivity(ctx, peers[:min(len(peers), activityPeers)], true); anyAnswered {
					contacts = most
				}
			})
			if !pace.Sleep(ctx, sharingPause(contacts)-time.Since(began)) {
				return
			}
		}
	})
	for {
		n.Recent.Tick(n.Ledger.Ready() == nil)
		if !pace.Sleep(ctx, time.Second) {
			return
		}
	}
}

func sharingPause(contacts int) time.Duration {
	return min(max(time.Duration(contacts)*time.Second/contactsPerS, shareActivityEvery), shareAtLeastEvery)
}

func (n *Node) otherMembers() []ledger.Member {
	return slices.DeleteFunc(slices.Clone(n.Ledger.Status().Members), func(m ledger.Member) bool { return m.Name == n.Self.Name })
}

// learnActivity also counts the sites in the longest answer.
func (n *Node) learnActivity(ctx context.Context, peers []ledger.Member, relay bool) (mostContacts int, anyAnswered bool) {
	question := n.Recent.Ask(relay)
	for _, a := range n.activities.askAll(ctx, peers, question) {
		if a.err != nil {
			continue
		}
		n.Recent.Learn(question, a.answer)
		contacts := 0
		for _, news := range a.answer {
			contacts += len(news.Contacts)
		}
		mostContacts, anyAnswered = max(mostContacts, contacts), true
	}
	return mostContacts, anyAnswered
}

// Activity adds up the recent activity of every node, at one of activity.Steps. That includes nodes which no longer answer.
func (n *Node) Activity(ctx context.Context, resolution int, name string) wire.Activity {
	asked := time.Now()
	n.learnActivity(ctx, n.otherMembers(), false)
	return n.Recent.Sum(resolution, n.ActivityKey(name), time.Since(asked))
}

// ActivityKey gives the name under which Recent keeps an exchange's sites. It differs from that of any deleted exchange.
func (n *Node) ActivityKey(name string) string {
	key := name
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Exchanges {
			if e.Deleted && e.Name == name {
				key = fmt.Sprintf("%s after %d", name, e.ID)
			}
		}
	})
	return key
}
