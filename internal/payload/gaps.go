package payload

import (
	"iter"
	"math/bits"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// gap is what is known of a missing payload, besides its entry.
type gap struct {
	index uint64        // of the first ledger entry that needs it
	since time.Duration // after table.began
}

// A gapPage has the gaps of one page of rows. A node with an empty disk has a gap for every row, and so they take 17 bytes each.
type gapPage struct {
	// open and outOfReach have a bit for each row. A payload is out of reach once every member has said that it lacks it or cannot read it.
	open, outOfReach uint64
	// gaps is nil while none is open.
	gaps *[pageRows]gap
}

// gapRows keeps gaps by the numbers of their rows. The zero value is empty.
type gapRows struct {
	pages []gapPage
	count int
	// spare saves an allocation for each record that comes just before its payload.
	spare *[pageRows]gap
}

func bitOf(row int) uint64 { return 1 << (row % pageRows) }

// at returns a row's gap, or nil.
func (t *gapRows) at(row int) *gap {
	if row/pageRows >= len(t.pages) || t.pages[row/pageRows].open&bitOf(row) == 0 {
		return nil
	}
	return &t.pages[row/pageRows].gaps[row%pageRows]
}

// open is for a row that has no gap.
func (t *gapRows) open(row int, g gap) {
	for row/pageRows >= len(t.pages) {
		t.pages = append(t.pages, gapPage{})
	}
	page := &t.pages[row/pageRows]
	if page.gaps == nil {
		page.gaps, t.spare = t.spare, nil
	}
	if page.gaps == nil {
		page.gaps = new([pageRows]gap)
	}
	page.open |= bitOf(row)
	page.gaps[row%pageRows] = g
	t.count++
}

// close, isOutOfReach and setOutOfReach are for a row that has a gap.
func (t *gapRows) close(row int) {
	page := &t.pages[row/pageRows]
	page.open &^= bitOf(row)
	page.outOfReach &^= bitOf(row)
	if page.open == 0 {
		t.spare, page.gaps = page.gaps, nil
	}
	t.count--
}

func (t *gapRows) isOutOfReach(row int) bool { return t.pages[row/pageRows].outOfReach&bitOf(row) != 0 }

func (t *gapRows) setOutOfReach(row int) { t.pages[row/pageRows].outOfReach |= bitOf(row) }

// move lets a gap, if there is one, follow its row to a place that has none.
func (t *gapRows) move(from, to int) {
	g := t.at(from)
	if g == nil {
		return
	}
	t.open(to, *g)
	if t.isOutOfReach(from) {
		t.setOutOfReach(to)
	}
	t.close(from)
}

// all yields each gap with the number of its row.
func (t *gapRows) all() iter.Seq2[int, gap] {
	return func(yield func(int, gap) bool) {
		// New rows come last, and mostly only they have gaps.
		for at, unseen := len(t.pages)-1, t.count; at >= 0 && unseen > 0; at-- {
			page := &t.pages[at]
			for rest := page.open; rest != 0; rest &= rest - 1 {
				i := bits.TrailingZeros64(rest)
				if !yield(at*pageRows+i, page.gaps[i]) {
					return
				}
				unseen--
			}
		}
	}
}

// gapOf returns d's gap, or nil, and the number of its row.
func (p *part) gapOf(d *wire.Digest) (g *gap, row int) {
	if p.entries.gaps.count == 0 {
		return nil, 0
	}
	row, known := p.entries.numberOf(d)
	if !known {
		return nil, 0
	}
	return p.entries.gaps.at(row), row
}

// openGap lists as missing a payload that has an entry. One that is missing already keeps its age, and the earlier index.
// Which ledger entry first needed a payload that was here is not kept, so for that the index is 0.
func (p *part) openGap(d *wire.Digest, g gap) {
	row, _ := p.entries.numberOf(d)
	if old := p.entries.gaps.at(row); old != nil {
		p.leaveCohort(*old)
		old.index = min(old.index, g.index)
		g = *old
	} else {
		p.entries.gaps.open(row, g)
	}
	p.ages[g.cohort()]++
}

// closeGap must come before the entry is removed.
func (p *part) closeGap(d *wire.Digest) {
	g, row := p.gapOf(d)
	if g == nil {
		return
	}
	p.bloated = p.bloated || len(p.ages) > 256
	p.leaveCohort(*g)
	p.entries.gaps.close(row)
	if p.bloated && p.entries.gaps.count == 0 {
		p.clearGaps()
	}
}

func (p *part) clearGaps() {
	p.entries.gaps = gapRows{}
	p.ages = map[cohort]int32{}
	p.bloated = false
}
