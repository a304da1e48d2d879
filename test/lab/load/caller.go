package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// caller makes a client's calls, and records each try at each node.
type caller struct {
	l       *Load
	client  *client.Client
	limited bool
	// lists is nil for a client that always asks for whole lists.
	lists *client.Lists
}

// newCaller gives a client so much memory for the lists that it has read.
func (l *Load) newCaller(c *client.Client, listBytes int) caller {
	if l.WholeLists {
		return caller{l: l, client: c}
	}
	return caller{l: l, client: c, lists: client.NewLists(listBytes)}
}

// A run has few readers and may have thousands of sites.
const (
	readerListBytes = 64 << 20
	siteListBytes   = 2 << 20
)

// call describes a finished call for the record, and records its answer if that was garbled.
func (c caller) call(node int, sent, done time.Time, err error) history.Call {
	r := c.l.recorder
	call := history.Call{Sent: r.At(sent), Done: r.At(done), Node: uint16(node + 1), Limited: c.limited}
	if garbled, ok := errors.AsType[*client.Garbled](err); ok {
		r.Garbled(call, "%s", garbled.What)
	}
	return call
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// listTurns keeps the readers' work on long lists to half of this process's cores. A real reader has a machine of its
// own, but here thousands of its reads would keep the sites from running, and the cluster would be blamed for their waits.
var listTurns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// longList is how many lines take milliseconds to rebuild and to record.
const longList = 1024

// fetched is what the load keeps of a version that it has read.
type fetched struct {
	at time.Time
	// lists is true if the version lists the receipt that was looked for.
	lists bool
}

// fetch reads a version, and looks in it for the receipt with the given version.
func (c caller) fetch(ctx context.Context, route client.Route, q client.Query, receipt uint64) (fetched, error) {
	q.Lists = c.lists
	q.AdminToken = c.l.admin.Credentials().Token // the checker needs every weight of every list
	return client.Along(ctx, c.client, route, func(ctx context.Context, node int) (fetched, error) {
		buf := buffers.Get().(*bytes.Buffer)
		defer buffers.Put(buf)
		q, endTurn := q, func() {}
		defer func() { endTurn() }()
		var arrived time.Time
		q.Arrived = func(lines int) {
			arrived = time.Now()
			if lines >= longList {
				listTurns <- struct{}{}
				endTurn = func() { <-listTurns }
				c.l.lag.note(time.Since(arrived))
			}
		}
		sent := time.Now()
		v, err := c.client.VersionAt(ctx, node, c.l.Exchange, q, buf)
		f := fetched{at: time.Now()}
		record := c.l.recorder.Read
		if q.Number != 0 && q.Labels == wire.NoLabels {
			record = c.l.recorder.ReadList
		}
		record(c.call(node, sent, cmp.Or(arrived, f.at), err), q.Shard, q.Number, v, err)
		if err == nil && receipt != 0 {
			f.lists = v.Lists(receipt)
		}
		return f, err
	})
}

func (c caller) askGeneration(ctx context.Context, route client.Route) (wire.Generation, error) {
	return client.Along(ctx, c.client, route, func(ctx context.Context, node int) (wire.Generation, error) {
		sent := time.Now()
		g, err := c.client.GenerationAt(ctx, node, c.l.Exchange)
		c.l.recorder.Generation(c.call(node, sent, time.Now(), err), g, err)
		return g, err
	})
}

func (c caller) askReceiptStatus(ctx context.Context, route client.Route, r receipt) error {
	id := wire.ReceiptID{Exchange: c.l.Exchange, Shard: r.Shard, Version: r.version, Site: r.site.client.Credentials().Name}
	_, err := client.Along(ctx, c.client, route, func(ctx context.Context, node int) (*wire.ReceiptStatus, error) {
		sent := time.Now()
		receiptStatus, err := c.client.ReceiptStatusAt(ctx, node, id)
		c.l.recorder.ReceiptStatus(c.call(node, sent, time.Now(), err), r.Site, r.Shard, r.version, receiptStatus, err)
		return receiptStatus, err
	})
	return err
}

// unanswered returns err unless it is a refusal that is final or sets the request aside, which is an answer for the checker to judge.
func unanswered(err error) error {
	if wire.IsDecided(err) {
		return nil
	}
	return err
}
