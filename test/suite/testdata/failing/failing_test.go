// Package failing has tests that fail, for the test of the summary.
package failing

import (
	"fmt"
	"strings"
	"testing"
)

func TestManySubtests(t *testing.T) {
	for i := range 30 {
		t.Run(fmt.Sprint("flood ", i), func(t *testing.T) {
			for range 200 {
				t.Log(strings.Repeat("a figure ", 10))
			}
			if i == 17 {
				t.Error("the node took 401 MB\nand its second line")
			}
		})
	}
	t.Errorf("the end of node3.log:\n%s", strings.Repeat(`{"time":"2027-01-10T03:37:15Z","msg":"answering"}`+"\n", 200))
}

func TestACrash(t *testing.T) { panic("broken") }

func TestNeverReached(t *testing.T) {}
