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

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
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

// past gives the operations of the first incarnation.
func (l *Load) past() []*record.Op {
	return slices.DeleteFunc(slices.Clone(l.Record.Snapshot()), func(op *record.Op) bool { return op.Sequel > 0 })
}

func (l *Load) begin(sequel record.Sequel) {
	l.Record.Sequels = append(l.Record.Sequels, sequel)
	for i, x := range l.Record.Exchanges {
		l.listed[i] = newListed(x.Shards)
	}
}

// CaughtUp gives the last time before another at which a node is known to have had all that anybody had seen.
func (l *Load) CaughtUp(node int, before float64) (t float64) {
	for _, op := range l.past() {
		if op.Kind == record.Instant && op.Form == "" && op.Reason == "" && op.Node == node && op.End < before {
			t = max(t, op.Start)
		}
	}
	return t
}

// Press begins a sequel, and applies a load from before its override until some seconds after it.
// Beside new uploads, it keeps sending those that were under way when the survivor was stopped.
func (l *Load) Press(ctx context.Context, sequel record.Sequel, override func(context.Context) error) error {
	past := l.past()
	l.begin(sequel)
	l.clocks[record.Busy].Store(1)
	loading, stop := context.WithCancel(ctx)
	for site := range l.options.Sites {
		l.work.Go(func() { l.playSite(loading, site) })
	}
	for node := range l.Record.Nodes {
		l.work.Go(func() { l.playPulse(loading, node) })
		l.work.Go(func() { l.playClock(loading, record.Busy, node, 40*time.Millisecond) })
	}
	for _, exchange := range l.lasting() {
		for site, uploads := range sentBySite(past, exchange, sequel.From-0.5, sequel.To+0.5) {
			l.work.Go(func() {
				for try := site; rest(loading, 500*time.Millisecond); try++ {
					l.send(exchange, try%l.Record.Nodes, uploads, "")
				}
			})
		}
	}
	f := record.Fault{Name: sequel.Name, Begin: record.Now(), NoMajority: true}
	err := override(ctx)
	f.End = record.Now()
	l.Record.Faults = append(l.Record.Faults, f)
	rest(ctx, 4*time.Second)
	stop()
	l.work.Wait()
	return err
}

// firstRevision keeps each incarnation's new uploads apart from those of the others.
func (l *Load) firstRevision() int { return len(l.Record.Sequels) * 100_000 }

// Resume does what sites do when the cluster has begun a new incarnation: it finds what is left, and sends the rest again.
// Then come the faults of meanwhile, and the record of that incarnation is completed as the first was.
func (l *Load) Resume(ctx context.Context, admin *api.Client, sequel record.Sequel, meanwhile func() error) error {
	past := l.past()
	var now struct {
		Incarnation int `json:"history"`
	}
	if err := admin.Insist(ctx, 0, func(node int) error {
		return admin.JSON(node, "GET", api.Path(l.Record.Exchanges[record.Busy].Name, "/generation"), nil, &now)
	}); err != nil {
		return err
	}
	if l.admin = admin; !sequel.Struck { // or Press has begun it
		l.begin(sequel)
	}
	l.Record.Sequels[len(l.Record.Sequels)-1].Incarnation = now.Incarnation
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

// findKept finds each shard's last version of the old incarnation, and how many after it were in doubt.
func (l *Load) findKept(q *questions, _ []*record.Op, _ record.Sequel) {
	for _, exchange := range l.lasting() {
		q.ask(func(node int) error { _, err := l.instant(exchange, node); return err })
		l.kept[exchange] = make([]int, l.Record.Exchanges[exchange].Shards)
		l.doubted[exchange] = make([]int, len(l.kept[exchange]))
		for shard := range l.kept[exchange] {
			q.Go(func() error {
				lacks := func(number int) bool {
					return l.admin.Insist(q.ctx, shard, func(node int) error {
						_, err := l.read(exchange, node, shard, number, "none", api.Version{})
						return err
					}) != nil
				}
				l.kept[exchange][shard] = sort.Search(record.IncarnationSpan-1, func(i int) bool { return lacks(i + 1) })
				for !lacks(l.sequel().FirstInDoubt() + l.doubted[exchange][shard]) {
					l.doubted[exchange][shard]++
				}
				return nil
			})
		}
	}
}

// askAgain tries what was settled before the new incarnation's instant: the last receipts' statuses, the last models, and revoked tokens.
func (l *Load) askAgain(q *questions, past []*record.Op, sequel record.Sequel) {
	asked := map[string]int{}
	for _, op := range slices.Backward(past) {
		if op.Reason != "" || op.Kind == record.Send && op.Exchange == record.Brief {
			continue
		}
		if op.End > sequel.From {
			// Its number may have been given up, or been in doubt. It must then name nothing.
			if op.Kind == record.Send && op.End < sequel.To+3 && sequel.Struck {
				q.ask(func(node int) error { return l.about(record.ReceiptStatus, node, op) })
			}
			continue
		}
		switch asked[op.Kind]++; {
		case op.Kind == record.Send && asked[op.Kind] < 5000:
			q.ask(func(node int) error { return l.about(record.ReceiptStatus, node, op) })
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

// scoreAnew has a new model of each site scored and listed. Its calibration must not get an id that the old incarnation gave to another.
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

// lasting names the exchanges of which the present incarnation can still be asked everything.
func (l *Load) lasting() []int {
	if len(l.Record.Sequels) > 0 {
		return []int{record.Busy, record.Pulse}
	}
	return []int{record.Busy, record.Pulse, record.Brief}
}

// following gives the number of a shard's next version.
func (l *Load) following(exchange, shard, number int) int {
	if len(l.Record.Sequels) == 0 {
		return number + 1
	}
	if number == l.kept[exchange][shard] {
		number = l.sequel().FirstInDoubt() - 1
	}
	if number == l.sequel().FirstInDoubt()-1+l.doubted[exchange][shard] {
		return l.sequel().Incarnation * record.IncarnationSpan
	}
	return number + 1
}

func (l *Load) sequel() record.Sequel { return l.Record.Sequels[len(l.Record.Sequels)-1] }
