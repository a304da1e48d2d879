package scoring

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestTheChanceOfHitsIsTheExactOne(t *testing.T) {
	choose := func(n, k int) *big.Int { return new(big.Int).Binomial(int64(n), int64(k)) }
	for rows := 1; rows < 400; rows += 1 + rows/2 {
		for marks := 0; marks <= rows; marks += 1 + marks {
			for cases := 0; cases <= rows; cases += 1 + cases {
				ways := new(big.Int)
				for hits := cases; hits >= 0; hits-- {
					ways.Add(ways, new(big.Int).Mul(choose(marks, hits), choose(rows-marks, cases-hits)))
					want, _ := new(big.Rat).SetFrac(ways, choose(rows, cases)).Float64()
					if got := chanceOfHits(rows, marks, cases, hits); math.Abs(got-want) > 1e-10*want {
						t.Fatalf("%d of %d cases, by %d marks in %d rows: got %g, want %g", hits, cases, marks, rows, got, want)
					}
				}
			}
		}
	}
}

// labelled gives class-major labels with these shares of cases. If the classes are exclusive, each item is of exactly one.
func labelled(random *rand.Rand, items int, exclusive bool, shares ...float64) []byte {
	labels := make([]byte, items*len(shares))
	for item := range items {
		draw := random.Float64()
		for class, share := range shares {
			if !exclusive {
				draw = random.Float64()
			}
			if 0 <= draw && draw < share {
				labels[class*items+item] = 1
			}
			draw -= share
		}
	}
	return labels
}

// drawnTable has 400 audit items, and check rows from 2,000 validation items. The fault takes its columns, in the table's order of rows.
func drawnTable(seed uint64, exclusive bool, shares []float64, fault func(columns [][]byte)) (classes []string, validation []byte, r *wire.AuditRequest) {
	const audited, size = 400, 2000
	random := rand.New(rand.NewPCG(seed, 0))
	validation = labelled(random, size, exclusive, shares...)
	truth, check := labelled(random, audited, exclusive, shares...), DrawCheckRows(random, validation, len(shares), 1)
	placeOf := random.Perm(audited + len(check))
	columns := make([][]byte, len(shares))
	for class := range columns {
		classes = append(classes, fmt.Sprint(class))
		columns[class] = make([]byte, len(placeOf))
		for row, place := range placeOf {
			if row < audited {
				columns[class][place] = truth[class*audited+row]
			} else {
				columns[class][place] = validation[class*size+int(check[row-audited])]
			}
		}
	}
	fault(columns)
	r = &wire.AuditRequest{AuditChange: wire.AuditChange{Items: make([]uint64, audited)}, CheckRows: &wire.CheckRows{Items: check}}
	for _, column := range columns {
		for _, place := range placeOf[:audited] {
			r.Labels = append(r.Labels, column[place])
		}
		for _, place := range placeOf[audited:] {
			r.CheckRows.Labels = append(r.CheckRows.Labels, column[place])
		}
	}
	return classes, validation, r
}

func TestRightColumnsPassAndWrongOnesAtMostOnceInAHundred(t *testing.T) {
	const draws = 300
	for name, task := range map[string]struct {
		exclusive bool
		shares    []float64
	}{
		"findings":               {false, []float64{0.05, 0.1, 0.01, 0.2}},
		"one is nearly always 1": {false, []float64{0.98, 0.1, 0.5}},
		"single-label":           {true, []float64{0.7, 0.25, 0.05}},
		"two opposite classes":   {true, []float64{0.5, 0.5}},
	} {
		for slip, fault := range map[string]func([][]byte){
			"none":             func([][]byte) {},
			"a row off":        func(c [][]byte) { copy(c[0], c[0][1:]) },
			"swapped":          func(c [][]byte) { c[0], c[1] = c[1], c[0] },
			"sorted by itself": func(c [][]byte) { slices.Sort(c[0]) },
			"0 and 1 swapped": func(c [][]byte) {
				for row := range c[0] {
					c[0][row] ^= 1
				}
			},
		} {
			taken := 0
			for seed := range uint64(draws) {
				leftOut := CheckColumns(drawnTable(seed, task.exclusive, task.shares, fault))
				if len(leftOut) == 0 || slip != "none" && leftOut[0].Class != "0" {
					taken++
				}
			}
			if slip == "none" && taken < draws || slip != "none" && taken > 2*draws/100 {
				t.Errorf("%s, with the slip %q: taken in %d of %d draws", name, slip, taken, draws)
			}
		}
	}
}

func TestATableIsTestedOnTheRowsAndColumnsThatAreLabelled(t *testing.T) {
	upTo := func(rows int) func([][]byte) {
		return func(columns [][]byte) {
			for _, column := range columns {
				copy(column[rows:], bytes.Repeat([]byte{wire.NotLabelled}, len(column)))
			}
			copy(columns[1], bytes.Repeat([]byte{wire.NotLabelled}, rows))
		}
	}
	shares := []float64{0.05, 0.05, 0}
	for rows, want := range map[int]string{20: "[0 too_few_cases 2 too_few_cases]", 300: "[2 too_few_cases]"} {
		var got []any
		for _, c := range CheckColumns(drawnTable(1, false, shares, upTo(rows))) {
			got = append(got, c.Class, c.Reason)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("with %d rows, %v are left out, want %s", rows, got, want)
		}
	}
}

func TestAColumnIsNotTakenOnWhatMayBeLuckWhereMostFail(t *testing.T) {
	leftOut := CheckColumns(drawnTable(0, false, []float64{0.1, 0.1, 0.1, 0.1}, func(columns [][]byte) {
		for _, column := range columns[1:] {
			copy(column, column[1:])
		}
	}))
	if len(leftOut) != 4 || leftOut[0].Reason != wire.ColumnAmongFailures || leftOut[1].Reason != wire.ColumnDisagrees {
		t.Errorf("left out: %+v", leftOut)
	}
}

func TestADrawHasSomeCasesOfEveryClass(t *testing.T) {
	const size = 2000
	random := rand.New(rand.NewPCG(0, 0))
	validation := append(labelled(random, size, false, 0.002, 0.02, 0.3), bytes.Repeat([]byte{wire.NotLabelled}, size)...)
	for parts, rows := range map[int]int{1: 100, 3: 300, 64: size} {
		items := DrawCheckRows(random, validation, 4, parts)
		if !slices.IsSorted(items) || len(slices.Compact(slices.Clone(items))) != rows {
			t.Fatalf("for %d parts, the draw is %v", parts, items)
		}
		for labels := range slices.Chunk(validation, size) {
			cases := slices.DeleteFunc(slices.Clone(items), func(item uint64) bool { return labels[item] != 1 })
			if all := bytes.Count(labels, []byte{1}); len(cases) < min(all, 8*parts) {
				t.Errorf("for %d parts, the draw has %d of a class's %d cases", parts, len(cases), all)
			}
		}
	}
}
