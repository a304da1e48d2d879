package history

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Recorder builds a Record from many goroutines. Record every call once it is over, also one that got no answer.
//
// Methods take the answer and the error as a client returned them: an error with a *wire.Refusal
// in its chain is that refusal, and any other is an unknown outcome. They keep nothing that they are given.
type Recorder struct {
	start time.Time
	sites map[string]uint32
	locks []shardLock

	mu     sync.Mutex // guards what is not in a shard
	record Record
	// named has the calibrations that lists have named, in the order in which they were first seen.
	named   []wire.CalibrationID
	isNamed map[wire.CalibrationID]bool
}

type shardLock struct {
	sync.Mutex
	// attempts guards the shard's Attempts instead. A site takes no answer while it records the last, and
	// hundreds of readers may be queueing for the shard, so their wait would be counted against the cluster.
	attempts sync.Mutex

	index  entryIndex
	lists  listChain
	seen   seenList
	widths widths
}

// NewRecorder starts a record. Its time 0 is h.Start, which must come from time.Now, or now if that is zero.
func NewRecorder(h Header) *Recorder {
	if h.Start.IsZero() {
		h.Start = time.Now()
	}
	r := &Recorder{
		start: h.Start, sites: map[string]uint32{}, locks: make([]shardLock, h.Exchange.Shards),
		record: Record{Header: h, Machines: 1, Shards: make([]Shard, h.Exchange.Shards)},
	}
	r.isNamed = map[wire.CalibrationID]bool{}
	for i, site := range h.Sites {
		r.sites[site.Name] = uint32(i)
	}
	for i := range r.locks {
		r.locks[i].index = entryIndex{}
	}
	return r
}

// Now is the record's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// At converts a reading of time.Now to the record's clock.
func (r *Recorder) At(t time.Time) time.Duration { return t.Sub(r.start) }

// Record returns the record. Call it once nothing records any more.
func (r *Recorder) Record() *Record { return &r.record }

// Upload records one sending of u: its answer, or nil and why there was none.
func (r *Recorder) Upload(c Call, u Upload, answer *wire.Answer, err error) {
	r.attempt(Attempt{Upload: u, Call: c}, answer, err)
}

// Lookup records one lookup of u, or its line among a revision's receipts.
func (r *Recorder) Lookup(c Call, u Upload, answer *wire.Answer, err error) {
	r.attempt(Attempt{Upload: u, Call: c, Lookup: true}, answer, err)
}

func (r *Recorder) attempt(a Attempt, answer *wire.Answer, err error) {
	switch {
	case answer == nil:
		a.Outcome = r.failure(a.Call, err)
	case answer.Receipt != nil && answer.Refusal == nil:
		a.Outcome, a.Version, a.Digest = OK, answer.Receipt.Version, ShortDigest(answer.Receipt.Digest)
		if answer.Receipt.ID != r.receiptID(a.Shard, a.Version, a.Site) {
			r.Garbled(a.Call, "receipt %+v for %+v", answer.Receipt, a.Upload)
		}
	case answer.Refusal != nil && answer.Receipt == nil:
		if answer.Refusal.Reason == wire.UnknownShard {
			a.Outcome = Refused(wire.UnknownShard)
			if answer.Refusal.Final {
				r.Garbled(a.Call, "a final refusal of a shard that may yet be appended: %s", answer.Refusal.Detail)
			}
		} else {
			a.Outcome = r.failure(a.Call, answer.Refusal)
		}
	default:
		r.Garbled(a.Call, "the answer to %+v is not exactly one of a receipt and a refusal", a.Upload)
	}
	at := a.Shard % uint32(len(r.locks)) // a malformed upload may name a shard that does not exist
	r.locks[at].attempts.Lock()
	defer r.locks[at].attempts.Unlock()
	r.record.Shards[at].Attempts = append(r.record.Shards[at].Attempts, a)
}

// Read records a request for a shard's version asked, or its newest if that is 0.
func (r *Recorder) Read(c Call, shard uint32, asked uint64, v *wire.Version, err error) {
	r.read(Read{Call: c, Asked: asked}, shard, v, err)
}

// ReadList records a request for only the list of an earlier version, which is kept longer than its labels.
func (r *Recorder) ReadList(c Call, shard uint32, asked uint64, v *wire.Version, err error) {
	r.read(Read{Call: c, Asked: asked, HasList: true}, shard, v, err)
}

func (r *Recorder) read(read Read, shard uint32, v *wire.Version, err error) {
	c := read.Call
	switch shape := r.record.Shape(); {
	case err != nil || v == nil:
		read.Outcome = r.failure(c, err)
	case v.Shard != shard || !r.fitsShape(v) || v.Number == 0:
		r.Garbled(c, "asked for shard %d and got version %d of shard %d, shaped %+v", shard, v.Number, v.Shard, v.Shape)
	default:
		read.Outcome, read.Number, read.Generation, read.Receipts = OK, v.Number, v.Generation, uint32(v.Receipts)
		read.Form, read.HasList = v.Form, v.HasList
		read.Rule = v.Rule
		labels := v.Labels
		if v.Form == wire.ExactLabels {
			labels = withZeros(labels, 2*shape.Values())
		}
		if v.Form == wire.CompactLabels {
			labels = bytes.Repeat([]byte{compactOfZero}, shape.Values())
			if refusal := wire.Unpack(labels[:v.Shape.Values()], v.Labels, v.Shape.Classes); refusal != nil {
				r.Garbled(c, "version %d of shard %d: %v", v.Number, shard, refusal)
			}
		}
		if v.Form != wire.NoLabels {
			read.Labels = HashLabels(withZeros(v.Present, shape.Classes), labels)
		}
	}
	l, s := &r.locks[shard], &r.record.Shards[shard]
	l.Lock()
	defer l.Unlock()
	switch {
	case read.Outcome != OK:
	case v.Shared != nil:
		read.List = r.rebuiltList(c, v)
	case read.HasList:
		read.List = r.wholeList(c, v)
	}
	s.Reads = append(s.Reads, read)
}

func (r *Recorder) noteNamed(id wire.CalibrationID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.isNamed[id] {
		r.isNamed[id] = true
		r.named = append(r.named, id)
	}
}

// NamedCalibrations gives those that the lists so far have named. A later call gives the same ones first.
func (r *Recorder) NamedCalibrations() []wire.CalibrationID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.named
}

// Calibrations records the answer to a request for calibrations. A request with no answer shows nothing, and is left out.
func (r *Recorder) Calibrations(c Call, asked []wire.CalibrationID, given []*wire.Calibration, err error) {
	if err != nil {
		if r.failure(c, err).Final() {
			r.Garbled(c, "a request for calibrations was refused: %v", err)
		}
		return
	}
	c.Outcome = OK
	reads, classes := make([]CalibrationRead, len(asked)), len(r.record.Exchange.Classes)
	for i, id := range asked {
		reads[i] = CalibrationRead{Call: c, ID: id}
		if len(given) > 0 && given[0].ID == id && (len(given[0].Scale) == classes || len(given[0].Scale) == r.record.FirstClasses()) {
			whole := given[0].Widened(classes)
			reads[i].Map = slices.Clone(whole.Scale)
			for _, offset := range whole.Offset {
				reads[i].Map = append(reads[i].Map, byte(offset))
			}
			given = given[1:]
		}
	}
	if len(given) > 0 {
		r.Garbled(c, "calibration %d was not asked for, is out of order, or has the wrong size", given[0].ID)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Calibrations = append(r.record.Calibrations, reads...)
}

// Score records one sending of a model's predictions for the validation set, and whose score it was said to have.
func (r *Recorder) Score(c Call, m Model, scoredRevision uint64, err error) {
	score := Score{Call: c, Model: m}
	if err != nil {
		score.Outcome = r.failure(c, err)
	} else {
		score.Outcome = OK
		score.ScoredRevision = scoredRevision
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Scores = append(r.record.Scores, score)
}

// ReceiptStatus records a question about the receipt that a site got on a shard with the given version.
func (r *Recorder) ReceiptStatus(c Call, site, shard uint32, version uint64, answer *wire.ReceiptStatus, err error) {
	f := ReceiptStatus{Call: c, Entry: Entry{Site: site, Version: version}}
	switch {
	case err != nil || answer == nil:
		f.Outcome = r.failure(c, err)
	case answer.ID != r.receiptID(shard, version, site) || answer.Version != version || answer.Shard != shard ||
		answer.Site != r.record.Sites[site].Name || !slices.Contains(ends, answer.Status):
		r.Garbled(c, "asked for the fate of %s and got %+v", r.receiptID(shard, version, site), answer)
	default:
		f.Outcome, f.Revision, f.Generation = OK, answer.Revision, answer.Generation
		f.End, f.EndVersion = End(slices.Index(ends, answer.Status)), answer.EndVersion
	}
	r.locks[shard].Lock()
	defer r.locks[shard].Unlock()
	r.record.Shards[shard].ReceiptStatuses = append(r.record.Shards[shard].ReceiptStatuses, f)
}

// Generation records a read of the exchange's clock.
func (r *Recorder) Generation(c Call, g wire.Generation, err error) {
	read := GenerationRead{Call: c}
	if err != nil {
		read.Outcome = r.failure(c, err)
	} else {
		read.Outcome, read.Generation, read.OldestAccepted = OK, g.Generation, g.OldestAccepted
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Generations = append(r.record.Generations, read)
}

// Withdrawal records an operator's request to withdraw a site. The site must not be admitted again.
func (r *Recorder) Withdrawal(c Call, site uint32, err error) {
	if c.Outcome = OK; err != nil {
		c.Outcome = r.failure(c, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Withdrawals = append(r.record.Withdrawals, Withdrawal{c, site})
}

// Mute records an operator's request to mute a site in a class. It must not be undone.
func (r *Recorder) Mute(c Call, site, class uint32, err error) {
	c.Outcome = OK
	if err != nil {
		c.Outcome = r.failure(c, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Mutes = append(r.record.Mutes, Mute{c, site, class})
}

// Fault records a fault on a node, once it is over.
func (r *Recorder) Fault(f Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults = append(r.record.Faults, f)
}

// Garbled records an answer that came whole and made no sense.
func (r *Recorder) Garbled(c Call, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Garbled = append(r.record.Garbled, Garbled{At: c.Done, Node: c.Node, What: fmt.Sprintf(format, args...)})
}

func (r *Recorder) failure(c Call, err error) Outcome {
	refusal := wire.AsRefusal(err)
	if refusal == nil {
		return Unknown
	}
	o := Refused(refusal.Reason)
	if o <= OK || o.Final() != refusal.Final {
		r.Garbled(c, "a refusal for the reason %q with final=%t: %s", refusal.Reason, refusal.Final, refusal.Detail)
		return Unknown
	}
	return o
}

func (r *Recorder) receiptID(shard uint32, version uint64, site uint32) string {
	return wire.ReceiptID{Exchange: r.record.Exchange.Name, Shard: shard, Version: version, Site: r.record.Sites[site].Name}.String()
}
