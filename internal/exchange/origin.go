package exchange

import (
	"encoding/binary"

	"github.com/lanternway/logitx/internal/wire"
)

// giveIdentity is for an exchange that has just been created. One from level 0 never gets an identity: its sites'
// credentials have none, and a backup from before the upgrade would come to another.
func (e *Exchange) giveIdentity(nonce uint64) {
	if e.state.Level < wire.Level1 {
		return
	}
	terms := []uint64{uint64(e.state.Incarnation), e.state.AuditEntries, e.state.ClockMs} // a cluster can create several exchanges under one name
	if e.state.Level >= wire.Level2 {
		terms = append(terms, nonce) // whoever has the administrator's token of that time could guess the others
	}
	e.drawKey(terms...)
	e.Identity = max(e.markOfKey(), 1)
	e.saveProgress()
}

// checkOrigin refuses predictions that were made for another exchange of this name, or for other items.
// Even for the same items, another exchange's generation says nothing of a model's age in this one.
func (e *Exchange) checkOrigin(f wire.MadeFor) *wire.Refusal {
	pinned := wire.MarkOf(e.Manifest)
	switch {
	case f.Identity != 0 && f.Identity != e.Identity:
		return wire.Refuse(wire.WrongExchange, "the model was made for another exchange named %s, such as that of an earlier cluster", e.Name)
	case f.Reference == 0 || f.Reference == pinned:
		return nil
	case pinned != 0:
		return wire.Refuse(wire.WrongExchange, "the model predicted the items of manifest %s, and exchange %s is pinned to %s", f.Reference, e.Name, pinned)
	case f.Identity != e.Identity && e.state.Level < wire.Level2:
		// A pin can end this refusal, so from level 2 it is awaitPin's.
		return wire.Refuse(wire.WrongExchange, "the model was made for an exchange that was pinned to manifest %s, which %s is not", f.Reference, e.Name)
	}
	return nil
}

// awaitPin sets aside predictions whose pin a restore has undone, since the next pin may be of other items.
// Leap is the reason that clients of every release wait on.
func (e *Exchange) awaitPin(f wire.MadeFor) *wire.Refusal {
	if e.state.Level < wire.Level2 || f.Reference == 0 || e.Manifest != (wire.Digest{}) {
		return nil
	}
	refusal := wire.Refuse(wire.Leap, "the model predicted the items of manifest %s, and exchange %s is not pinned", f.Reference, e.Name)
	refusal.Next = `keep it, and ask the operator to run "logitx manifest pin"`
	return refusal
}

func (e *Exchange) earlierManifests() []wire.EarlierManifest {
	if e.EarlierManifests == nil {
		return nil
	}
	return *e.EarlierManifests
}

// noteFixed marks a site whose newest model is fixed. A restore may have undone the declaration.
func (e *Exchange) noteFixed(u *Upload) {
	if site := e.Sites[u.Site]; !site.Models.NewestIsFixed && u.Revision >= e.highestRevision(u.Site) {
		site.Models.NewestIsFixed = true
		e.saveSite(u.Site)
	}
}

// noteNotFixed clears that mark, from level 4, for a site that uploads a later model without having it numbered.
// It is not for a lost upload that is sent again, whose revision is no model's.
func (e *Exchange) noteNotFixed(u *Upload) {
	site := e.Sites[u.Site]
	if e.state.Level >= wire.Level4 && site.Models.NewestIsFixed && !site.Models.isFixed(u.Revision) && u.Revision >= e.highestRevision(u.Site) {
		site.Models.NewestIsFixed = false
		e.saveSite(u.Site)
	}
}

// In a record of formatRecordFor, each upload ends with a byte of these flags. Nearly all uploads of a record are
// for the same exchange, so the marks follow only where they differ from those of the upload before.
const (
	flagFixed = 1 << iota
	flagMarksFollow
	// The rest is for level 2. A varint follows flagReplaces, before any marks.
	flagReplaces
	flagHidesReceipt
	flagUnsearched
	flagKeepsFate
)

const marksBytes = 2 * 8

func appendOrigin(b []byte, u *Upload, before wire.MadeFor) []byte {
	flagsAt := len(b)
	b = append(b, 0)
	if u.For.Fixed {
		b[flagsAt] |= flagFixed
	}
	if u.HidesReceipt {
		b[flagsAt] |= flagHidesReceipt
	}
	if u.Unsearched {
		b[flagsAt] |= flagUnsearched
	}
	if u.KeepsFate {
		b[flagsAt] |= flagKeepsFate
	}
	if u.Replaces != 0 {
		b[flagsAt] |= flagReplaces
		b = binary.AppendUvarint(b, u.Replaces)
	}
	if u.For.Identity == before.Identity && u.For.Reference == before.Reference {
		return b
	}
	b[flagsAt] |= flagMarksFollow
	b = binary.LittleEndian.AppendUint64(b, uint64(u.For.Identity))
	return binary.LittleEndian.AppendUint64(b, uint64(u.For.Reference))
}

func cutOrigin(b []byte, u *Upload, before wire.MadeFor) (rest []byte, ok bool) {
	if len(b) == 0 || b[0] > flagFixed|flagMarksFollow|flagReplaces|flagHidesReceipt|flagUnsearched|flagKeepsFate {
		return nil, false
	}
	flags, rest := b[0], b[1:]
	u.For = before
	u.For.Fixed = flags&flagFixed != 0
	u.HidesReceipt = flags&flagHidesReceipt != 0
	u.Unsearched = flags&flagUnsearched != 0
	u.KeepsFate = flags&flagKeepsFate != 0
	if flags&flagReplaces != 0 {
		version, size := binary.Uvarint(rest)
		if size <= 0 {
			return nil, false
		}
		u.Replaces = version
		rest = rest[size:]
	}
	if flags&flagMarksFollow == 0 {
		return rest, true
	}
	if len(rest) < marksBytes {
		return nil, false
	}
	u.For.Identity = wire.Mark(binary.LittleEndian.Uint64(rest))
	u.For.Reference = wire.Mark(binary.LittleEndian.Uint64(rest[8:]))
	return rest[marksBytes:], true
}
