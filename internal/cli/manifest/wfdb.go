package manifest

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// noFile stands in a header for a gap between segments, and for the signals of a segment that only gives the layout.
const noFile = "~"

// headerLines gives the fields of each line of a WFDB header that is no comment. Go has no library for the format.
func headerLines(root, header string) (lines [][]string, err error) {
	content, err := os.ReadFile(filepath.Join(root, header))
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(content) { // the sites read it as Latin-1 then, and must find the same files
		if content, err = charmap.ISO8859_1.NewDecoder().Bytes(content); err != nil {
			return nil, fmt.Errorf("reading %s: %w", header, err)
		}
	}
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		if fields := strings.Fields(line); len(fields) > 0 && !strings.HasPrefix(fields[0], "#") {
			lines = append(lines, fields)
		}
	}
	return lines, nil
}

// recordFiles gives the files that a WFDB header names: its signal files, or each segment's header and signal files.
func recordFiles(root, header string, mayHaveSegments bool) (files []string, err error) {
	lines, err := headerLines(root, header)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, fields := range lines {
		names = append(names, fields[0])
	}
	if len(names) == 0 {
		return nil, nil
	}
	if strings.HasPrefix(names[0], "{") {
		return nil, fmt.Errorf("%s is a WFDB header in JSON, whose files cannot be listed; save it in the classic form", header)
	}
	hasSegments := strings.Contains(names[0], "/")
	if hasSegments && !mayHaveSegments {
		return nil, fmt.Errorf("%s is a segment of a record, and has segments itself", header)
	}
	for _, name := range names[1:] {
		file := path.Join(path.Dir(header), name)
		switch {
		case name == noFile:
		case !filepath.IsLocal(file):
			return nil, fmt.Errorf("%s names %q, which is not a path inside the folder", header, name)
		case hasSegments:
			signals, err := recordFiles(root, file+".hea", false)
			if err != nil {
				return nil, fmt.Errorf("a segment of %s: %w", header, err)
			}
			files = append(append(files, file+".hea"), signals...)
		default:
			files = append(files, file)
		}
	}
	return files, nil
}
