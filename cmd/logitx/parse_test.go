package main

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func TestParseHost(t *testing.T) {
	for text, want := range map[string]config.Address{
		"lx1.example.org":          {Name: "node1", Public: "https://lx1.example.org:7443", Peer: "lx1.example.org:7444"},
		"north=https://a.org:443":  {Name: "north", Public: "https://a.org:443", Peer: "a.org:7444"},
		"a.org,10.0.0.1":           {Name: "node1", Public: "https://a.org:7443", Peer: "10.0.0.1:7444"},
		"2001:db8::1,[fd00::1]:99": {Name: "node1", Public: "https://[2001:db8::1]:7443", Peer: "[fd00::1]:99"},
	} {
		if got := parseHost("node1", text); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}

func TestParseSites(t *testing.T) {
	want := []wire.Enrolment{{Name: "general", Kind: "hospital", Region: "north"}, {Name: "clinic-7", Kind: "clinic"}}
	for _, text := range []string{
		"name,kind,region\ngeneral,hospital,north\nclinic-7,,\n",
		"\ufeffRegion;Phone;Name;Kind\r\nnorth;555;general;Hospital\r\n;; clinic-7 ;clinic\r\n",
	} {
		got, err := parseSites(text)
		if diff := cmp.Diff(want, got); diff != "" {
			t.Errorf("%q: %v\n%s", text, err, diff)
		}
	}
	for text, want := range map[string]string{
		"":                     "first row",
		"general,hospital\n":   "first row",
		"name\n":               "no sites",
		"name\na\n../b\n":      "line 3: site name",
		"name\na\nb\na\n":      "line 4: a is also on line 2",
		"name,kind\na,surgery": "line 2: kind",
		"name,kind\na\n":       "line 2",
	} {
		if _, err := parseSites(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
