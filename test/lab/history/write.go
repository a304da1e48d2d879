package history

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// magic is the first word of a file; format follows it.
const (
	magic  = "logitx-history"
	format = 4
)

// Save writes one load machine's record to a file, compressed if its name ends in ".zst".
func Save(path string, r *Record) (err error) {
	f, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("saving the record: %w", err)
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if !strings.HasSuffix(path, ".zst") {
		return Write(f, r)
	}
	z, err := zstd.NewWriter(f, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	return errors.Join(Write(z, r), z.Close())
}

// Write writes one load machine's record in the format of test/lab/check/README.md.
func Write(to io.Writer, r *Record) error {
	if r.Machines > 1 {
		return errors.New("a joined record cannot be written; keep each load machine's file")
	}
	w := &lineWriter{out: bufio.NewWriterSize(to, 1<<20)}
	w.word(magic).number(format).end()
	w.word("header").object(r.Header)
	for _, f := range r.Faults {
		w.word("fault").object(f)
	}
	for _, g := range r.Garbled {
		w.word("garbled").object(g)
	}
	for _, g := range r.Generations {
		w.call("generation", g.Call).number(uint64(g.Generation), uint64(g.OldestAccepted)).end()
	}
	for _, x := range r.Withdrawals {
		w.call("withdrawal", x.Call).number(uint64(x.Site)).end()
	}
	for _, m := range r.Mutes {
		w.call("mute", m.Call).number(uint64(m.Site), uint64(m.Class)).end()
	}
	for _, c := range r.Changes {
		w.call("change", c.Call).number(uint64(c.Generation)).object(c.ExchangeChange)
	}
	for _, s := range r.Scores {
		w.call("score", s.Call).number(uint64(s.Site), s.Revision, uint64(s.Generation), s.ScoredRevision).end()
	}
	for _, c := range r.Calibrations {
		w.call("calibration", c.Call).number(uint64(c.ID))
		if c.Map != nil {
			w.bytes(c.Map)
		}
		w.end()
	}
	for i := range r.Shards {
		w.shard(uint64(i), &r.Shards[i], len(r.Exchange.Classes))
	}
	w.word("end").end()
	return errors.Join(w.err, w.out.Flush())
}

func (w *lineWriter) shard(shard uint64, s *Shard, classes int) {
	for _, a := range s.Attempts {
		kind := "upload"
		if a.Lookup {
			kind = "lookup"
		}
		w.call(kind, a.Call).number(uint64(a.Shard), uint64(a.Site), a.Revision, uint64(a.Generation)).
			word(a.Flaw.String()).number(a.Version).hash(a.Digest).end()
	}
	for i, e := range s.Entries {
		positives, quality := s.WeightsOf(uint32(i), classes)
		w.word("entry").number(shard).entry(e.Entry).number(uint64(e.Calibration), uint64(e.Pool), uint64(e.Group)).
			bytes(positives).bytes(quality).end()
	}
	var lists writtenLists
	for _, r := range s.Reads {
		w.call("read", r.Call).number(shard, r.Asked, r.Number, uint64(r.Generation), uint64(r.Receipts), uint64(r.Rule)).
			word(r.Form.String()).hash(r.Labels).flag(r.HasList)
		w.list(&lists, r.List)
		w.end()
	}
	for _, f := range s.ReceiptStatuses {
		w.call("fate", f.Call).number(shard).entry(f.Entry).word(f.End.String()).number(f.EndVersion).end()
	}
}

// changedWord begins a list that is given as its difference from the one before.
const changedWord = "changed"

// writtenLists follows the lists of one shard as they are written, which may not be the order in which they were recorded.
type writtenLists struct {
	listChain
	// previous is the last that was not empty.
	previous *link
}

func (w *lineWriter) list(lists *writtenLists, list List) {
	if list == (List{}) {
		return
	}
	w.indexes = list.Append(w.indexes[:0])
	next, previous := lists.add(w.indexes).link, lists.previous
	lists.previous = next
	switch {
	case next == previous:
		w.word(changedWord)
		return
	case next.base != nil && next.base == previous:
		w.word(changedWord)
		w.indexes = next.appendSteps(w.indexes[:0])
	}
	var last uint32
	for _, index := range w.indexes {
		w.number(uint64(index - last))
		last = index
	}
}

// lineWriter builds lines of fields. A failed write is remembered by out, and reported by its Flush.
type lineWriter struct {
	out  *bufio.Writer
	line []byte
	err  error
	// indexes is scratch space.
	indexes []uint32
}

func (w *lineWriter) word(s string) *lineWriter {
	w.line = append(append(w.line, s...), ' ')
	return w
}

func (w *lineWriter) number(ns ...uint64) *lineWriter {
	for _, n := range ns {
		w.line = append(strconv.AppendUint(w.line, n, 10), ' ')
	}
	return w
}

func (w *lineWriter) flag(set bool) *lineWriter {
	if set {
		return w.number(1)
	}
	return w.number(0)
}

func (w *lineWriter) hash(n uint64) *lineWriter {
	w.line = append(strconv.AppendUint(w.line, n, 16), ' ')
	return w
}

func (w *lineWriter) bytes(b []byte) *lineWriter {
	w.line = append(hex.AppendEncode(w.line, b), ' ')
	return w
}

func (w *lineWriter) call(kind string, c Call) *lineWriter {
	w.word(kind)
	w.line = append(strconv.AppendInt(w.line, int64(c.Sent), 10), ' ')
	w.line = append(strconv.AppendInt(w.line, int64(c.Done), 10), ' ')
	return w.number(uint64(c.Node)).flag(c.Limited).word(c.Outcome.String())
}

func (w *lineWriter) entry(e Entry) *lineWriter {
	return w.number(uint64(e.Site), e.Revision, uint64(e.Generation), e.Version)
}

// object ends the line with v as JSON.
func (w *lineWriter) object(v any) {
	b, err := json.Marshal(v)
	w.err = errors.Join(w.err, err)
	w.word(string(b)).end()
}

func (w *lineWriter) end() {
	w.line[len(w.line)-1] = '\n'
	_, _ = w.out.Write(w.line)
	w.line = w.line[:0]
}
