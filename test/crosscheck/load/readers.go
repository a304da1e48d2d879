package load

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// playClock keeps asking one node for the generation, which sites then use.
func (l *Load) playClock(ctx context.Context, exchange, node int, every time.Duration) {
	for rest(ctx, every) {
		if op, err := l.instant(exchange, node); err == nil {
			l.clocks[exchange].Store(max(l.clocks[exchange].Load(), int64(op.Clock)))
		}
	}
}

// playStatus keeps asking one node what it has to say for itself.
func (l *Load) playStatus(ctx context.Context, node int) {
	for rest(ctx, 500*time.Millisecond) {
		op := &record.Op{Kind: record.Status, Node: node, Start: record.Now()}
		var status struct {
			Serving, Healthy bool
			Survives         int
			Summary          []string
			Nodes            []struct {
				Address string
				Full    bool `json:"disk_full"`
				Lost    int  `json:"lost_payloads"`
				Slow    string
			}
		}
		err := l.admin.JSON(node, "GET", "/v1/status", nil, &status)
		op.Serving, op.Healthy, op.Survives, op.Detail = status.Serving, status.Healthy, status.Survives, strings.Join(status.Summary, " ")
		for _, n := range status.Nodes {
			if n.Slow != "" {
				op.Slow = append(op.Slow, slices.Index(l.admin.Addresses, n.Address))
			}
			if op.Lost += n.Lost; n.Full {
				op.Full = append(op.Full, slices.Index(l.admin.Addresses, n.Address))
			}
		}
		l.finish(op, err)
	}
}

// receiptBefore finds the last receipt of the busy exchange up to a place in the record, or nil.
func receiptBefore(ops []*record.Op, i int) *record.Op {
	for ; i >= 0; i-- {
		if ops[i].Kind == record.Send && ops[i].Reason == "" && ops[i].Exchange == record.Busy {
			return ops[i]
		}
	}
	return nil
}

// playLateReader asks for what is about to be freed, or just has been: versions and uploads that are about as old as the payload retention.
func (l *Load) playLateReader(ctx context.Context, node int) {
	random := l.random(-16 - node*16)
	for rest(ctx, 20*time.Millisecond) {
		ops, then := l.Record.Snapshot(), record.Now()-l.options.PayloadRetention.Seconds()+1.5*random.Float64()-0.5
		receipt := receiptBefore(ops, sort.Search(len(ops), func(i int) bool { return ops[i].End > then })-1)
		if receipt == nil {
			continue
		}
		switch random.IntN(5) {
		case 0, 1:
			l.read(record.Busy, node, receipt.Shard, receipt.Version, "exact", api.Version{})
		case 2:
			l.exportShard(node, receipt.Shard, receipt.Version)
		case 3:
			l.about(record.Content, node, receipt)
		case 4:
			l.askRevision(node, receipt.Upload)
		}
	}
}

// playReader asks one node about receipts, mostly those that some node has only just issued.
func (l *Load) playReader(ctx context.Context, node, reader int) {
	random := l.random(-1 - node*16 - reader)
	var held api.Version
	for rest(ctx, 10*time.Millisecond) {
		ops := l.Record.Snapshot()
		receipt := receiptBefore(ops, len(ops)-1-[]int{0, 0, random.IntN(20000), random.IntN(len(ops) + 1)}[random.IntN(4)])
		if receipt == nil {
			continue
		}
		form := []string{"exact", "exact", "exact", "none", "none", "compact"}[random.IntN(6)]
		switch n := random.IntN(200); {
		case n < 8:
			l.readMany(node, []int{receipt.Shard, (receipt.Shard + 5) % l.options.Shards, (receipt.Shard + l.options.Shards - 1) % l.options.Shards})
		case n < 50:
			l.read(record.Busy, node, receipt.Shard, 0, form, api.Version{})
		case n < 80:
			held, _ = l.read(record.Busy, node, random.IntN(l.options.Shards), 0, "exact", api.Version{})
		case n < 100:
			l.read(record.Busy, node, held.Shard, 0, "exact", held)
		case n < 135:
			l.read(record.Busy, node, receipt.Shard, receipt.Version+random.IntN(2), form, api.Version{})
		case n < 165:
			l.about(record.ReceiptStatus, node, receipt)
		case n < 180:
			l.about(record.Content, node, receipt)
		case n < 199:
			l.lookUp(record.Busy, node, []record.Upload{receipt.Upload})
		case reader == 0:
			l.export(l.readers[record.Busy].Beside(l.admin), node, "", func() {})
		}
	}
}

// playWithdrawals withdraws every other site once, erases half of those, and soon admits each again. If the withdrawal took several
// tries it stays, because an earlier try might still take effect after the undoing.
func (l *Load) playWithdrawals(ctx context.Context) {
	for site := 1; site < l.options.Sites && rest(ctx, 2*l.options.Period); site += 2 {
		if l.withdraw(ctx, record.Withdraw, site) == 1 && rest(ctx, 2*l.options.Period) {
			l.withdraw(ctx, record.Readmit, site)
		}
	}
}

func (l *Load) withdraw(ctx context.Context, kind string, site int) (tries int) {
	op := &record.Op{Kind: kind, Node: -1, Start: record.Now(), Upload: record.Upload{Site: site}, Erase: kind == record.Withdraw && site%4 == 1}
	path := api.Path(l.Record.Exchanges[record.Busy].Name, "/sites/%s", record.SiteName(site))
	l.finish(op, l.admin.Insist(ctx, site/2, func(node int) error {
		tries++
		return l.admin.JSON(node, "PATCH", path, api.Object{"withdraw": kind == record.Withdraw, "erase": op.Erase}, nil)
	}))
	return tries
}

// playTokens enrols a reader, tries its token at every node, revokes or replaces it, and tries it again.
func (l *Load) playTokens(ctx context.Context) {
	x := l.Record.Exchanges[record.Busy].Name
	for n := 0; rest(ctx, l.options.Period/2); n++ {
		name := fmt.Sprint("passing-", n)
		reader := l.admin.As(l.admin.TokenOf(x, name))
		try := func(kind string) {
			done := make(chan error, l.Record.Nodes)
			for node := range l.Record.Nodes {
				l.work.Go(func() {
					op := &record.Op{Kind: kind, Node: node, Start: record.Now(), ID: name}
					_, err := reader.Get(node, api.Path(x, "%s", []string{"", "/generation", "/shards"}[n%3]))
					done <- l.finish(op, err)
				})
			}
			<-done
		}
		if l.admin.Insist(ctx, n, func(node int) error { return l.admin.Enrol(node, x, "reader", name) }) != nil {
			continue
		}
		try(record.Enrolled)
		rest(ctx, l.options.Period/4)
		change := []api.Object{{"revoke": true}, {"token_hash": api.Digest([]byte(reader.Token + "2"))}}[n%2]
		ending := &record.Op{Kind: record.Revoke, Node: -1, Start: record.Now(), ID: name}
		if l.finish(ending, l.admin.Insist(ctx, n+1, func(node int) error {
			return l.admin.JSON(node, "PATCH", api.Path(x, "/readers/%s", name), change, nil)
		})) == nil {
			try(record.Revoked)
		}
	}
}
