package labels

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/npy"
	"github.com/lanternway/logitx/internal/cli/sheet"
)

const (
	// headBytes is room for a table's titles and headings.
	headBytes = 8 << 10
	// largestArrayBytes is more than the most validation labels take, at eight bytes each.
	largestArrayBytes = 9 << 20
)

var spreadsheetExtensions = []string{".xlsx", ".xlsm", ".xlsb", ".xls", ".ods", ".numbers"}

// rowsOfLabels matches a table, under any headings or none, whose first two rows end with a 0 or a 1.
var rowsOfLabels = regexp.MustCompile(`^(.*\n)?(.+[,;\t]"?[01](\.0)?"?\r?\n){2}`)

// MayBeIn says whether a file is a spreadsheet, or a table or an array that looks as labels do.
func MayBeIn(path string) (bool, error) {
	if slices.Contains(spreadsheetExtensions, strings.ToLower(filepath.Ext(path))) {
		return true, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, headBytes))
	switch {
	case err != nil:
		return false, err
	case npy.Is(head):
		rest, err := io.ReadAll(io.LimitReader(file, largestArrayBytes))
		return npy.AreLabels(append(head, rest...)), err
	case strings.HasPrefix(http.DetectContentType(head), "text/"):
		_, noHeadings := sheet.Read(bytes.NewReader(head), path, append(fileColumns(), ItemColumn)...)
		return noHeadings == nil || rowsOfLabels.Match(head), nil
	}
	return false, nil
}
