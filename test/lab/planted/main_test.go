package main

import "testing"

// Trying the bugs takes minutes, and is left to "make planted-bugs". This keeps the list from rotting in between.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	bugs, err := loadBugs()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if _, err := b.plant("../../.."); err != nil {
			t.Errorf("%s: %v", b.Name, err)
		}
	}
}
