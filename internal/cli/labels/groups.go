package labels

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/logitx/internal/cli/sheet"
	"github.com/lanternway/logitx/internal/wire"
)

// GroupBy names a column whose values divide the items into groups.
type GroupBy struct {
	Column string
	// Cuts, if there are any, divide a column of numbers into bands. They rise, and each is the least of its band.
	Cuts []float64
}

// ParseGroupBy reads what --groups was given: headings, each with any cuts after it, as in "age:18:65".
func ParseGroupBy(stated []string) (all []GroupBy, err error) {
	if len(stated) > wire.MaxGroupings {
		return nil, fmt.Errorf("--groups names %d columns; the limit is %d", len(stated), wire.MaxGroupings)
	}
	for _, text := range stated {
		parts := strings.Split(text, ":")
		var cuts []float64
		for len(parts) > 1 {
			cut, isNumber := numberIn(strings.TrimSpace(parts[len(parts)-1]))
			if !isNumber {
				break
			}
			cuts = append(cuts, cut)
			parts = parts[:len(parts)-1]
		}
		slices.Sort(cuts)
		by := GroupBy{Column: strings.TrimSpace(strings.Join(parts, ":")), Cuts: slices.Compact(cuts)}
		isRepeated := slices.ContainsFunc(all, func(other GroupBy) bool { return sheet.Key(other.Column) == sheet.Key(by.Column) })
		switch {
		case !wire.IsGroupName(by.Column) || isRepeated:
			return nil, fmt.Errorf("--groups takes the headings of different columns, with commas between them, and %.80q is empty, repeated or too long", text)
		case len(by.Cuts) >= wire.MaxGroups:
			return nil, fmt.Errorf("--groups divides %s into %d bands; the limit is %d", by.Column, len(by.Cuts)+1, wire.MaxGroups)
		}
		all = append(all, by)
	}
	return all, nil
}

var (
	plainNumber = regexp.MustCompile(`^[+-]?(\d+([.,]\d*)?|[.,]\d+)([eE][+-]?\d+)?$`)
	// mayBeThousands matches a number whose comma is a decimal point in some countries and not in others.
	mayBeThousands = regexp.MustCompile(`^[+-]?[1-9]\d{0,2},\d{3}$`)
	firstDigits    = regexp.MustCompile(`\d+`)
	// wholeNumber matches one that a spreadsheet may have given decimals. Other numbers may be names, such as the releases 1.1 and 1.10.
	wholeNumber = regexp.MustCompile(`^(-?\d+)(?:[.,]0+)?$`)
	dicomAge    = regexp.MustCompile(`^(\d{3})([DWMY])$`)
	// openAbove matches an age that was capped to hide the patient, such as "90+" and ">89".
	openAbove = regexp.MustCompile(`^(?:(>=?|≥) ?(\d+)|(\d+) ?\+)$`)
)

func numberIn(cell string) (_ float64, isNumber bool) {
	if !plainNumber.MatchString(cell) || mayBeThousands.MatchString(cell) {
		return 0, false
	}
	number, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	return number, err == nil
}

// placeIn gives a number that is in the same band as a cell.
func (g GroupBy) placeIn(cell string) (_ float64, isKnown bool) {
	if age := dicomAge.FindStringSubmatch(cell); age != nil {
		count, _ := numberIn(age[1])
		return count / map[string]float64{"D": 365.25, "W": 365.25 / 7, "M": 12, "Y": 1}[age[2]], true
	}
	if capped := openAbove.FindStringSubmatch(cell); capped != nil {
		least, _ := numberIn(capped[2] + capped[3])
		if capped[1] == ">" {
			least++
		}
		return least, least >= g.Cuts[len(g.Cuts)-1]
	}
	return numberIn(cell)
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

// groupColumn gathers the groups of one column.
type groupColumn struct {
	GroupBy
	column int
	groups map[string]*group
	byItem map[uint64]*group
	// negatives has a line for each number below 0 that was put in a band.
	negatives map[float64]int
}

type group struct {
	// spellings counts the ways in which the table writes the group.
	spellings map[string]int
	// order sorts the groups, before their names do. It is the value of a group that is a number.
	order    float64
	isNumber bool
}

// name is the commonest spelling.
func (g *group) name() string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(g.spellings)), func(a, b string) int { return cmp.Compare(g.spellings[a], g.spellings[b]) })
}

func newGroupColumn(by GroupBy) *groupColumn {
	return &groupColumn{GroupBy: by, groups: map[string]*group{}, byItem: map[uint64]*group{}, negatives: map[float64]int{}}
}

func (c *groupColumn) find(t *sheet.Table) (column int) {
	c.column = t.Column(c.Column)
	if c.column < 0 {
		t.Fault(0, "--groups names %q, and no column has that heading; the headings are %.60q", c.Column, t.Headings)
	}
	return c.column
}

func (c *groupColumn) read(t *sheet.Table, row sheet.Row, item uint64) {
	if cell := row.Cell(c.column); sheet.IsBlank(cell) || strings.Trim(cell, "-–—.") == "" {
		return
	}
	name := strings.Join(strings.Fields(norm.NFC.String(t.Text(row, c.column))), " ")
	key, found := sheet.Key(name), &group{spellings: map[string]int{}}
	number, isNumber := numberIn(name)
	if len(c.Cuts) > 0 {
		number, isNumber = c.placeIn(name)
	}
	switch {
	case len(c.Cuts) > 0 && !isNumber && openAbove.MatchString(name):
		t.Fault(row.Line, "%.40q under %q may belong to several bands; leave out the cuts above it", name, t.Headings[c.column])
		return
	case len(c.Cuts) > 0 && !isNumber:
		t.Fault(row.Line, "%.40q under %q is no plain number, such as 42 or 0.5; leave the cell empty if it is not known", name, t.Headings[c.column])
		return
	case len(c.Cuts) > 0:
		name, found.order = c.bandOf(number)
		key = name
		if number < 0 {
			c.negatives[number] = row.Line
		}
	case isNumber:
		name = wholeNumber.ReplaceAllString(name, "$1")
		key = "=" + strings.Replace(strings.ToLower(name), ",", ".", 1)
		found.order, found.isNumber = number, true
	default: // "5-17" comes before "18-64"
		found.order, _ = numberIn(firstDigits.FindString(name))
	}
	if !wire.IsGroupName(name) {
		t.Fault(row.Line, "%.40q under %q cannot name a group: it has a control character, or over %d bytes", name, t.Headings[c.column], wire.MaxGroupNameBytes)
		return
	}
	found = cmp.Or(c.groups[key], found)
	c.groups[key] = found
	found.spellings[name]++
	if earlier := c.byItem[item]; earlier != nil && earlier != found {
		t.Fault(row.Line, "an earlier line has %q under %q for the same item", earlier.name(), t.Headings[c.column])
	}
	c.byItem[item] = found
}

func (c *groupColumn) bandOf(number float64) (name string, order float64) {
	band := len(c.Cuts)
	for band > 0 && number < c.Cuts[band-1] {
		band--
	}
	switch band {
	case 0:
		name = "under " + formatNumber(c.Cuts[0])
	case len(c.Cuts):
		name = formatNumber(c.Cuts[band-1]) + " and over"
	default:
		name = formatNumber(c.Cuts[band-1]) + " to under " + formatNumber(c.Cuts[band])
	}
	return name, float64(band)
}

func (c *groupColumn) sorted() []*group {
	return slices.SortedFunc(maps.Values(c.groups), func(a, b *group) int {
		return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(strings.ToLower(a.name()), strings.ToLower(b.name())), cmp.Compare(a.name(), b.name()))
	})
}

// check follows the last row.
func (c *groupColumn) check(t *sheet.Table) {
	heading := t.Headings[c.column]
	if len(c.groups) == 0 && t.Err() == nil {
		t.Fault(0, "the column %q is empty in every row that has a label", heading)
	}
	if len(c.negatives) == 1 && c.Cuts[0] > 0 {
		for number, line := range c.negatives {
			t.Fault(line, "%s is the only value below 0 under %q, so it may stand for \"not known\"; leave such cells empty, or add a cut at 0 if it is measured", formatNumber(number), heading)
		}
	}
	if len(c.groups) <= wire.MaxGroups {
		return
	}
	var numbers []float64
	for _, g := range c.byItem {
		if g.isNumber {
			numbers = append(numbers, g.order)
		}
	}
	advice := "add a column that merges them into a few, and name that one in --groups"
	if 2*len(numbers) > len(c.byItem) {
		slices.Sort(numbers)
		low, high := formatNumber(numbers[len(numbers)/3]), formatNumber(numbers[2*len(numbers)/3])
		advice = fmt.Sprintf("say where to divide them: --groups %q makes three bands of like size, and you may choose any other cuts", c.Column+":"+low+":"+high)
	}
	groups := c.sorted()
	t.Fault(0, "the column %q has %d different values, from %.40q to %.40q, and each would have too few cases to measure. There can be %d groups, so %s",
		heading, len(groups), groups[0].name(), groups[len(groups)-1].name(), wire.MaxGroups, advice)
}

func (c *groupColumn) grouping(items int) wire.Grouping {
	made := wire.Grouping{Name: c.Column, Items: bytes.Repeat([]byte{wire.NoGroup}, items)}
	groups := c.sorted()
	for _, g := range groups {
		made.Groups = append(made.Groups, g.name())
	}
	for item, g := range c.byItem {
		made.Items[item] = byte(slices.Index(groups, g))
	}
	return made
}

// DescribeGroups counts the items of each group, so that an operator can see whether the column was read as it was meant.
func DescribeGroups(g wire.Grouping) string {
	var counts []string
	for i, name := range g.Groups {
		counts = append(counts, fmt.Sprintf("%q %d", name, bytes.Count(g.Items, []byte{byte(i)})))
	}
	if none := bytes.Count(g.Items, []byte{wire.NoGroup}); none > 0 {
		counts = append(counts, fmt.Sprintf("in no group %d", none))
	}
	return fmt.Sprintf("the validation items by %s: %s", g.Name, strings.Join(counts, ", "))
}
