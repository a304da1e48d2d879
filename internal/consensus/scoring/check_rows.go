package scoring

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Check rows test a table of audit labels: see "Check rows" in docs/reference/consensus.md.
// Only the node that loads the table runs this, so floating point can do no harm.
const (
	checkRowsPerPart  = 100
	checkCasesPerPart = 8
	// passingChance is the most often that a column passes if it has nothing to do with its rows. The excess is for rounding.
	passingChance = 0.01 * (1 + 1e-9)
	// Where fewer than one column in so many passes, the whole table is probably out of order.
	passingOneIn = 3
)

// tellingLabel is the rarer label of a class. An item that has it is a case, as far as check rows go.
func tellingLabel(labels []byte) byte {
	if bytes.Count(labels, []byte{1}) > bytes.Count(labels, []byte{0}) {
		return 0
	}
	return 1
}

// DrawCheckRows picks items of a validation set, whose labels are class-major, for a table that will be tested in so many parts.
// It takes some cases of each class, the rarest class first, and then any items. They are in rising order.
func DrawCheckRows(random *rand.Rand, validation []byte, classes, parts int) (items []uint64) {
	size := len(validation) / classes
	var casesByClass [][]int
	for labels := range slices.Chunk(validation, size) {
		var cases []int
		telling := tellingLabel(labels)
		for item, label := range labels {
			if label == telling {
				cases = append(cases, item)
			}
		}
		casesByClass = append(casesByClass, cases)
	}
	slices.SortStableFunc(casesByClass, func(a, b []int) int { return cmp.Compare(len(a), len(b)) })

	drawn := make([]bool, size)
	drawUpTo := func(wanted int, among []int) {
		left := slices.DeleteFunc(slices.Clone(among), func(item int) bool { return drawn[item] })
		random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		lacking := max(wanted-(len(among)-len(left)), 0)
		for _, item := range left[:min(lacking, len(left))] {
			drawn[item] = true
			items = append(items, uint64(item))
		}
	}
	for _, cases := range casesByClass {
		drawUpTo(parts*checkCasesPerPart, cases)
	}
	drawUpTo(parts*checkRowsPerPart, random.Perm(size))
	slices.Sort(items)
	return items
}

// A checkedTable has one list of labels for each class in each of its fields.
type checkedTable struct {
	// audited is what the table says of the audit items, said what it says of the check rows, and known what the validation set does.
	audited, said, known [][]byte
	telling              []byte
	// casesOf lists, for each check row, the classes of which it is a case.
	casesOf [][]int
}

func newCheckedTable(classes int, validation []byte, r *wire.AuditRequest) *checkedTable {
	rows := r.CheckRows
	t := &checkedTable{
		audited: slices.Collect(slices.Chunk(r.Labels, len(r.Items))),
		said:    slices.Collect(slices.Chunk(rows.Labels, len(rows.Items))),
		known:   make([][]byte, classes),
		casesOf: make([][]int, len(rows.Items)),
	}
	for class, labels := range slices.Collect(slices.Chunk(validation, len(validation)/classes)) {
		t.telling = append(t.telling, tellingLabel(labels))
		for row, item := range rows.Items {
			t.known[class] = append(t.known[class], labels[item])
			if labels[item] == t.telling[class] {
				t.casesOf[row] = append(t.casesOf[row], class)
			}
		}
	}
	return t
}

// CheckColumns gives the columns of a request that must be left out, in the order of the classes.
// The request must have the exchange's shape, some audit items and some check rows.
func CheckColumns(classes []string, validation []byte, r *wire.AuditRequest) []wire.LeftOutColumn {
	t := newCheckedTable(len(classes), validation, r)
	var columns []wire.LeftOutColumn
	counts := map[wire.ColumnFault]int{}
	for class, name := range classes {
		if slices.Min(t.audited[class]) == wire.NotLabelled || slices.Contains(r.Confirmed, name) {
			continue
		}
		column := t.compare(class, r.CheckRows.Items)
		fault, best := t.test(class)
		column.Class, column.Reason = name, fault
		if best != class {
			column.Resembles = classes[best]
		}
		counts[fault]++
		columns = append(columns, column)
	}

	passed := counts[""]
	if passingOneIn*passed >= passed+counts[wire.ColumnDisagrees] {
		return slices.DeleteFunc(columns, func(c wire.LeftOutColumn) bool { return c.Reason == "" })
	}
	for i := range columns {
		columns[i].Reason = cmp.Or(columns[i].Reason, wire.ColumnAmongFailures)
	}
	return columns
}

// test gives no fault if a column passes. It also gives the class that the column fits best, which is its own if it fits none.
func (t *checkedTable) test(class int) (fault wire.ColumnFault, best int) {
	whole, mark := slices.Concat(t.audited[class], t.said[class]), t.telling[class]
	rows, marks := len(whole)-bytes.Count(whole, []byte{wire.NotLabelled}), bytes.Count(whole, []byte{mark})
	cases, hits := make([]int, len(t.known)), make([]int, len(t.known))
	for row, label := range t.said[class] {
		for _, of := range t.casesOf[row] {
			if label != wire.NotLabelled {
				cases[of]++
			}
			if label == mark {
				hits[of]++
			}
		}
	}

	own := chanceOfHits(rows, marks, cases[class], hits[class])
	best, least := class, min(own, passingChance)
	for other := range cases {
		if chance := chanceOfHits(rows, marks, cases[other], hits[other]); chance < least {
			best, least = other, chance
		}
	}
	switch missed := cases[class] - hits[class]; {
	case chanceOfHits(rows, rows-marks, cases[class], missed) <= passingChance: // it avoids its cases, as when 0 and 1 are swapped
		return wire.ColumnDisagrees, best
	case chanceOfHits(rows, marks+missed, cases[class], cases[class]) > passingChance:
		return wire.ColumnUntestable, class
	case own > passingChance || best != class:
		return wire.ColumnDisagrees, best
	}
	return "", class
}

// compare lists the check rows on which a column and the validation set disagree.
func (t *checkedTable) compare(class int, items []uint64) (c wire.LeftOutColumn) {
	for row, said := range t.said[class] {
		known := t.known[class][row]
		if known == 1 && said != wire.NotLabelled {
			c.KnownCases++
		}
		if known == 1 && said == 0 {
			c.Missed = append(c.Missed, items[row])
		}
		if known == 0 && said == 1 {
			c.Added = append(c.Added, items[row])
		}
	}
	return c
}

// chanceOfHits is how often a shuffled column, with so many marks among its rows, would mark at least so many of some cases.
// That is the upper tail of the hypergeometric distribution.
func chanceOfHits(rows, marks, cases, hits int) (chance float64) {
	if hits <= max(cases-(rows-marks), 0) {
		return 1
	}
	for k := hits; k <= min(cases, marks); k++ {
		chance += math.Exp(LogChoose(marks, k) + LogChoose(rows-marks, cases-k) - LogChoose(rows, cases))
	}
	return chance
}

// LogChoose is the logarithm of the number of ways to pick k things among n.
func LogChoose(n, k int) float64 {
	logFactorial := func(n int) float64 {
		value, _ := math.Lgamma(float64(n + 1))
		return value
	}
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}
