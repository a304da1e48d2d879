package judge

import (
	"math"
	"sort"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

type identity struct{ site, shard, revision int }

func identityOf(u record.Upload) identity { return identity{u.Site, u.Shard, u.Revision} }

type receipt struct {
	record.Upload
	version int // its place in the shard's replay, which in a sequel is not the number that it is listed with
	entry   api.Entry
	digest  string
	sent    float64    // it cannot have counted before this
	known   float64    // and had by this
	line    *record.Op // the first that showed its calibration, positives and quality weights
	status  string
	end     int
}

type version struct {
	generation int
	list       []*receipt
	sum        string
	earliest   float64 // it cannot have been made before this
}

type shard struct {
	receipts map[int]*receipt // by version
	clocks   map[int]int      // each version's generation, as first read
	sums     map[int]string   // and its list
	versions []version        // by number, as replayed; the first stands for none
	seen     floor
	// In a sequel, so many versions keep their numbers, and so many more were in doubt. The rest are numbered above base.
	kept, doubted, base int
	firstInDoubt        int
}

func (s *shard) inDoubt(version int) bool { return s.kept < version && version <= s.kept+s.doubted }

// number is what the cluster calls a version.
func (s *shard) number(version int) int {
	switch {
	case s.inDoubt(version):
		return version - s.kept - 1 + s.firstInDoubt
	case version > s.kept:
		return version - s.kept - s.doubted + s.base
	}
	return version
}

// A withdrawal may hold from asked until undone, and must from done until undoing.
type withdrawal struct {
	asked, done, undoing, undone float64
	erases                       bool
}

// A history is all that the record shows of one exchange.
type history struct {
	*Verdict
	x            record.Exchange
	ops          []*record.Op // by their ends
	receipts     map[identity]*receipt
	sent         map[record.Upload]float64 // when each was first sent whole
	shards       []shard
	clock        floor
	lastSeen     map[int]float64 // the start of the last read that found each generation current
	withdrawals  map[int]*withdrawal
	scoresOf     map[int][]*record.Op // by site, in order of revision
	faults       []record.Fault
	old          *history // in a sequel, that of the first incarnation, whose full disks may explain a version that is kept
	calibrations *calibrations
	scores       []*record.Op // those that were recorded or may have been, by their ends
}

func newHistory(v *Verdict, x record.Exchange) *history {
	h := &history{Verdict: v, x: x, receipts: map[identity]*receipt{}, shards: make([]shard, x.Shards),
		lastSeen: map[int]float64{}, withdrawals: map[int]*withdrawal{}}
	for i := range h.shards {
		h.shards[i] = shard{receipts: map[int]*receipt{}, clocks: map[int]int{}, sums: map[int]string{}}
	}
	return h
}

// absorb notes what the operations show.
func (h *history) absorb(ops []*record.Op) {
	h.ops = ops
	h.sent = map[record.Upload]float64{}
	for _, op := range ops {
		if t, ok := h.sent[op.Upload]; op.Kind == record.Send && op.Damage == "" && (!ok || op.Start < t) {
			h.sent[op.Upload] = op.Start
		}
	}
	for _, op := range ops {
		h.noteWithdrawal(op)
		if op.Reason != "" {
			continue
		}
		s := &h.shards[op.Shard]
		s.seen.raise(op.End, max(op.Version, op.EndVersion))
		h.clock.raise(op.End, op.Clock)
		switch op.Kind {
		case record.Send, record.LookUp:
			h.noteReceipt(op, h.sent[op.Upload])
			h.clock.raise(op.End, op.Generation)
		case record.Newest, record.Earlier:
			if s.clocks[op.Version] == 0 && op.List != "" {
				s.clocks[op.Version], s.sums[op.Version] = op.Clock, op.List
			}
		case record.Instant:
			h.lastSeen[op.Clock] = max(h.lastSeen[op.Clock], op.Start)
			for i, number := range op.Versions {
				h.shards[i].seen.raise(op.End, number)
			}
		}
	}
	for _, op := range ops {
		if op.Kind == record.Score && h.mayBeScored(op) {
			h.scores = append(h.scores, op)
		}
	}
}

func (h *history) check() {
	h.replay()
	h.checkUploads()
	h.checkLines()
	h.checkCalibrationsKept()
	h.checkScores()
	h.checkReads()
	h.checkClock()
	h.checkModels()
}

func (h *history) noteReceipt(op *record.Op, sent float64) {
	if h.receipts[identityOf(op.Upload)] != nil {
		return
	}
	s := &h.shards[op.Shard]
	r := &receipt{Upload: op.Upload, version: op.Version, entry: h.x.Entry(op.Upload, s.number(op.Version)),
		digest: api.Digest(h.x.Frame(op.Upload).Content()), sent: sent, known: op.End, status: "live"}
	h.receipts[identityOf(op.Upload)] = r
	h.Receipts++
	h.expect(sent > 0 && sent < op.End, "P1 only an upload that was sent whole has a receipt", op, "")
	if h.expect(s.receipts[op.Version] == nil, "P1 no two receipts share a version", op, "") {
		s.receipts[op.Version] = r
	}
}

func (h *history) noteWithdrawal(op *record.Op) {
	never, end := math.Inf(1), op.End
	if op.Reason != "" {
		end = never
	}
	switch op.Kind {
	case record.Withdraw:
		h.withdrawals[op.Site] = &withdrawal{op.Start, end, never, never, op.Erase}
	case record.Readmit:
		h.withdrawals[op.Site].undoing, h.withdrawals[op.Site].undone = op.Start, end
	}
}

func (h *history) withdrawnThroughout(site int, start, end float64) bool {
	w := h.withdrawals[site]
	return w != nil && w.done < start && end < w.undoing
}

// ceiling is the most that the generation can have been at a time.
func (h *history) ceiling(t float64) int {
	g := max(1, h.clock.at(t))
	for last := h.clock.at(math.Inf(1)); g <= last; g++ {
		if h.lastSeen[g] > t {
			return g
		}
	}
	return math.MaxInt32
}

// A floor is the highest number that any answer had shown, over time. It is raised in the order of time.
type floor struct {
	times   []float64
	numbers []int
}

func (f *floor) raise(t float64, n int) {
	if len(f.numbers) == 0 || n > f.numbers[len(f.numbers)-1] {
		f.times, f.numbers = append(f.times, t), append(f.numbers, n)
	}
}

func (f *floor) at(t float64) int {
	if i := sort.SearchFloat64s(f.times, t); i > 0 {
		return f.numbers[i-1]
	}
	return 0
}
