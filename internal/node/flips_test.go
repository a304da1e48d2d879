package node_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// twoViews is one crowd, whose shard is followed, as seen from two nodes of three.
func twoViews(t *testing.T) (corrupt, intact *crowd) {
	t.Parallel()
	const sites = 160 // ten in each pool, so that every pool has sums
	nodes := startNodes(t, 3, node.ListThresholds{SentAsChanges: sites, Followed: sites})
	corrupt = newCrowd(nodes[0], sites, 1, wire.Shape{Classes: 2, Items: 3})
	corrupt.upload(corrupt.sites, 1, 7)
	other := *corrupt
	other.testNode = nodes[1]
	return corrupt, &other
}

// answers gives the node's answer to each kind of read that what it keeps can serve: the administrator's, and then a site's.
func (c *crowd) answers() [][]byte {
	return append(c.answersFor(c.principal(adminToken)), c.answersFor(c.sites[0])...)
}

// answersFor asks again if it is told to.
func (c *crowd) answersFor(p exchange.Principal) (all [][]byte) {
	caller := node.Caller{Principal: p, Of: crowdExchange}
	var number uint64
	read := func(q node.Query) {
		waitUntil(c.t, "a read succeeds", func() bool {
			barrier, err := c.Barrier()
			return err == nil && c.Version(barrier, caller, q, func(v *wire.Version) {
				number = v.Number
				all = append(all, wire.AppendVersion(nil, v))
			}) == nil
		})
	}
	read(node.Query{Labels: wire.ExactLabels, List: true})
	read(node.Query{Labels: wire.CompactLabels})
	read(node.Query{Labels: wire.ExactLabels, List: true, AsChanges: true})
	read(node.Query{Labels: wire.ExactLabels, Number: number})
	return all
}

// exportHas says whether an export has a version, in its binary form.
func (c *crowd) exportHas(version []byte) (has bool) {
	waitUntil(c.t, "an export succeeds", func() bool {
		var out bytes.Buffer
		err := c.Export(node.Caller{Principal: c.principal(adminToken), Of: crowdExchange}, node.ExportQuery{}, &out)
		has = bytes.Contains(out.Bytes(), version)
		return err == nil
	})
	return has
}

func TestABitThatFlipsInCachedLabelsIsFound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	corrupt, intact := twoViews(t)
	want := intact.answers()
	corrupt.answers()
	for _, path := range corrupt.FlipKept("") {
		corrupt.FlipKept(path)
		if !corrupt.exportHas(want[0]) {
			t.Fatalf("after a flip in %s, the node exports another version than its peer serves", path)
		}
		if !slices.EqualFunc(corrupt.answers(), want, bytes.Equal) {
			t.Fatalf("after a flip in %s, the node serves another version than its peer", path)
		}
	}
}

// What is saved from one version to the next is the sums and the list, from which the next are made.
func TestABitThatFlipsBeforeLabelsOrSumsAreSavedIsFound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	corrupt, intact := twoViews(t)
	corrupt.answers()
	for i, path := range corrupt.FlipKept("") {
		corrupt.FlipKept(path)
		corrupt.upload(corrupt.sites[:2], uint64(2+i), byte(40+i))
		if !slices.EqualFunc(corrupt.answers(), intact.answers(), bytes.Equal) {
			t.Fatalf("after a flip in %s, the node serves another next version than its peer", path)
		}
	}
}

// The limit KNOWN-C1. An answer must be copied at least once after its last test, if only into the socket. Here the bit flips before the first copy.
func TestABitThatFlipsAfterTheLastTestIsServed(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 2, 1, oneValue)
	c.upload(c.sites, 1, 7)
	read := func(flip byte) (answer []byte, err error) {
		barrier := c.barrier()
		err = c.Version(barrier, node.Caller{Principal: c.sites[0], Of: crowdExchange}, node.Query{Labels: wire.ExactLabels}, func(v *wire.Version) {
			v.Labels[0] ^= flip
			answer = wire.AppendVersion(nil, v)
		})
		return answer, err
	}
	want, err := read(0)
	require(t, err)
	if got, err := read(4); err != nil || bytes.Equal(got, want) {
		t.Errorf("the flip was caught (%v), so the fault model is out of date", err)
	}
}

// The state's own hash would come to the slot only within a pass, which takes 17 minutes at full size.
func TestANodeServesNoListInWhichABitHasFlipped(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 2, 1, oneValue)
	c.upload(c.sites, 1, 7)
	c.Machine.View(func(s *exchange.State) {
		e, _ := s.Exchange(crowdExchange)
		for r := range e.LiveRows(0) {
			flipRevision(r)
		}
	})
	for _, q := range []node.Query{{List: true}, {List: true, Labels: wire.ExactLabels}, {List: true, Number: 1}} {
		if _, err := c.read(q); !wire.IsRefusal(err, wire.Unavailable) {
			t.Errorf("a read of %+v gave %v", q, err)
		}
	}
}

// Bad memory takes no lock.
//
//go:norace
//go:noinline
func flipRevision(r *exchange.Receipt) { r.Revision ^= 4 }

//go:norace
//go:noinline
func flipVersion(r *exchange.Receipt) { r.Version ^= 4 }

//go:norace
//go:noinline
func flipDigest(r *exchange.Receipt) { r.Digest[0] ^= 4 }

// A retry gets the same receipt from any node, or is told to ask again.
func TestANodeGivesNoVerdictFromASlotInWhichABitHasFlipped(t *testing.T) {
	for name, flip := range map[string]func(*exchange.Receipt){"version": flipVersion, "digest": flipDigest} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
			send := func() answer {
				answers, u := make(answerChannel, 1), new(node.Upload)
				u.Init(c.sites[0], c.shape.Classes, wire.Frame{Revision: 1, Content: c.contentOf(7)}, answers)
				c.Submit(u)
				return <-answers
			}
			first := send()
			c.Machine.View(func(s *exchange.State) {
				e, _ := s.Exchange(crowdExchange)
				for r := range e.LiveRows(0) {
					flip(r)
				}
			})
			check := func(when string) {
				if a := send(); a.refusal == nil && a.version != first.version || a.refusal != nil && a.refusal.Final {
					t.Errorf("%s, the retry of version %d got version %d, refusal %v", when, first.version, a.version, a.refusal)
				}
			}
			check("before any read")
			if _, err := c.read(node.Query{List: true}); !wire.IsRefusal(err, wire.Unavailable) {
				t.Fatal(err)
			}
			check("once the node knows that it is spoilt")
			if status := c.Status(t.Context()); status.Healthy {
				t.Errorf("the node refuses every read, and status says %q", status.Summary)
			}
		})
	}
}

// Both blends share the payload, whose checksum has been tested by then.
func TestAPayloadInWhichABitFlipsAsItIsBlendedGivesNoLabels(t *testing.T) {
	c := newCrowd(startCluster(t, 1)[0], 1, 1, oneValue)
	c.upload(c.sites, 1, 7)
	err := c.Fetcher()([]wire.Digest{c.contentOf(7).Digest()}, func(_ int, contents ...wire.Content) { contents[0][len(contents[0])-1] ^= 1 })
	if err == nil {
		t.Error("nothing has noticed")
	}
}

// A list of so many waits for a turn before its payloads are read.
func TestAnEarlierListInWhichABitFlipsAsItIsBlendedGivesNoLabels(t *testing.T) {
	const sites = 1024
	c := newCrowd(startNodes(t, 1, node.ListThresholds{SentAsChanges: 2 * sites, Followed: 2 * sites})[0], sites, 1, oneValue)
	c.upload(c.sites, 1, 7)
	number := c.mustRead(node.Query{}).Number
	for name, flip := range map[string]func([]blend.Upload){
		"nothing":      func([]blend.Upload) {},
		"a weight":     func(uploads []blend.Upload) { uploads[0].Quality[0] ^= 1 },
		"a generation": func(uploads []blend.Upload) { uploads[0].Generation ^= 2 },
	} {
		if err := c.BlendEarlier(node.Caller{Principal: c.sites[0], Of: crowdExchange}, number, flip); (err == nil) != (name == "nothing") {
			t.Errorf("after a flip in %s, the read gives %v", name, err)
		}
	}
}
