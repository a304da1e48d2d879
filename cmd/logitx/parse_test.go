package main

import (
	"testing"

	"github.com/lanternway/logitx/internal/config"
)

func TestParseHost(t *testing.T) {
	for text, want := range map[string]config.Address{
		"lx1.example.org":          {Name: "node1", Public: "https://lx1.example.org:7443", Peer: "lx1.example.org:7444"},
		"north=https://a.org:443":  {Name: "north", Public: "https://a.org:443", Peer: "a.org:7444"},
		"a.org.:443,b.org.":        {Name: "node1", Public: "https://a.org:443", Peer: "b.org:7444"},
		"a.org,10.0.0.1":           {Name: "node1", Public: "https://a.org:7443", Peer: "10.0.0.1:7444"},
		"2001:db8::1,[fd00::1]:99": {Name: "node1", Public: "https://[2001:db8::1]:7443", Peer: "[fd00::1]:99"},
	} {
		if got := parseHost("node1", text); got != want {
			t.Errorf("%s: got %v", text, got)
		}
	}
}
