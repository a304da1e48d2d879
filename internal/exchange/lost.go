package exchange

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// inquiryLastsMs is how long an inquiry stays open if the node that opened it never concludes it.
const inquiryLastsMs = 60_000

// mostLossesNamed bounds a line of the audit log from level 3, since a restore can lose millions of uploads.
const mostLossesNamed = 100

// OpenInquiry says that every member has once answered that it lacks these payloads. Package inquiry
// describes the round that it is part of.
type OpenInquiry struct {
	// Epoch is the version of the membership that was asked. Whoever applies the command checks it first.
	Epoch uint64
	// By names the node that holds the round.
	By       string
	Payloads []wire.Digest
}

// DeclareLost concludes an inquiry: every member has lacked these payloads from before it opened until after.
type DeclareLost struct {
	// Epoch is as in OpenInquiry.
	Epoch uint64
	// Inquiry is the number that OpenInquiry was given.
	Inquiry  uint64
	Payloads []wire.Digest
	// Time only dates the audit log.
	Time time.Time
}

// Losses is what the state knows of payloads that are, or may be, on no node.
type Losses struct {
	// Inquiries are those that are open, at most one for each node. The list and the inquiries' payloads are
	// replaced and never modified, because Changes shares them.
	Inquiries []Inquiry `json:",omitempty"`
	// LastInquiry is the number of the last one opened. A repeat of an OpenInquiry gets a new number, so it
	// cannot bring back, under the old number, a payload that has been struck off.
	LastInquiry uint64 `json:",omitempty"`
	// LostReceipts counts the receipts that have ever been declared lost.
	LostReceipts uint64 `json:",omitempty"`
	// LastLostMs is the ledger's clock when the last of them was, and LastLost is that receipt.
	LastLostMs uint64         `json:",omitempty"`
	LastLost   wire.ReceiptID `json:",omitzero"`
	// UnsavedPayloads has a bit for each live receipt, in the order of EachLive: see EndReplay. It is empty in a cluster that serves.
	UnsavedPayloads []byte `json:",omitempty"`
}

// Inquiry lists payloads that a node may be about to declare lost.
type Inquiry struct {
	Number   uint64
	By       string
	OpenedMs uint64
	// Payloads is sorted. It has only those that no site has sent again since the inquiry was opened.
	Payloads []wire.Digest
}

func compareDigests(a, b wire.Digest) int { return bytes.Compare(a[:], b[:]) }

func (q *Inquiry) concerns(d wire.Digest) bool {
	_, found := slices.BinarySearchFunc(q.Payloads, d, compareDigests)
	return found
}

// UnderInquiry says whether a node may be about to declare a payload lost.
func (s *State) UnderInquiry(d wire.Digest) bool {
	return slices.ContainsFunc(s.Inquiries, func(q Inquiry) bool { return q.concerns(d) })
}

// IsLive says whether an upload is a retry of one whose receipt the shard's newest version lists.
func (s *State) IsLive(u *Upload) bool {
	if int(u.Exchange) >= len(s.Exchanges) || u.Shard >= s.Exchanges[u.Exchange].Shards {
		return false
	}
	sh := &s.Exchanges[u.Exchange].shards[u.Shard]
	i, found := sh.find(u.Site)
	if !found {
		return false
	}
	r := sh.receipt(i)
	return r.Status == Live && r.Revision == u.Revision && r.Digest == u.Digest
}

// openInquiry takes the place of any inquiry by the same node, and returns the new one's number.
func (s *State) openInquiry(c *OpenInquiry) uint64 {
	if s.IncarnationIsProvisional && s.Level >= wire.Level3 { // a loss makes versions, and none may be numbered yet
		return 0
	}
	s.closeInquiries(func(q Inquiry) bool { return q.By == c.By })
	s.LastInquiry++
	s.Inquiries = append(slices.Clip(s.Inquiries), Inquiry{
		Number:   s.LastInquiry,
		By:       c.By,
		OpenedMs: s.ClockMs,
		Payloads: slices.SortedFunc(slices.Values(c.Payloads), compareDigests),
	})
	return s.LastInquiry
}

func (s *State) closeInquiries(which func(Inquiry) bool) {
	if slices.ContainsFunc(s.Inquiries, which) {
		s.Inquiries = slices.DeleteFunc(slices.Clone(s.Inquiries), which)
	}
}

// strikeOff takes the payloads of a record out of every inquiry. Whatever the verdicts on its uploads
// are, their bytes have just been synced on a majority.
func (s *State) strikeOff(uploads []Upload) {
	if len(s.Inquiries) == 0 {
		return
	}
	arrived := map[wire.Digest]bool{}
	for i := range uploads {
		if s.UnderInquiry(uploads[i].Digest) {
			arrived[uploads[i].Digest] = true
		}
	}
	if len(arrived) == 0 {
		return
	}
	s.Inquiries = slices.Clone(s.Inquiries)
	for i := range s.Inquiries {
		q := &s.Inquiries[i]
		q.Payloads = slices.DeleteFunc(slices.Clone(q.Payloads), func(d wire.Digest) bool { return arrived[d] })
	}
}

// declareLost ends every use of the payloads that are still under the inquiry, and returns the receipts that
// were live. Several receipts, of any site, shard or exchange, can have the same content; they all end.
func (s *State) declareLost(c *DeclareLost) []wire.ReceiptID {
	concluded := func(q Inquiry) bool { return q.Number == c.Inquiry }
	at := slices.IndexFunc(s.Inquiries, concluded)
	if at < 0 {
		return nil
	}
	gone := map[wire.Digest]bool{}
	for _, d := range c.Payloads {
		if s.Inquiries[at].concerns(d) {
			gone[d] = true
		}
	}
	s.closeInquiries(concluded)
	return s.lose(gone, c.Time)
}

// lose ends every use of some payloads, and returns the receipts that were live.
func (s *State) lose(gone map[wire.Digest]bool, at time.Time) []wire.ReceiptID {
	if len(gone) == 0 {
		return nil
	}
	var lost []wire.ReceiptID
	for _, e := range s.Exchanges {
		lost = append(lost, e.loseReceipts(gone, at)...)
		// A node would otherwise wait for these payloads, and not be in sync, until their windows closed.
		// A receipt that had ended before keeps its status.
		e.releaseEarly(func(p Payload) bool { return gone[p.Digest] }, s.KeptUntilMs(), 0)
	}
	if len(lost) > 0 {
		s.LostReceipts += uint64(len(lost))
		s.LastLostMs = s.ClockMs
		s.LastLost = lost[len(lost)-1]
	}
	return lost
}

// loseReceipts takes the live receipts whose content is gone out of their shards, in one new version of each.
func (e *Exchange) loseReceipts(gone map[wire.Digest]bool, at time.Time) (lost []wire.ReceiptID) {
	named, counts := map[uint32][]string{}, map[uint32]int{}
	for number := range e.Shards {
		sh := &e.shards[number]
		before := len(lost)
		for i, r := range e.liveSlots(sh) {
			if !gone[r.Digest] {
				continue
			}
			if len(lost) == before {
				e.newVersion(sh)
			}
			e.end(number, i, Lost)
			id := wire.ReceiptID{Exchange: e.Name, Shard: number, Version: r.Version, Site: e.TestedName(r.Site)}
			lost = append(lost, id)
			counts[r.Site]++
			if counts[r.Site] <= mostLossesNamed || e.state.Level < wire.Level3 {
				named[r.Site] = append(named[r.Site], id.String())
			}
		}
		// The new version is of this generation, so it must not list what was kept past the staleness bound.
		if len(lost) > before && sh.mayHoldStale {
			e.expire(number)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(named)) {
		site, receipts := e.TestedSite(id), named[id]
		site.LostReceipts += uint64(counts[id])
		e.saveSite(id)
		what := fmt.Sprintf("%s: lost, because no node has the content: %s", site.Name, strings.Join(receipts, ", "))
		if more := counts[id] - len(receipts); more > 0 {
			what += fmt.Sprintf(" and %d more", more)
		}
		e.state.log(&AdminOp{Time: at, By: Principal{Name: "the cluster"}, Exchange: e.Name}, what)
	}
	return lost
}

// LostSlots gives a site's lost receipts, by shard, except those that a later upload has made up for or an erasure has ended.
func (e *Exchange) LostSlots(id uint32) []Row { return e.lostSlots(e.TestedSite(id), id) }

func (e *Exchange) lostSlots(site *Site, id uint32) (lost []Row) {
	if site.LostReceipts == 0 {
		return nil
	}
	for number := range e.Shards {
		sh := &e.shards[number]
		i, found := e.findSlot(sh, id)
		if !found || sh.receipt(i).Status != Lost {
			continue
		}
		if erased := sh.receipt(i).AcceptedAtS < site.ReleasedBeforeS; !erased || e.state.Level < wire.Level1 {
			lost = append(lost, Row{Exchange: e.ID, Shard: number, Receipt: *sh.receipt(i)})
		}
	}
	return lost
}

// EachLive reports every receipt that a newest version lists. The row has no weights.
func (s *State) EachLive(report func(Row)) {
	for _, e := range s.Exchanges {
		for number := range e.Shards {
			for _, r := range e.liveSlots(&e.shards[number]) {
				report(Row{Exchange: e.ID, Shard: number, Receipt: *r})
			}
		}
	}
}
