package roster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func unzoned(nodes int) *Membership {
	var founders []Member
	for i := range nodes {
		founders = append(founders, node(fmt.Sprint("node", i+1), ""))
	}
	return Found(founders)
}

// into has a letter for the zone of each node.
func into(zones string) Change {
	change := Change{Verb: SetZones, ZoneOf: map[string]string{}}
	for i, zone := range zones {
		change.ZoneOf[fmt.Sprint("node", i+1)] = string(zone)
	}
	return change
}

func after(t *testing.T, m *Membership, change Change) *Membership {
	t.Helper()
	next, err := change.Apply(m)
	if err != nil || change.Done(m) || !change.Done(next) {
		t.Fatalf("%s: %v", change, err)
	}
	return next
}

func TestGainingZonesChangesNoQuorumAndMovesNothing(t *testing.T) {
	for _, zones := range []string{"abc", "abcde"} {
		m := unzoned(len(zones))
		next := after(t, m, into(zones))
		if diff := cmp.Diff(zoned(len(zones), len(zones)).Members, next.Members); diff != "" || m.Zoned() || next.Epoch != m.Epoch+1 {
			t.Errorf("from %+v to epoch %d, against a cluster that was founded with zones: %s", m, next.Epoch, diff)
		}
		for subset := range 1 << len(zones) {
			var replicas []uint64
			for i, member := range m.Members {
				if subset>>i&1 == 1 {
					replicas = append(replicas, member.Replica)
				}
			}
			if next.Uncovered(replicas) != m.Uncovered(replicas) || next.IsMajority(replicas) != m.IsMajority(replicas) {
				t.Errorf("the replicas %v count differently with zones", replicas)
			}
		}
		if grown := after(t, next, Change{Verb: Add, Node: node("node9", "a")}); !into(zones).Done(grown) {
			t.Error("the change cannot be repeated once a zone has grown")
		}
	}
}

func TestZonesThatAClusterCannotGain(t *testing.T) {
	for _, c := range []struct {
		m            *Membership
		zones, words string
	}{
		{unzoned(1), "a", "and has 1"},
		{unzoned(4), "abcd", "and has 4"},
		{unzoned(3), "ab", "node3 has been given no zone"},
		{unzoned(3), "abcd", "node4 is not a member"},
		{unzoned(3), "aba", "node1 and node3 are a majority"},
		{unzoned(5), "abcab", "first remove nodes"},
		{after(t, unzoned(2), Change{Verb: Add, Node: node("node3", "")}), "abc", "node3 has not caught up"},
		{after(t, unzoned(3), Change{Verb: Replace, Node: node("node2", "")}), "abc", "node2 has not caught up"},
		{zoned(3, 3), "bac", "already has the zones a, b, c"},
		{zoned(3, 3), "ab", "already has"},
	} {
		if _, err := into(c.zones).Apply(c.m); into(c.zones).Done(c.m) || err == nil || !strings.Contains(err.Error(), c.words) {
			t.Errorf("%s: got %v, want %q", into(c.zones), err, c.words)
		}
	}
}
