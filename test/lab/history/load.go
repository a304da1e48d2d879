package history

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	maxLineBytes       = 64 << 20
	maxShards          = 1 << 24
	maxValidationItems = 1 << 24
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// Load reads the records that the load machines of one run kept, and joins them on the first one's clock.
func Load(paths ...string) (*Record, error) {
	if len(paths) == 0 || len(paths) > math.MaxUint8 {
		return nil, fmt.Errorf("a run has 1 to %d records, not %d", math.MaxUint8, len(paths))
	}
	r := &joiner{Record: new(Record)}
	for _, path := range paths {
		if err := r.addFile(path); err != nil {
			return nil, fmt.Errorf("reading the record %s: %w", path, err)
		}
	}
	if r.Parts > 1 && r.Parts != len(paths) {
		// What one machine read lists the others' uploads, which would look made up.
		return nil, fmt.Errorf("%d load machines shared this run, and each kept a record: give all of them, not %d", r.Parts, len(paths))
	}
	return r.Record, nil
}

// A joiner is a record that is being read. Most lines were seen by every machine, and are kept once.
type joiner struct {
	*Record
	indexes []entryIndex // by shard
}

func (r *joiner) addFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }() // only read
	in := bufio.NewReader(f)
	if head, _ := in.Peek(len(zstdMagic)); !bytes.Equal(head, zstdMagic) {
		return r.add(in)
	}
	z, err := zstd.NewReader(in)
	if err != nil {
		return err
	}
	defer z.Close()
	return r.add(z)
}

// add joins one more machine's record to r.
func (r *joiner) add(in io.Reader) error {
	lines := bufio.NewScanner(in)
	lines.Buffer(make([]byte, 1<<20), maxLineBytes)
	p := parser{r: r, withoutRules: lines.Scan() && lines.Text() == fmt.Sprint(magic, " ", 2)}
	if !p.withoutRules && lines.Text() != fmt.Sprint(magic, " ", 3) && lines.Text() != fmt.Sprint(magic, " ", format) {
		return fmt.Errorf("it does not begin with \"%s %d\"", magic, format)
	}
	for n := 2; lines.Scan(); n++ {
		p.fields = fields{rest: lines.Text()}
		switch kind := p.word(); {
		case (n == 2) != (kind == "header"):
			p.fail("the header must be the second line, and only that")
		case kind == "end":
			return nil
		default:
			p.line(kind)
		}
		if p.rest != "" {
			p.fail("too many fields")
		}
		if p.err != nil {
			return fmt.Errorf("line %d: %w", n, p.err)
		}
	}
	// A record with uploads missing would be judged wrongly.
	return errors.Join(errors.New("it is cut short: there is no \"end\" line"), lines.Err())
}

type parser struct {
	fields
	r       *joiner
	machine uint8
	shift   time.Duration // from this machine's clock to the record's
	shards  []parsedShard
	list    []uint32
	// withoutRules is for format 2, whose reads all had rule 0.
	withoutRules bool
}

type parsedShard struct {
	// entries has the index in the joined record of each of this machine's.
	entries []uint32
	lists   listChain
	// previous is the last list that was not empty.
	previous List
}

func (p *parser) line(kind string) {
	r := p.r
	switch kind {
	case "header":
		p.header()
	case "fault":
		var f Fault
		p.object(&f)
		f.From, f.To = f.From+p.shift, f.To+p.shift
		r.Faults = append(r.Faults, f)
	case "garbled":
		var g Garbled
		p.object(&g)
		g.At += p.shift
		r.Garbled = append(r.Garbled, g)
	case "generation":
		r.Generations = append(r.Generations, GenerationRead{p.call(), p.u32(), p.u32()})
	case "withdrawal":
		r.Withdrawals = append(r.Withdrawals, Withdrawal{p.call(), p.index(len(r.Sites))})
	case "mute":
		r.Mutes = append(r.Mutes, Mute{p.call(), p.index(len(r.Sites)), p.index(len(r.Exchange.Classes))})
	case "change":
		c := Change{Call: p.call(), Generation: p.u32()}
		p.object(&c.ExchangeChange)
		r.Changes = append(r.Changes, c)
	case "score":
		s := Score{Call: p.call()}
		s.Model = Model{Site: p.index(len(r.Sites)), Revision: p.u64(), Generation: p.u32()}
		s.ScoredRevision = p.u64()
		r.Scores = append(r.Scores, s)
	case "calibration":
		c := CalibrationRead{Call: p.call(), ID: wire.CalibrationID(p.u64())}
		if p.rest != "" {
			c.Map = p.bytes(2 * len(r.Exchange.Classes))
		}
		r.Calibrations = append(r.Calibrations, c)
	case "upload", "lookup":
		a := Attempt{Call: p.call(), Lookup: kind == "lookup"}
		a.Shard, a.Site, a.Revision, a.Generation = p.u32(), p.index(len(r.Sites)), p.u64(), p.u32()
		a.Flaw, a.Version, a.Digest = Flaw(oneOf(&p.fields, flaws)), p.u64(), p.hash()
		s := &r.Shards[a.Shard%r.Exchange.Shards]
		s.Attempts = append(s.Attempts, a)
	case "entry":
		shard, classes := p.index(len(r.Shards)), len(r.Exchange.Classes)
		line, positives, quality := Listed{p.entry(), wire.CalibrationID(p.u64()), p.u8(), p.u8()}, p.bytes(classes), p.bytes(classes)
		if p.err == nil {
			p.shards[shard].entries = append(p.shards[shard].entries, r.indexes[shard].intern(&r.Shards[shard], line, positives, quality))
		}
	case "read":
		p.read()
	case "fate":
		c, s := p.call(), &r.Shards[p.index(len(r.Shards))]
		s.ReceiptStatuses = append(s.ReceiptStatuses, ReceiptStatus{c, p.entry(), End(oneOf(&p.fields, ends)), p.u64()})
	default:
		p.fail("unknown kind of line %.40q", kind)
	}
}

func (p *parser) header() {
	var h Header
	p.object(&h)
	r, x := p.r, h.Exchange
	switch {
	case len(h.Sites) == 0 || len(x.Classes) == 0 || x.ItemsPerShard == 0 || x.Shards == 0 || x.Shards > maxShards:
		p.fail("the header needs sites, and an exchange with classes, items and shards")
	case h.ValidationItems < 0 || h.ValidationItems > maxValidationItems:
		p.fail("a validation set cannot have %d items", h.ValidationItems)
	case r.Machines == 0:
		r.Header, r.Shards = h, make([]Shard, x.Shards)
		for range r.Shards {
			r.indexes = append(r.indexes, entryIndex{})
		}
	case h.Seed != r.Seed || h.Realistic != r.Realistic || h.ValidationItems != r.ValidationItems ||
		!slices.Equal(h.Sites, r.Sites) || !reflect.DeepEqual(x, r.Exchange):
		p.fail("it is of another run than the first record: the seed, the values, the sites or the exchange differ")
	default:
		r.ClockError = max(r.ClockError, h.ClockError)
		r.Slack = 2 * time.Duration(r.ClockError)
	}
	p.machine, p.shift = uint8(r.Machines), h.Start.Sub(r.Start)
	r.Machines++
	p.shards = make([]parsedShard, len(r.Shards))
}

func (p *parser) call() Call {
	c := Call{Sent: p.time() + p.shift, Done: p.time() + p.shift, Machine: p.machine}
	c.Node, c.Limited, c.Outcome = uint16(p.upTo(math.MaxUint16)), p.flag(), Outcome(oneOf(&p.fields, outcomes))
	if c.Done < c.Sent {
		p.fail("a call is done before it is sent")
	}
	return c
}

func (p *parser) entry() Entry {
	return Entry{Site: p.index(len(p.r.Sites)), Revision: p.u64(), Generation: p.u32(), Version: p.u64()}
}

func (p *parser) read() {
	read, shard := Read{Call: p.call()}, p.index(len(p.r.Shards))
	read.Asked, read.Number, read.Generation, read.Receipts = p.u64(), p.u64(), p.u32(), p.u32()
	if !p.withoutRules {
		read.Rule = wire.Rule(p.upTo(uint64(wire.NewestRule)))
	}
	var err error
	if read.Form, err = wire.ParseLabelForm(p.word()); err != nil {
		p.fail("%w", err)
	}
	read.Labels, read.HasList = p.hash(), p.flag()
	read.List = p.listOf(&p.shards[shard])
	if read.List != (List{}) {
		p.shards[shard].previous = read.List
	}
	p.r.Shards[shard].Reads = append(p.r.Shards[shard].Reads, read)
}

func (p *parser) listOf(s *parsedShard) List {
	first, _, _ := strings.Cut(p.rest, " ")
	if first == changedWord {
		p.word()
	}
	p.list = p.list[:0]
	for index := uint64(0); p.rest != "" && p.err == nil; {
		index += uint64(p.u32())
		if index >= uint64(len(s.entries)) {
			p.fail("the list names an entry that has not been given")
			return List{}
		}
		p.list = append(p.list, s.entries[index])
	}
	switch {
	case first == "":
		return List{}
	case first != changedWord:
		return s.lists.add(p.list)
	case s.previous != s.lists.last || s.previous == List{}:
		p.fail("changes need an earlier list, with no entry twice")
	}
	space := borrowSpace()
	defer spaces.Put(space)
	space.set = append(space.set, s.lists.members...)
	for _, index := range p.list {
		space.set.toggle(index)
	}
	return s.lists.addSet(space.set, space.set.count())
}
