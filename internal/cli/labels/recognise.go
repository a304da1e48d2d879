package labels

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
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

// nameOfLabels matches what people call a file of labels, in any format.
var nameOfLabels = regexp.MustCompile(`(?i)(^|\PL)(labels?|(ground)?truth|annotations?|answers|findings|diagnoses)(\PL|$)`)

// notAnItem matches JSON, and a table whose second and third rows end with a word. An item's rows end with numbers.
var notAnItem = regexp.MustCompile(`^\x{feff}?\s*(\[\s*)?\{\s*"|^.*\n([^#\n].*[,;\t]"?\pL{2}[\pL\pP |]*\r?\n){2}`)

// MayBeIn says whether a file is a spreadsheet, or has the name or the looks of a file of labels, even a compressed one.
func MayBeIn(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if mayBeLabels(path, file) {
		return true, nil
	}
	switch strings.ToLower(filepath.Ext(path)) {
	case ".gz":
		inner, err := gzip.NewReader(io.NewSectionReader(file, 0, largestArrayBytes))
		return err == nil && mayBeLabels(inner.Name, inner), nil
	case ".zip", ".npz":
		return mayBeInArchive(path), nil
	}
	return false, nil
}

func mayBeInArchive(path string) bool {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return false
	}
	defer archive.Close()
	return slices.ContainsFunc(archive.File, func(member *zip.File) bool {
		inner, err := member.Open()
		return err == nil && mayBeLabels(member.Name, inner)
	})
}

// mayBeLabels judges as much as can be read. Hashing or packing the file reports a read that fails.
func mayBeLabels(name string, content io.Reader) bool {
	if slices.Contains(spreadsheetExtensions, strings.ToLower(filepath.Ext(name))) || nameOfLabels.MatchString(filepath.Base(name)) {
		return true
	}
	switch head := headOf(content); {
	case npy.Is(head):
		rest, _ := io.ReadAll(io.LimitReader(content, largestArrayBytes))
		return npy.AreLabels(append(head, rest...))
	case isText(head):
		_, noHeadings := sheet.Read(bytes.NewReader(head), name, append(fileColumns(), ItemColumn)...)
		return noHeadings == nil || rowsOfLabels.Match(head) || notAnItem.Match(head)
	}
	return false
}

// FirstText gives the beginning of a file. It is empty if the file is no text, or cannot be read.
func FirstText(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	if head := headOf(file); isText(head) {
		return string(head)
	}
	return ""
}

func headOf(content io.Reader) []byte {
	head, _ := io.ReadAll(io.LimitReader(content, headBytes))
	return head
}

func isText(head []byte) bool { return strings.HasPrefix(http.DetectContentType(head), "text/") }
