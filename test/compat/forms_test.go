package compat

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// A later release may pack better, so only reading is held.
func TestEveryFormOfAnUploadOfLevel3GivesItsContent(t *testing.T) {
	uploads := readJSON[[]struct {
		Shape          wire.Shape
		Digest         wire.Digest
		Frames, Stored [][]byte
	}](t, unpack(t, level3), "uploads.json")
	if len(uploads) == 0 {
		t.Fatal("there are none")
	}
	for _, u := range uploads {
		for encoding, frame := range u.Frames {
			frames := wire.NewFrameReader(bytes.NewReader(frame), u.Shape)
			frames.Next()
			f, refusal := frames.Read(make([]byte, u.Shape.ContentBytes()))
			if refusal != nil || f.Shard != 5 || f.Revision != 1<<40 || f.Content.Digest() != u.Digest {
				t.Errorf("a frame of %+v in encoding %d gives %+v, %v", u.Shape, encoding, f, refusal)
			}
		}
		for form, stored := range u.Stored {
			var digest wire.Digest
			if err := payload.Unpack(stored, func(content []byte) { digest = wire.Content(content).Digest() }); err != nil || digest != u.Digest {
				t.Errorf("stored form %d of %+v gives another content: %v", form, u.Shape, err)
			}
		}
	}
}

// In these a zone makes up for its voter, which later gets a share again. Any release may lead after any step.
func TestMembershipsOfLevel3KeepTheirQuorums(t *testing.T) {
	steps := readJSON[[]struct {
		Mark            []byte
		Quorums, Covers string
	}](t, unpack(t, level3), "memberships.json")
	var hasMovedAVote bool
	for number, step := range steps {
		mark := must(replica.DecodeMark(1, step.Mark))
		if again := mark.Encode(); !bytes.Equal(again, step.Mark) {
			t.Errorf("step %d was\n%q\nand is written as\n%q", number, step.Mark, again)
		}
		m := mark.Membership
		_, _, moving := m.MovingVote()
		hasMovedAVote = hasMovedAVote || moving
		for set := range 1 << len(m.Members) {
			var replicas []uint64
			for i, member := range m.Members {
				if set>>i&1 == 1 {
					replicas = append(replicas, member.Replica)
				}
			}
			isQuorum := m.IsQuorum(func(member *roster.Member) bool { return slices.Contains(replicas, member.Replica) })
			covers := m.Covers(replicas, roster.Everything)
			if isQuorum != (step.Quorums[set] == 't') || covers != (step.Covers[set] == 't') {
				t.Fatalf("at step %d, of the replicas %v: a quorum %v, enough copies %v", number, replicas, isQuorum, covers)
			}
		}
	}
	if !hasMovedAVote {
		t.Error("no vote moves")
	}
}
