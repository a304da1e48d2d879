package manifest

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// formsName lists one WFDB record of each form, if the reference set has several. A site whose own shards are all of
// one form could not otherwise tell that it is the odd one. The list is not pinned: it can only make an agent ask for
// a setting. The agent decides which differences matter, in python/src/logitx/_agent/records.py.
const formsName = Folder + "/record-forms.json"

const (
	mostForms     = 100
	defaultRateHz = 250
	leadField     = 8 // of a signal's line in a header
)

// recordForm has a record's leads in order, and the rate of each.
type recordForm struct {
	Item    string    `json:"item"`
	Leads   []string  `json:"leads"`
	RatesHz []float64 `json:"rates_hz"`
}

// writeForms brings the list up to date with these parts.
func writeForms(ctx context.Context, root string, parts []line) error {
	content, err := listForms(ctx, root, parts)
	if err != nil {
		return err
	}
	if content != nil {
		return os.WriteFile(filepath.Join(root, formsName), content, 0o644)
	}
	if err := os.Remove(filepath.Join(root, formsName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// listForms gives the content of the list, or nil if the set needs none.
func listForms(ctx context.Context, root string, parts []line) ([]byte, error) {
	byPart := make([][]recordForm, len(parts))
	err := inParallel(ctx, len(parts), func(i int) error {
		files, err := read(root, parts[i])
		for _, file := range files {
			if !file.further && strings.EqualFold(path.Ext(file.path), ".hea") {
				byPart[i] = withForm(byPart[i], formOf(root, file.path))
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var forms []recordForm
	for _, form := range slices.Concat(byPart...) {
		forms = withForm(forms, form)
	}
	if len(forms) < 2 {
		return nil, nil
	}
	return json.Marshal(forms)
}

func withForm(forms []recordForm, form recordForm) []recordForm {
	isAlike := func(other recordForm) bool {
		return slices.Equal(form.Leads, other.Leads) && slices.Equal(form.RatesHz, other.RatesHz)
	}
	if len(form.Leads) == 0 || len(forms) == mostForms || slices.ContainsFunc(forms, isAlike) {
		return forms
	}
	return append(forms, form)
}

// formOf gives no leads for a header that cannot be read. The sites report that one.
func formOf(root, item string) recordForm {
	form := recordForm{Item: item}
	lines, _ := headerLines(root, item)
	if len(lines) == 0 {
		return form
	}
	framesHz := float64(defaultRateHz)
	if len(lines[0]) > 2 {
		framesHz = numberBefore(lines[0][2], "/(", defaultRateHz)
	}
	signals := lines[1:]
	if strings.Contains(lines[0][0], "/") { // the first segment has the layout
		first := slices.IndexFunc(signals, func(fields []string) bool { return fields[0] != noFile })
		if first < 0 {
			return form
		}
		segment, _ := headerLines(root, path.Join(path.Dir(item), signals[first][0]+".hea"))
		signals = segment[min(1, len(segment)):]
	}
	for _, fields := range signals {
		_, perFrame, _ := strings.Cut(fields[min(1, len(fields)-1)], "x")
		form.Leads = append(form.Leads, strings.Join(fields[min(leadField, len(fields)):], " "))
		form.RatesHz = append(form.RatesHz, framesHz*numberBefore(perFrame, ":+", 1))
	}
	return form
}

// numberBefore reads a field up to the first of these marks.
func numberBefore(field, marks string, otherwise float64) float64 {
	end := strings.IndexAny(field+marks, marks)
	if number, err := strconv.ParseFloat(field[:end], 64); err == nil && 0 < number && number < math.MaxFloat32 {
		return number
	}
	return otherwise
}
