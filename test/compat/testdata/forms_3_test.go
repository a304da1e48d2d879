package fsm

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// make_fixtures.py runs these beside TestWriteRandomLogsOfLevel3. forms_test.go reads what they write.

func writeBesideLogs(name string, v any) {
	must(0, os.WriteFile(filepath.Join(filepath.Dir(os.Getenv("OUT")), name), must(json.Marshal(v)), 0o644))
}

func TestWriteFormsOfUploads(t *testing.T) {
	type forms struct {
		Shape          wire.Shape
		Digest         wire.Digest
		Frames, Stored [][]byte
	}
	var all []forms
	random := rand.New(rand.NewPCG(0, 3))
	for _, shape := range []wire.Shape{{Classes: 1, Items: 1}, {Classes: 3, Items: 37}, {Classes: 6, Items: 301}} {
		for _, step := range []int{1, 4} {
			values := make([]byte, shape.Values())
			for item := range shape.Items { // The classes go together, and a few values are far from the rest.
				shared := 20*random.NormFloat64() + float64(random.IntN(50)/49*100)
				for class := range shape.Classes {
					value := min(max(shared*float64(1-class%3)+float64(class)*random.NormFloat64()-30, -120), 120)
					values[class*shape.Items+item] = byte(int(value) / step * step)
				}
			}
			content := wire.NewContent(7, bytes.Repeat([]byte{3}, shape.Classes), values)
			f := forms{Shape: shape, Digest: content.Digest()}
			for _, encoding := range []wire.Encoding{wire.Plain, wire.Packed, wire.Rows} {
				f.Frames = append(f.Frames, wire.AppendFrame(nil, wire.Frame{Shard: 5, Revision: 1 << 40, Content: content}, shape.Classes, encoding))
			}
			f.Stored = [][]byte{payload.Pack(slices.Clone(content), shape.Classes), payload.PackTightly(slices.Clone(content), shape.Classes)}
			if shape.Items > 300 && len(f.Stored[1]) >= len(f.Stored[0]) {
				t.Error("the tighter form is not used")
			}
			all = append(all, f)
		}
	}
	writeBesideLogs("uploads.json", all)
}

// A zone makes up for its voter, which later gets a share again.
func TestWriteMemberships(t *testing.T) {
	type step struct {
		Mark []byte
		// These have a character for each set of members, in the order of their bits.
		Quorums, Covers string
	}
	var founders []roster.Member
	for i := range 6 {
		name := fmt.Sprint("node", i+1)
		founders = append(founders, roster.Member{Name: name, Peer: name + ":1", Public: "https://" + name, Zone: string(rune('a' + i%3))})
	}
	m := roster.Found(founders)
	var steps []step
	note := func(next *roster.Membership) {
		m = next
		s := step{Mark: replica.Mark{Membership: m}.Encode()}
		for set := range 1 << len(m.Members) {
			var replicas []uint64
			for i, member := range m.Members {
				if set>>i&1 == 1 {
					replicas = append(replicas, member.Replica)
				}
			}
			s.Quorums += fmt.Sprint(m.IsQuorum(func(member *roster.Member) bool { return slices.Contains(replicas, member.Replica) }))[:1]
			s.Covers += fmt.Sprint(m.Covers(replicas, roster.Everything))[:1]
		}
		steps = append(steps, s)
	}
	nextStep := func() *roster.Membership {
		for _, member := range m.Members {
			if without := m.Dismiss(member); without != nil {
				return without
			} else if !member.Voter && m.MayVote(member) {
				return m.Promote(member.Name)
			}
		}
		return m.Move(func(roster.Member) bool { return true })
	}
	even, relieved := map[string]roster.Partitions{}, map[string]roster.Partitions{}
	for _, member := range m.Members {
		even[member.Name], relieved[member.Name] = member.Due, member.Due
	}
	relieved["node1"], relieved["node4"] = roster.Partitions{}, roster.Everything
	for _, due := range []map[string]roster.Partitions{relieved, even} {
		for next := m.Reassign(due); next != nil; next = nextStep() {
			note(next)
		}
	}
	writeBesideLogs("memberships.json", steps)
}
