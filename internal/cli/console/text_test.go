package console

import (
	"encoding/json"
	"strings"
	"testing"
)

const hostile = "ø\n5\tadmin\x1b[2K\u009b\r\u202e"

func TestAStoredNameStaysOneCellOfText(t *testing.T) {
	var out strings.Builder
	if err := PrintTable(TextOnly(&out), "NAME", []string{hostile}, func(name string) []any { return []any{name} }); err != nil {
		t.Fatal(err)
	}
	if want := "NAME\n" + `ø\n5\tadmin\u001b[2K\u009b\u000d\u202e` + "\n"; out.String() != want {
		t.Errorf("got %q", out.String())
	}
}

func TestEscapedJSONKeepsItsMeaning(t *testing.T) {
	var out strings.Builder
	var read string
	if err := PrintJSON(TextOnly(&out), hostile); err != nil || json.Unmarshal([]byte(out.String()), &read) != nil || read != hostile {
		t.Errorf("got %q, %v", out.String(), err)
	}
}
