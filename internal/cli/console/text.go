package console

import (
	"fmt"
	"io"
	"regexp"
	"strings"
)

// controls matches what a terminal would obey, but for line feeds and tabs.
var controls = regexp.MustCompile(`[\x00-\x08\x0b-\x1f\x7f-\x{9f}\x{2028}-\x{202e}\x{2066}-\x{2069}]`)

// TextOnly escapes control characters on their way to w, as JSON does. Names come from tables and from other administrators.
func TextOnly(w io.Writer) io.Writer { return textWriter{w} }

type textWriter struct{ to io.Writer }

func (w textWriter) Write(text []byte) (int, error) {
	escape := func(control []byte) []byte { return fmt.Appendf(nil, `\u%04x`, []rune(string(control))[0]) }
	if _, err := w.to.Write(controls.ReplaceAllFunc(text, escape)); err != nil {
		return 0, err
	}
	return len(text), nil
}

var oneCell = strings.NewReplacer("\n", `\n`, "\t", `\t`, "\v", `\v`, "\f", `\f`)
