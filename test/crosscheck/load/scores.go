package load

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// calibrationsAtOnce is the most that one request may ask for.
const calibrationsAtOnce = 256

// score sends the predictions of an upload's model, once.
func (l *Load) score(exchange, node int, u record.Upload) {
	x := l.Record.Exchanges[exchange]
	model := record.Upload{Site: u.Site, Revision: u.Revision, Generation: u.Generation}
	op := &record.Op{Kind: record.Score, Exchange: exchange, Node: node, Start: record.Now(), Upload: model}
	modelStatus, err := l.sites[exchange][u.Site].Score(node, x.Name, "initial", x.Predictions(model))
	op.Given = modelStatus.ScoredRevision
	l.finish(op, err)
}

// scoreFirst waits only a moment for the score. So a fault holds up no upload, and some uploads race their scores.
func (l *Load) scoreFirst(exchange, node int, u record.Upload) {
	done := make(chan struct{})
	l.work.Go(func() {
		l.score(exchange, node, u)
		close(done)
	})
	select {
	case <-done:
	case <-time.After(50 * time.Millisecond):
	}
}

// listed remembers what one exchange's lists have shown, so that the record need not repeat it for every read.
type listed struct {
	shards []shardLines

	mu      sync.Mutex
	named   []int // calibrations, in the order in which they were first seen
	isNamed map[int]bool
}

type shardLines struct {
	sync.Mutex
	seen map[line]bool
}

type line struct {
	version, calibration int
	positives, quality   string
}

func newListed(shards int) *listed {
	l := &listed{shards: make([]shardLines, shards), isNamed: map[int]bool{0: true}}
	for i := range l.shards {
		l.shards[i].seen = map[line]bool{}
	}
	return l
}

func (l *listed) name(calibration int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isNamed[calibration] {
		l.isNamed[calibration] = true
		l.named = append(l.named, calibration)
	}
}

func (l *listed) calibrations() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.named
}

// noteLines records what is new in the list that a read gave.
func (l *Load) noteLines(read *record.Op, v api.Version) {
	listed := l.listed[read.Exchange]
	shard := &listed.shards[v.Shard]
	shard.Lock()
	defer shard.Unlock()
	for _, e := range v.List {
		shown := line{e.Version, e.Calibration, string(e.Positives), string(e.Quality)}
		if shard.seen[shown] {
			continue
		}
		shard.seen[shown] = true
		l.Record.Add(&record.Op{Kind: record.Line, Exchange: read.Exchange, Node: -1, Start: read.Start,
			Upload:  record.Upload{Site: record.SiteNumber(e.Site), Shard: v.Shard, Revision: e.Revision},
			Version: e.Version, Calibration: e.Calibration, Positives: bytes.Clone(e.Positives), Quality: bytes.Clone(e.Quality)})
		listed.name(e.Calibration)
	}
}

// playCalibrations asks one node for each calibration soon after a list has named it.
func (l *Load) playCalibrations(ctx context.Context, node int) {
	var fetched [3]int
	for rest(ctx, 200*time.Millisecond) {
		for exchange, listed := range l.listed {
			ids := listed.calibrations()[fetched[exchange]:]
			ids = ids[:min(len(ids), calibrationsAtOnce)]
			if len(ids) > 0 && l.fetchCalibrations(exchange, node, ids) == nil {
				fetched[exchange] += len(ids)
			}
		}
	}
}

func (l *Load) fetchCalibrations(exchange, node int, ids []int) error {
	op := record.Op{Kind: record.Calibration, Exchange: exchange, Node: node, Start: record.Now()}
	given, err := l.readers[exchange].Calibrations(node, l.Record.Exchanges[exchange].Name, ids)
	if err != nil {
		return l.finish(&op, err)
	}
	l.noteCalibrations(op, ids, given)
	return nil
}

// noteCalibrations records an operation for each calibration that a request should have given.
func (l *Load) noteCalibrations(request record.Op, ids []int, given map[int][]byte) {
	for _, id := range ids {
		l.Record.Add(&record.Op{Kind: record.Calibration, Exchange: request.Exchange, Node: request.Node, Start: request.Start, Calibration: id, Map: given[id]})
	}
}
