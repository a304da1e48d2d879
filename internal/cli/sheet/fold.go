package sheet

import (
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// accents are the marks that people leave off Latin, Greek and Cyrillic letters. The marks of other scripts are vowels.
var accents = &unicode.RangeTable{R16: []unicode.Range16{{Lo: 0x300, Hi: 0x36f, Stride: 1}}}

// Fold gives the same text for the ways in which people type one name: "North-East", "north east" and "NORTHEAST".
// It ignores case, accents, spaces and punctuation, except between digits, so that "1.1" is not "11".
func Fold(name string) string {
	var folded strings.Builder
	var last rune
	skipped := false
	for _, c := range cases.Fold().String(norm.NFKD.String(name)) {
		switch {
		case unicode.Is(accents, c):
		case unicode.In(c, unicode.White_Space, unicode.Punct, unicode.Cf):
			skipped = true
		default:
			if skipped && unicode.IsDigit(last) && unicode.IsDigit(c) {
				folded.WriteByte(' ')
			}
			folded.WriteRune(c)
			last, skipped = c, false
		}
	}
	return folded.String()
}

// denial matches the punctuation that turns a finding into its absence, as in "TB-" and "!TB". Fold leaves that out.
var denial = regexp.MustCompile(`^\pP*[\p{Pd}!]|\p{Pd}\pP*$`)

// Key is the same for two cells that say the same. It is Fold, except that "TB-" is not "TB".
func Key(cell string) string {
	if denial.MatchString(cell) {
		return Fold(cell) + "-"
	}
	return Fold(cell)
}
