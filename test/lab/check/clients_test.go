package check

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

var errSilence = errors.New("no answer")

// Seeds from firstScored on have a validation set, and some have more sites or more items.
const firstScored = 60

func testHeader(seed uint64) history.Header {
	h := history.Header{Seed: seed, Nodes: 3, Start: time.Unix(1e9, 0), Exchange: wire.Settings{
		Name: "x", Classes: []string{"a", "b", "c"}, Shards: 4, ItemsPerShard: 3,
		GenerationPeriod: wire.Duration(time.Second), StalenessBound: new(uint32(3)), HalfLife: new(uint32(seed % 4)),
		SiteQuotaBytes: 1 << 30, PositivesCap: []uint32{1024, 4, 32}[seed%3], ReceiptRetention: wire.Duration(6 * time.Second), PayloadRetention: wire.Duration(2 * time.Second),
	}}
	sites, hospitals := 6, []int{3, 0, 4, 1, 2}[seed%5]
	h.Realistic = seed%2 == 0
	if seed >= firstScored {
		h.ValidationItems = 60
		if seed%4 == 2 {
			sites, hospitals = 22, 20 // so many that they are grouped
		}
		if seed%3 == 0 {
			h.Exchange.ItemsPerShard = 211 // many words, and part of one
		}
	}
	for i := range sites {
		h.Sites = append(h.Sites, history.Site{Name: fmt.Sprint("site-", i), Hospital: i < hospitals, Region: fmt.Sprint(i % 3)})
	}
	return h
}

// clients do everything that clients can to a model, in random order, and record it.
type clients struct {
	*model
	*rand.Rand
	// recorders has one for each load machine, and skews how far its clock is ahead.
	recorders []*history.Recorder
	skews     []time.Duration
	// lossy loses requests and answers, and delivers some requests long after their senders gave up.
	lossy         bool
	sent, delayed []history.Upload
}

func newClients(seed uint64, bug string, skews ...time.Duration) *clients {
	c := &clients{Rand: rand.New(rand.NewPCG(seed, 0)), skews: append([]time.Duration{0}, skews...)}
	h := testHeader(seed)
	c.model = &model{
		Header: h, generation: 1, withdrawn: map[uint32]bool{}, versions: make([][]modelVersion, h.Exchange.Shards),
		buggy: func(name string) bool { return name == bug && c.IntN(4) == 0 },
	}
	h.ClockError = wire.Duration(100 * time.Millisecond)
	for range c.skews {
		c.recorders = append(c.recorders, history.NewRecorder(h))
	}
	return c
}

// call is one that takes effect now, from the machine of the given client.
func (c *clients) call(client uint32) (*history.Recorder, history.Call) {
	delay := func() time.Duration { return time.Duration(c.Int64N(int64(time.Millisecond) << c.IntN(9))) }
	machine := int(client) % len(c.recorders)
	now := c.now + c.skews[machine]
	return c.recorders[machine], history.Call{Sent: now - delay(), Done: now + delay(), Node: uint16(1 + c.IntN(c.Nodes))}
}

func (c *clients) run(steps int, withdrawals bool) *history.Record {
	for step := range steps {
		c.advance(c.now + time.Duration(c.Int64N(int64(20*time.Millisecond))))
		switch n := c.IntN(100); {
		case withdrawals && step == steps/2:
			c.withdraw(0)
			rec, call := c.call(0)
			rec.Withdrawal(call, 0, nil)
		case n < 20 || len(c.receipts) == 0:
			u := c.fresh()
			c.scoreOften(u)
			c.upload(u)
		case n < 22:
			u := c.sent[len(c.sent)-1]
			u.Flaw = history.OtherContent
			c.upload(u)
		case n < 35:
			c.upload(c.sent[len(c.sent)-1-c.IntN(min(len(c.sent), 2<<c.IntN(9)))])
		case n < 40:
			u := c.sent[len(c.sent)-1-c.IntN(min(len(c.sent), 50))]
			rec, call := c.call(u.Site)
			rec.Lookup(call, u, c.submit(u, true), nil)
		case n < 42 && len(c.delayed) > 0:
			c.submit(c.delayed[0], false)
			c.delayed = c.delayed[1:]
		case n < 50:
			r := c.receipts[len(c.receipts)-1-c.IntN(min(len(c.receipts), 2<<c.IntN(8)))]
			rec, call := c.call(r.Site)
			receiptStatus, err := c.receiptStatus(r)
			rec.ReceiptStatus(call, r.Site, r.Shard, r.version, receiptStatus, err)
		case n < 65:
			g := c.generation
			if g > 1 && c.buggy("goes back a generation") {
				g--
			}
			rec, call := c.call(c.Uint32())
			rec.Generation(call, wire.Generation{Generation: g, OldestAccepted: max(g, 4) - 3}, nil)
		default:
			c.readSome()
		}
	}
	return c.recorders[0].Record()
}

// shard is mostly the first, so that the last is quiet enough to expire whole.
func (c *clients) shard() uint32 { return uint32(c.IntN(1 + c.IntN(1+c.IntN(int(c.Exchange.Shards))))) }

func (c *clients) fresh() history.Upload {
	u := history.Upload{
		Site: uint32(c.IntN(len(c.Sites))), Shard: c.shard(), Revision: uint64(len(c.sent) + 1),
		Generation: uint32(max(1, int(c.generation)+1-c.IntN(6))),
	}
	if c.IntN(20) == 0 {
		u.Flaw = history.Malformed
	}
	c.sent = append(c.sent, u)
	return u
}

func (c *clients) upload(u history.Upload) {
	rec, call := c.call(u.Site)
	switch n := c.IntN(12); {
	case !c.lossy || n > 3:
		rec.Upload(call, u, c.submit(u, false), nil)
		return
	case n == 0:
		c.submit(u, false)
	case n == 1:
		c.delayed = append(c.delayed, u)
	case n == 2:
		c.submit(u, false)
		rec.Upload(call, u, refused(wire.NoQuorum), nil)
		return
	}
	rec.Upload(call, u, nil, errSilence)
}

func (c *clients) readSome() {
	shard, form, asked := c.shard(), wire.LabelForm(c.IntN(2)), uint64(0)
	if c.IntN(50) == 0 { // packing is slow under the race detector
		form = wire.CompactLabels
	}
	if c.IntN(4) == 0 {
		asked = uint64(max(1, len(c.versions[shard])+2-c.IntN(2<<c.IntN(8))))
	}
	v, err := c.read(shard, asked, form, c.IntN(4) > 0)
	if rec, call := c.call(c.Uint32()); asked != 0 && form == wire.NoLabels {
		rec.ReadList(call, shard, asked, v, err)
	} else {
		rec.Read(call, shard, asked, v, err)
	}
	if err == nil {
		c.fetchCalibrations(wire.CalibrationsOf(v.List))
	}
}
