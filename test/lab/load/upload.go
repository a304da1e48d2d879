package load

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/uploader"
)

// upload is the load's side of one upload. Its content is derived anew whenever it is needed.
type upload struct {
	history.Upload
	site   *site
	due    time.Duration
	weight int // how many uploads it stands for, if it is to be followed by a read
	// untimed, if not nil, takes the final answer to an upload outside the timed part.
	untimed func(*wire.Answer)
	damage  damage
	backlog bool
	resend  bool // it is to be sent again once it has its receipt
	repeat  bool // it is such a second sending

	// firstSent is when it first went out, if that was in vain. The site's tally guards it.
	firstSent time.Duration
	sending   uploader.Upload
}

// damage is how a malformed upload is malformed.
type damage uint8

const (
	_ damage = iota
	extraValue
	noSuchShard
	flippedBit
	tooManyPositives
	damages
)

// frameBytes is the size of one upload on the wire, if it is not packed.
func (l *Load) frameBytes() int { return l.shape.ContentBytes() + 28 }

func (u *upload) submit(to interface{ Submit(*uploader.Upload) }) {
	u.sending = uploader.Upload{Shard: u.Shard, Revision: u.Revision, Generation: u.Generation, Verbatim: u.Flaw == history.Malformed, Body: u}
	to.Submit(&u.sending)
}

var scratch = sync.Pool{New: func() any { return new(wire.Content) }}

func (u *upload) withContent(use func(wire.Content)) {
	c := scratch.Get().(*wire.Content)
	*c = u.site.l.header.Content(*c, u.Upload)
	use(*c)
	scratch.Put(c)
}

// AppendFrame implements uploader.Body. Only realistic values are packed, since the others would not shrink.
func (u *upload) AppendFrame(dst []byte, encoding wire.Encoding) []byte {
	classes := u.site.l.header.ShapeOf(u.Site).Classes
	if !u.site.l.header.Realistic || u.damage == extraValue { // packing takes whole rows
		encoding = wire.Plain
	}
	u.withContent(func(c wire.Content) {
		switch u.damage {
		case extraValue:
			c = append(c, 0)
		case tooManyPositives:
			c.Positives(classes)[0] = wire.MaxPositivesCode + 1
		}
		dst = wire.AppendFrame(dst, wire.Frame{Shard: u.Shard, Revision: u.Revision, Content: c}, classes, encoding)
	})
	if u.damage == flippedBit {
		dst[len(dst)-5] ^= 1 // in the last value
	}
	return dst
}

// Digest implements uploader.Body.
func (u *upload) Digest() (d wire.Digest) {
	u.withContent(func(c wire.Content) { d = c.Digest() })
	return d
}

// Tried implements uploader.Body.
func (u *upload) Tried(a uploader.Attempt) {
	s, l := u.site, u.site.l
	call := s.call(a.Node, a.Sent, a.Done, a.Err)
	if a.Lookup {
		l.recorder.Lookup(call, u.Upload, a.Answer, a.Err)
	} else {
		l.recorder.Upload(call, u.Upload, a.Answer, a.Err)
	}
	switch {
	case u.untimed != nil:
		if a.Last {
			u.untimed(a.Answer)
		}
	case !a.Last:
		s.tally.inVain(u, a)
	case u.repeat:
		s.tally.repeated()
		l.owed.Add(-1)
	default:
		u.answered(a)
		l.owed.Add(-1)
	}
}

// answered takes the final answer to the first sending.
func (u *upload) answered(a uploader.Attempt) {
	s, l := u.site, u.site.l
	at := a.Done.Sub(l.start)
	s.tally.answered(u, a.Answer, at)
	if s.group.closedLoop() && !u.backlog {
		<-s.slots
	}
	if u.Flaw != history.Valid || a.Answer.Receipt == nil {
		return
	}
	if at-u.due > Target {
		l.late.Add(1)
	}
	if u.weight > 0 {
		l.auditor.follow(&sample{
			receipt: receipt{s, u.Upload, a.Answer.Receipt.Version},
			node:    a.Node, weight: u.weight, due: u.due, receipted: at, readable: never,
		})
	}
	if u.resend {
		// Some go again at once, and some only after they may have been replaced.
		l.owed.Add(1)
		time.AfterFunc(rand.N(Target/2), func() { s.repeat(u.Upload) })
	}
}
