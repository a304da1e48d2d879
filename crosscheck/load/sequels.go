package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/logitx/crosscheck/api"
	"github.com/lanternway/logitx/crosscheck/record"
)

// playBackups takes one backup after another, each at the next node. Each is read only after a wait, in which faults may strike.
func (l *Load) playBackups(ctx context.Context, pace string, wait time.Duration) {
	admin := l.admin.Patient()
	for n := 0; rest(ctx, 2*l.options.Period); n++ {
		op := &record.Op{Kind: record.Backup, Node: n % l.Record.Nodes, Start: record.Now(), Form: pace,
			ID: filepath.Join(l.options.Backups, fmt.Sprint(pace, "-backup-", n))}
		stream, err := admin.Backup(op.Node)
		if err == nil {
			rest(ctx, wait)
			err = save(stream, op.ID)
		}
		l.finish(op, err)
	}
	time.Sleep(2 * l.options.Period) // for the last generation to end, so that the record has every version that a sequel can
}

func save(stream api.Stream, path string) error {
	file, err := os.Create(path)
	out := bufio.NewWriter(file)
	return errors.Join(err, stream.Save(out), out.Flush(), file.Close())
}

// Resume does what sites do when the cluster has begun a new history: it finds what is left, and sends the rest again.
// Then come the faults of meanwhile, and the record of that history is completed as the first was.
func (l *Load) Resume(ctx context.Context, admin *api.Client, sequel record.Sequel, meanwhile func() error) error {
	past := slices.DeleteFunc(slices.Clone(l.Record.Snapshot()), func(op *record.Op) bool { return op.Sequel > 0 })
	var now struct{ History int }
	if err := admin.Insist(ctx, 0, func(node int) error {
		return admin.JSON(node, "GET", api.Path(l.Record.Exchanges[record.Busy].Name, "/generation"), nil, &now)
	}); err != nil {
		return err
	}
	sequel.History, l.admin = now.History, admin
	l.Record.Sequels = append(l.Record.Sequels, sequel)
	for i, x := range l.Record.Exchanges {
		l.listed[i] = newListed(x.Shards)
	}
	for _, step := range []func(*questions, []*record.Op, record.Sequel){l.findKept, l.askAgain, l.sendAgain, l.scoreAnew} {
		q := l.questions(ctx)
		if step(q, past, sequel); q.Wait() != nil {
			return q.Wait()
		}
	}
	if err := meanwhile(); err != nil {
		return err
	}
	return l.Settle(ctx)
}

// findKept finds each shard's last version of the old history.
func (l *Load) findKept(q *questions, _ []*record.Op, _ record.Sequel) {
	for _, exchange := range l.lasting() {
		q.ask(func(node int) error { _, err := l.instant(exchange, node); return err })
		l.kept[exchange] = make([]int, l.Record.Exchanges[exchange].Shards)
		for shard := range l.kept[exchange] {
			q.Go(func() error {
				l.kept[exchange][shard] = sort.Search(record.HistorySpan-1, func(i int) bool {
					return l.admin.Insist(q.ctx, shard, func(node int) error {
						_, err := l.read(exchange, node, shard, i+1, "none", api.Version{})
						return err
					}) != nil
				})
				return nil
			})
		}
	}
}

// askAgain tries what was settled before the new history's instant: the last receipts' fates, the last models, and revoked tokens.
func (l *Load) askAgain(q *questions, past []*record.Op, sequel record.Sequel) {
	asked := map[string]int{}
	for _, op := range slices.Backward(past) {
		if op.Reason != "" || op.End > sequel.From || op.Kind == record.Send && op.Exchange == record.Brief {
			continue
		}
		switch asked[op.Kind]++; {
		case op.Kind == record.Send && asked[op.Kind] < 5000:
			q.ask(func(node int) error { return l.about(record.Fate, node, op) })
		case op.Kind == record.Model && asked[op.Kind] < 500:
			q.ask(func(node int) error {
				l.number(node, op.Site, api.Model{ID: op.Model, Revision: op.Revision, Generation: op.Generation})
				return nil
			})
		case op.Kind == record.Revoke:
			x := l.Record.Exchanges[record.Busy].Name
			reader := l.readers[record.Busy].Sharing(l.founder.TokenOf(x, op.ID))
			q.ask(func(node int) error {
				try := &record.Op{Kind: record.Revoked, Node: node, Start: record.Now(), ID: op.ID}
				_, err := reader.Get(node, api.Path(x, ""))
				return l.finish(try, err)
			})
		}
	}
}

// sendAgain repeats the uploads from around the instant. Some were kept, and others get their second receipts.
func (l *Load) sendAgain(q *questions, past []*record.Op, sequel record.Sequel) {
	for _, exchange := range l.lasting() {
		for _, uploads := range sentBySite(past, exchange, sequel.From-1, sequel.From+4) {
			for chunk := range slices.Chunk(uploads, 256) {
				q.ask(func(node int) error { l.send(exchange, node, chunk, ""); return nil })
			}
		}
	}
}

// scoreAnew has a new model of each site scored and listed. Its calibration must not get an id that the old history gave to another.
func (l *Load) scoreAnew(q *questions, _ []*record.Op, _ record.Sequel) {
	const aboveAllBefore = 10_000_000
	for site := range l.options.Sites {
		q.ask(func(node int) error {
			now, err := l.instant(record.Busy, node)
			if err != nil {
				return err
			}
			u := record.Upload{Site: site, Shard: site % l.options.Shards, Revision: aboveAllBefore + len(l.Record.Sequels), Generation: now.Clock}
			l.score(record.Busy, node, u)
			l.send(record.Busy, node, []record.Upload{u}, "")
			return nil
		})
	}
}

// lasting names the exchanges of which the present history can still be asked everything.
func (l *Load) lasting() []int {
	if len(l.Record.Sequels) > 0 {
		return []int{record.Busy, record.Pulse}
	}
	return []int{record.Busy, record.Pulse, record.Brief}
}

// following gives the number of a shard's next version.
func (l *Load) following(exchange, shard, number int) int {
	if n := len(l.Record.Sequels); n > 0 && number == l.kept[exchange][shard] {
		number = l.Record.Sequels[n-1].History * record.HistorySpan
	}
	return number + 1
}
