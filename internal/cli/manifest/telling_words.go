package manifest

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/labels"
)

const (
	// fewestToTell is how many items each side needs, so that no word divides them by chance.
	fewestToTell = 10
	// tellingGap is by how much a word's share of the positive items must differ from its share of the negative ones.
	tellingGap = 0.9
	// shortestTellingName leaves out the names of classes that a hash in a path can spell, such as AF.
	shortestTellingName = 4

	dicomMarkAt  = 128
	mostTagBytes = 64 << 10
	pixelsTag    = "\xe0\x7f\x10\x00"
)

var wordOrNumber = regexp.MustCompile(`\pL+|\pN+`)

// CheckUnlabelled refuses a validation set whose labels can be read from its items' paths, comments, tags, notes or order.
// secret has the labels, class by class. If it is nil, only the names of the classes are looked for.
func CheckUnlabelled(root, set string, classes []string, secret []byte) error {
	file, err := hash(root, validationName(set))
	if err != nil {
		return err
	}
	part, err := read(root, file)
	if err != nil {
		return err
	}
	items := appendItems(nil, part)
	itemsWith := wordsOf(root, part, secret != nil) // in a tag, the name of a class such as "normal" can mean anything
	for _, word := range slices.Sorted(maps.Keys(itemsWith)) {
		with := itemsWith[word]
		if min(len(with), len(items)-len(with)) < fewestToTell {
			continue
		}
		for class, name := range classes {
			if secret == nil && len(word) >= shortestTellingName && strings.EqualFold(word, name) ||
				secret != nil && divides(with, secret[class*len(items):][:len(items)]) {
				return fmt.Errorf("every site could read the validation labels of %s from the word %.40q in the items' paths, comments, tags or notes, as in %q\n"+
					"Next: take such words out, and list the items again; if sites may have them already, use other items", name, word, items[with[0]])
			}
		}
	}
	return CheckOrder(classes, secret)
}

// wordsOf gives the numbers of the items that have each word in a path, in DICOM tags, in a line that begins with "#", or in a further file of text.
func wordsOf(root string, part []line, withTags bool) map[string][]int {
	itemsWith, item := map[string][]int{}, -1
	for _, file := range part {
		if !file.further {
			item++
		}
		text := []string{file.path}
		if withTags {
			text = append(text, dicomTags(filepath.Join(root, file.path)))
		}
		isNote := file.further && !slices.Contains([]string{".csv", ".hea"}, strings.ToLower(path.Ext(file.path)))
		for l := range strings.Lines(labels.FirstText(filepath.Join(root, file.path))) {
			if isNote || strings.HasPrefix(strings.TrimSpace(l), "#") {
				text = append(text, l)
			}
		}
		for _, word := range wordOrNumber.FindAllString(strings.ToLower(strings.Join(text, "\n")), -1) {
			if with := itemsWith[word]; len(with) == 0 || with[len(with)-1] != item {
				itemsWith[word] = append(with, item)
			}
		}
	}
	return itemsWith
}

// dicomTags gives the bytes before a DICOM file's pixels, among which the tags' values stand as plain text.
// It gives nothing for any other file.
func dicomTags(name string) string {
	f, err := os.Open(name)
	if err != nil {
		return ""
	}
	defer f.Close()
	head, _ := io.ReadAll(io.LimitReader(f, mostTagBytes))
	if !bytes.HasPrefix(head[min(dicomMarkAt, len(head)):], []byte("DICM")) {
		return ""
	}
	tags, _, _ := strings.Cut(string(head), pixelsTag)
	return tags
}

// divides says whether some items are nearly just the positive ones of a class, or the negative ones.
func divides(items []int, class []byte) bool {
	var all, some [256]float64
	for _, label := range class {
		all[label]++
	}
	for _, item := range items {
		some[class[item]]++
	}
	return min(all[0], all[1]) >= fewestToTell && math.Abs(some[1]/all[1]-some[0]/all[0]) >= tellingGap
}
