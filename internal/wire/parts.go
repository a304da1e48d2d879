package wire

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"
)

// Cut heads an export: the newest version of every shard at one instant, or one version that was asked for.
type Cut struct {
	Exchange Exchange `json:"exchange"`
	// Receipts is how many the versions list in all.
	Receipts int `json:"receipts"`
	// Uploads is true if each version is followed by the content of its receipts.
	Uploads bool `json:"uploads"`
}

// Backup heads a backup.
type Backup struct {
	Node string    `json:"node"`
	Time time.Time `json:"time"`
	// Incarnation is the one that the backup was taken in.
	Incarnation uint32 `json:"history"`
	// AuditEntries is how many lines its audit log has at least. It is 0 if release 0.3 or earlier took it.
	AuditEntries uint64 `json:"acts,omitempty"`
	// Level is the least that a release must know to restore it.
	Level Level `json:"level,omitempty"`
	// Uploads counts the live receipts. The backup has the content of each, unless no node had it.
	Uploads int `json:"uploads"`
	// MissingReceipts is how many replaced receipts it lacks at most, because no node that answered had them.
	MissingReceipts uint64 `json:"missing_receipts,omitempty"`
	// Replayed says that it was made from a log backup, and so lacks the content of the uploads since the last full one.
	Replayed bool `json:"replayed,omitempty"`
}

// The kinds of part in an export or a backup. docs/reference/api.md has their layout.
const (
	PartVersion      = 'v'
	PartUpload       = 'u'
	PartState        = 's'
	PartCalibrations = 'c'

	partHead    = 'h'
	partRefusal = 'r'
	partEnd     = 'e'
)

const maxPartBytes = 256 << 20

// ErrDamaged is what a PartReader returns for bytes other than those that were written.
var ErrDamaged = errors.New("it is damaged")

// A PartWriter writes an export or a backup. Once a write has failed, every later one does.
type PartWriter struct {
	w   *bufio.Writer
	sum hash.Hash
	// to is behind w. Once there is a guard, w holds only whole parts between calls, so they can be dropped.
	to    io.Writer
	guard func() error
	// room is how many bytes may wait in w. guardTook is the time of the last question, which was answered at answeredAt.
	room       int
	guardTook  time.Duration
	answeredAt time.Time
}

// A PartWriter's buffer grows only while its guard takes more time than the parts do. At most it is as large as a socket's.
const (
	leastPartRoom = 256 << 10
	mostPartRoom  = 4 << 20
)

// NewPartWriter begins a stream of a media type with its head.
func NewPartWriter(w io.Writer, media string, head any) (*PartWriter, error) {
	text, err := json.Marshal(head)
	if err != nil {
		return nil, err
	}
	p := &PartWriter{w: bufio.NewWriterSize(w, leastPartRoom), sum: sha256.New(), to: w, room: leastPartRoom}
	_, _ = io.MultiWriter(p.sum, p.w).Write(append([]byte(media+"\n"), Format)) // the error stays
	return p, p.Write(partHead, text)
}

// Guard sends the head, and has guard asked each time before further parts leave the buffer.
// If it fails, those parts are dropped, and the stream must end with a refusal. Call Flush before End.
func (p *PartWriter) Guard(guard func() error) error {
	p.guard = guard
	return p.w.Flush()
}

func (p *PartWriter) askGuard() error {
	began := time.Now()
	if began.Sub(p.answeredAt) < p.guardTook {
		p.room = min(2*p.room, mostPartRoom)
	} else {
		p.room = max(p.room/2, leastPartRoom)
	}
	err := p.guard()
	p.answeredAt = time.Now()
	p.guardTook = p.answeredAt.Sub(began)
	if err != nil {
		p.w.Reset(p.to)
	}
	return err
}

// Flush sends the parts that wait for the guard.
func (p *PartWriter) Flush() error {
	if p.guard != nil && p.w.Buffered() > 0 {
		if err := p.askGuard(); err != nil {
			return err
		}
	}
	return p.w.Flush()
}

// Write adds a part.
func (p *PartWriter) Write(kind byte, data []byte) error {
	header := le.AppendUint32([]byte{kind}, uint32(len(data)))
	// Before the guard, which may wait, so that the checksum shows a bit that flips meanwhile.
	p.sum.Write(header)
	p.sum.Write(data)
	leaves := p.guard != nil && p.w.Buffered()+len(header)+len(data) > p.room
	if leaves {
		if err := p.askGuard(); err != nil {
			return err
		}
	}
	_, _ = p.w.Write(header) // the error stays
	_, err := p.w.Write(data)
	if leaves {
		if err = p.w.Flush(); err == nil && p.w.Size() < p.room {
			p.w = bufio.NewWriterSize(p.to, p.room)
		}
	}
	return err
}

// Writer adds a part of one kind for each write.
func (p *PartWriter) Writer(kind byte) io.Writer { return kindWriter{p, kind} }

type kindWriter struct {
	parts *PartWriter
	kind  byte
}

func (w kindWriter) Write(b []byte) (int, error) { return len(b), w.parts.Write(w.kind, b) }

// Checksum names a stream that ends after the parts so far.
func (p *PartWriter) Checksum() Digest { return Digest(p.sum.Sum(nil)) }

// End finishes the stream with its checksum, or with the refusal that says why it is not whole.
func (p *PartWriter) End(refusal *Refusal) error {
	if refusal == nil {
		_ = p.Write(partEnd, p.sum.Sum(nil))
	} else {
		text, _ := json.Marshal(refusal) // plain data
		_ = p.Write(partRefusal, text)
	}
	return p.w.Flush()
}

// A PartReader reads what a PartWriter wrote. None of it can be trusted until Next has returned io.EOF.
type PartReader struct {
	// Checksum names the whole stream, once it has been read.
	Checksum Digest

	r    *bufio.Reader
	sum  hash.Hash
	data []byte
}

// NewPartReader reads the head of a stream of a media type.
func NewPartReader(r io.Reader, media string, head any) (*PartReader, error) {
	p := &PartReader{r: bufio.NewReaderSize(r, 256<<10), sum: sha256.New()}
	if err := p.read(len(media) + 2); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(p.data, []byte(media+"\n")) {
		return nil, fmt.Errorf("it does not begin with %q", media)
	}
	if format := p.data[len(media)+1]; format != Format {
		return nil, fmt.Errorf("it has format %d, and this release reads format %d", format, Format)
	}
	kind, text, err := p.Next()
	if err == nil && (kind != partHead || json.Unmarshal(text, head) != nil) {
		err = fmt.Errorf("%w: it has no head", ErrDamaged)
	}
	return p, err
}

func (p *PartReader) read(n int) error {
	p.data = slices.Grow(p.data[:0], n)[:n]
	_, err := io.ReadFull(p.r, p.data)
	p.sum.Write(p.data)
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Next returns a part, whose data is valid until the next call. The error may be the writer's *Refusal.
func (p *PartReader) Next() (kind byte, data []byte, err error) {
	p.sum.Sum(p.Checksum[:0])
	if err := p.read(5); err != nil {
		return 0, nil, err
	}
	kind, length := p.data[0], le.Uint32(p.data[1:])
	if length > maxPartBytes {
		return 0, nil, fmt.Errorf("%w: a part is impossibly long", ErrDamaged)
	}
	if err := p.read(int(length)); err != nil {
		return 0, nil, err
	}
	switch kind {
	case partEnd:
		if !bytes.Equal(p.data, p.Checksum[:]) {
			return 0, nil, fmt.Errorf("%w: its checksum does not match", ErrDamaged)
		}
		if _, err := p.r.Peek(1); err == nil {
			return 0, nil, fmt.Errorf("%w: more follows its end, as when two have been written to one file", ErrDamaged)
		}
		return 0, nil, io.EOF
	case partRefusal:
		if refusal := new(Refusal); json.Unmarshal(p.data, refusal) == nil && refusal.Reason != "" {
			return 0, nil, refusal
		}
	case partHead, PartVersion, PartUpload, PartState, PartCalibrations:
		return kind, p.data, nil
	}
	return 0, nil, fmt.Errorf("%w: it has a part of unknown kind %q", ErrDamaged, kind)
}

// Reader joins the parts that come next, as long as they are of one kind.
func (p *PartReader) Reader(kind byte) io.Reader { return &kindReader{parts: p, kind: kind} }

type kindReader struct {
	parts *PartReader
	kind  byte
	rest  []byte
}

func (r *kindReader) Read(b []byte) (n int, err error) {
	for len(r.rest) == 0 {
		if next, err := r.parts.r.Peek(1); err == nil && next[0] != r.kind {
			return 0, io.EOF
		}
		if _, r.rest, err = r.parts.Next(); err != nil {
			return 0, err
		}
	}
	n = copy(b, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

// AppendUpload appends the data of a PartUpload.
func AppendUpload(dst []byte, shard uint32, content Content) []byte {
	return append(le.AppendUint32(dst, shard), content...)
}

// ParseUpload is the inverse of AppendUpload. The content points into data.
func ParseUpload(data []byte) (shard uint32, content Content, err error) {
	if len(data) < 4+generationBytes {
		return 0, nil, fmt.Errorf("%w: an upload is too short", ErrDamaged)
	}
	return le.Uint32(data), data[4:], nil
}
