package load

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
)

// send posts one site's uploads, and gives those that are worth sending again. Damage is done to the last frame.
func (l *Load) send(exchange, node int, uploads []record.Upload, damage string) (again []record.Upload) {
	for _, op := range l.post(exchange, node, uploads, damage) {
		if op.Reason != "" && !op.Final && op.Reason != "withdrawn" && op.Damage == "" {
			again = append(again, op.Upload)
		}
	}
	return again
}

func (l *Load) post(exchange, node int, uploads []record.Upload, damage string) []*record.Op {
	x := l.Record.Exchanges[exchange]
	var body []byte
	ops := make([]*record.Op, len(uploads))
	for i, u := range uploads {
		ops[i] = &record.Op{Kind: record.Send, Exchange: exchange, Node: node, Upload: u}
		switch frame := x.Frame(u); {
		case damage != "" && i == len(uploads)-1:
			ops[i].Damage = damage
			body = append(body, damages[damage](frame)...)
		case (u.Revision+node)%5 == 0: // by node, so that a retry may come in the other encoding
			body = append(body, frame.Packed()...)
		default:
			body = append(body, frame.Plain()...)
		}
	}
	start, answered := record.Now(), 0
	for _, op := range ops {
		op.Start, op.Doomed = start, damage != ""
	}
	each := func(a api.Answer) {
		if answered == len(ops) {
			l.finish(&record.Op{Kind: record.Probe, Start: start}, fmt.Errorf("%w: more answers than frames", api.ErrGarbled))
			return
		}
		l.answer(ops[answered], a)
		answered++
	}
	site := l.sites[exchange][uploads[0].Site]
	err := site.Upload(node, x.Name, bytes.NewReader(body), each)
	if errors.Is(err, api.ErrKeptClosed) {
		// Nothing is recorded yet. The first send may have counted, so both are one operation, from the first's start.
		for _, op := range ops {
			op.Resent = true
		}
		fresh, hangUp := site.Afresh()
		defer hangUp()
		err = fresh.Upload(node, x.Name, bytes.NewReader(body), each)
	}
	if err == nil && answered < len(ops) {
		err = endedEarly(ops[:answered])
	}
	for _, op := range ops[answered:] {
		l.finish(op, err)
	}
	return ops
}

// endedEarly gives the outcome of the frames that a whole response has no line for. Only a node that cannot serve may leave any.
func endedEarly(answered []*record.Op) error {
	if n := len(answered); n > 0 && slices.Contains([]string{"no_quorum", "catching_up", "unavailable"}, answered[n-1].Reason) {
		last := answered[n-1]
		return &api.Refusal{Status: last.Status, Reason: last.Reason, Final: last.Final, Detail: "as the frame before"}
	}
	return fmt.Errorf("%w: the response ended early, with no refusal that stands for the rest", api.ErrGarbled)
}

var damages = map[string]func(api.Frame) []byte{
	"header": func(f api.Frame) []byte { b := f.Plain(); b[4] ^= 1; return b },
	"body":   func(f api.Frame) []byte { b := f.Plain(); b[len(b)-5] ^= 1; return b },
	"cut":    func(f api.Frame) []byte { b := f.Plain(); return b[:len(b)-1] },
	"short":  func(f api.Frame) []byte { return f.Encode(1, 0, f.Values[1:]) },
}

func (l *Load) answer(op *record.Op, a api.Answer) {
	switch {
	case op.Damage == "" && (a.Shard != op.Shard || a.Revision != op.Revision):
		l.finish(op, fmt.Errorf("%w: the answer is for shard %d, revision %d", api.ErrGarbled, a.Shard, a.Revision))
	case a.Receipt != nil:
		op.ID, op.Version, op.Digest = a.Receipt.ID, a.Receipt.Version, a.Receipt.Digest
		l.finish(op, nil)
	default:
		l.finish(op, a.Refusal)
	}
}

// lookUp asks about one site's uploads.
func (l *Load) lookUp(exchange, node int, uploads []record.Upload) error {
	x := l.Record.Exchanges[exchange]
	var frames []api.Frame
	for _, u := range uploads {
		frames = append(frames, x.Frame(u))
	}
	start := record.Now()
	answers, err := l.sites[exchange][uploads[0].Site].LookUp(node, x.Name, frames...)
	for i, u := range uploads {
		op := &record.Op{Kind: record.LookUp, Exchange: exchange, Node: node, Start: start, Upload: u}
		if err != nil {
			l.finish(op, err)
		} else {
			l.answer(op, answers[i])
		}
	}
	return err
}

// read fetches a version: the newest if number is 0, and then only if it is not the one that is held.
func (l *Load) read(exchange, node, shard, number int, form string, held api.Version) (api.Version, error) {
	_, v, err := l.fetch(exchange, node, shard, number, form, held)
	return v, err
}

func (l *Load) fetch(exchange, node, shard, number int, form string, held api.Version) (*record.Op, api.Version, error) {
	op := &record.Op{Kind: record.Earlier, Exchange: exchange, Node: node, Start: record.Now(), Form: form, Version: number}
	op.Shard = shard
	if number == 0 {
		op.Kind, op.Version = record.Newest, held.Number
	}
	v, err := l.readers[exchange].Beside(l.admin).Version(node, l.Record.Exchanges[exchange].Name, shard, number, form, held.ETag)
	if err == nil {
		l.describe(op, v)
	}
	return op, v, l.finish(op, err)
}

func (l *Load) describe(op *record.Op, v api.Version) {
	l.noteLines(op, v)
	op.Shard, op.Version, op.Clock, op.List = v.Shard, v.Number, v.Generation, record.ListSum(v.List)
	op.Rule = v.Rule
	for _, entry := range v.List {
		if op.Oldest == 0 || entry.Generation < op.Oldest {
			op.Oldest = entry.Generation
		}
	}
	if op.Form != "none" {
		op.Labels = record.LabelSum(v.Labels)
	}
}

// readMany is recorded as a read of each shard. One that is left out is said to have no version.
func (l *Load) readMany(node int, shards []int) {
	start := record.Now()
	versions, err := l.readers[record.Busy].Labels(node, l.Record.Exchanges[record.Busy].Name, shards)
	for _, shard := range shards {
		op := &record.Op{Kind: record.Newest, Node: node, Start: start, Form: "exact", Upload: record.Upload{Shard: shard}}
		switch {
		case err != nil:
			l.finish(op, err)
		case len(versions) == 0 || versions[0].Shard != shard:
			l.finish(op, &api.Refusal{Status: 404, Reason: "no_version", Final: true})
		default:
			l.describe(op, versions[0])
			op.List, versions = "", versions[1:]
			l.finish(op, nil)
		}
	}
}

// instant asks for the generation and every shard's newest version number.
func (l *Load) instant(exchange, node int) (*record.Op, error) {
	op := &record.Op{Kind: record.Instant, Exchange: exchange, Node: node, Start: record.Now()}
	var out struct {
		Generation int
		Versions   []int
		Addresses  []string
	}
	err := l.readers[exchange].JSON(node, "GET", api.Path(l.Record.Exchanges[exchange].Name, "/shards"), nil, &out)
	op.Clock, op.Versions, op.Addresses = out.Generation, out.Versions, l.places(out.Addresses)
	return op, l.finish(op, err)
}

func (l *Load) places(addresses []string) (places []int) {
	for _, address := range addresses {
		places = append(places, slices.Index(l.admin.Addresses, address))
	}
	return places
}

// askRevision lists the receipts of an upload's revision. It is recorded as a lookup of that upload, which must have a receipt.
func (l *Load) askRevision(node int, u record.Upload) {
	op := &record.Op{Kind: record.LookUp, Node: node, Start: record.Now(), Upload: u, Form: "revision"}
	var out struct{ Answers []api.Answer }
	err := l.sites[record.Busy][u.Site].JSON(node, "GET", api.Path(l.Record.Exchanges[record.Busy].Name, "/revisions/%d/receipts", u.Revision), nil, &out)
	if i := slices.IndexFunc(out.Answers, func(a api.Answer) bool { return a.Shard == u.Shard }); err == nil && i >= 0 {
		l.answer(op, out.Answers[i])
	} else {
		l.finish(op, cmp.Or[error](err, &api.Refusal{Status: 404, Reason: "not_received"}))
	}
}

// about asks, as its site, for the status or the content of the receipt that an earlier operation got.
func (l *Load) about(kind string, node int, receipt *record.Op) error {
	op := &record.Op{Kind: kind, Exchange: receipt.Exchange, Node: node, Start: record.Now(), Upload: receipt.Upload, Version: receipt.Version}
	site, path := l.sites[op.Exchange][op.Site], api.Path(l.Record.Exchanges[op.Exchange].Name, "/receipts/%s", receipt.ID)
	if kind == record.Content {
		content, err := site.Get(node, path+"/content")
		op.Digest = api.Digest(content)
		return l.finish(op, err)
	}
	var receiptStatus api.ReceiptStatus
	err := site.JSON(node, "GET", path, nil, &receiptStatus)
	op.ID, op.Digest, op.ReceiptStatus, op.EndVersion = receiptStatus.ID, receiptStatus.Digest, receiptStatus.Status, receiptStatus.EndVersion
	return l.finish(op, err)
}
