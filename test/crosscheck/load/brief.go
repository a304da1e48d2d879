package load

import (
	"context"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// Each shard of the brief exchange has sites of its own. The later ones upload seldom, so that their receipts expire.
const briefSites = 4

// playBrief writes to one shard of the exchange that forgets. It goes step by step, and sees each step through,
// because nothing can be looked up at the end. The cluster numbers its models.
func (l *Load) playBrief(ctx context.Context, shard int) {
	random := l.random(1<<20 + shard)
	var models []api.Model
	var receipts []*record.Op
	var sites []int
	given, fetched := map[int]int{}, 0
	for n := 1; rest(ctx, 150*time.Millisecond); n++ {
		site, node := shard*briefSites+min(briefSites-1, int(random.ExpFloat64())), random.IntN(l.Record.Nodes)
		model := api.Model{ID: int(random.Int64()), Revision: 1e6 + n, Generation: max(1, int(l.clocks[record.Brief].Load())-random.IntN(3))}
		if random.IntN(2) == 0 { // otherwise the site's disk has been put back, and it counts from the start
			model.Revision += given[site] / 1e6 * 1e6
		}
		numbered := l.race(node, func(node int) *record.Op { return l.number(node, site, model) })
		if numbered == nil {
			return
		}
		given[site], models, sites = max(given[site], numbered.Given), append(models, model), append(sites, site)
		u := []record.Upload{{Site: site, Shard: shard, Revision: numbered.Given, Generation: model.Generation}}
		l.scoreFirst(record.Brief, node, u[0])
		sent := l.race(node+1, func(node int) *record.Op { return l.post(record.Brief, node, u, "")[0] })
		if sent == nil {
			return
		} else if sent.Reason == "" {
			receipts = append(receipts, sent)
		}
		// Expiries make versions too, also while uploads are refused.
		newest := l.race(node+2, func(node int) *record.Op { op, _ := l.instant(record.Brief, node); return op })
		for ; newest != nil && newest.Reason == "" && fetched < newest.Versions[shard]; fetched++ {
			number := fetched + 1
			l.race(node, func(node int) *record.Op {
				op, _, _ := l.fetch(record.Brief, node, shard, number, "none", api.Version{})
				return op
			})
		}
		// No site has had 1,024 models since this one.
		i := len(models) - 1 - random.IntN(min(len(models), 500))
		oldSite, oldModel, other := sites[i], models[i], random.IntN(l.Record.Nodes)
		l.work.Go(func() { l.number(other, oldSite, oldModel) })
		if len(receipts) > 0 {
			old, question := receipts[len(receipts)-1-random.IntN(min(len(receipts), []int{40, 200, 2000}[n%3]))], random.IntN(6)
			l.work.Go(func() { l.recall(other, old, question) })
		}
	}
}

// recall asks one of six questions about an earlier receipt.
func (l *Load) recall(node int, receipt *record.Op, question int) {
	switch u := []record.Upload{receipt.Upload}; question {
	case 0:
		l.send(receipt.Exchange, node, u, "")
	case 1:
		l.lookUp(receipt.Exchange, node, u)
	case 2, 3:
		l.about([]string{record.ReceiptStatus, record.Content}[question-2], node, receipt)
	default:
		l.read(receipt.Exchange, node, receipt.Shard, receipt.Version, []string{"none", "exact"}[question-4], api.Version{})
	}
}

func (l *Load) number(node, site int, model api.Model) *record.Op {
	op := &record.Op{Kind: record.Model, Exchange: record.Brief, Node: node, Start: record.Now(), Model: model.ID,
		Upload: record.Upload{Site: site, Revision: model.Revision, Generation: model.Generation}}
	n, err := l.sites[record.Brief][site].Number(node, l.Record.Exchanges[record.Brief].Name, 0, model)
	if err == nil {
		op.Given, op.Known, op.Clock, op.Addresses = n.Models[0].Revision, n.Models[0].Known, n.Generation, l.places(n.Addresses)
	}
	l.finish(op, err)
	return op
}

// race asks one more node every 200 ms, and gives the first answer. That is nil if there is none for two minutes.
func (l *Load) race(node int, call func(node int) *record.Op) *record.Op {
	answers := make(chan *record.Op, 600)
	for try := range cap(answers) {
		l.work.Go(func() {
			if op := call((node + try) % l.Record.Nodes); op.Answered() {
				answers <- op
			}
		})
		select {
		case op := <-answers:
			return op
		case <-time.After(200 * time.Millisecond):
		}
	}
	return nil
}
