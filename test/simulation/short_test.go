package simulation

import (
	"flag"
	"testing"
)

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*seeds = min(*seeds, 4) // which gives each script one
	}
	m.Run()
}
