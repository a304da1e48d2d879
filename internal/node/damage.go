package node

import (
	"context"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// namedFiles is how many unreadable files a status names.
const namedFiles = 3

// Damage is what a node knows of bad files, other than those of its payloads.
type Damage struct {
	// State says why the saved state has to be replaced. It is empty if it does not.
	State string
	// FailingIn has the directories with a file that is needed and failed its last check.
	FailingIn []string
	// FileTrouble says why the node's own file or certificates cannot be loaded, if they cannot.
	FileTrouble string
	// SetAsideIn is the directory that holds the SetAsideBytes of damaged files, if there are any.
	SetAsideIn    string
	SetAsideBytes int64
}

func (n *Node) describeDamage(own *wire.NodeStatus, payloads payload.Stats) {
	own.UnreadablePayloads = payloads.Unreadable
	if payloads.Unreadable > 0 {
		files := n.Payloads.UnreadableFiles()
		own.UnreadableFiles = files[:min(len(files), namedFiles)]
	}
	if n.Damage == nil {
		return
	}
	damage := n.Damage()
	own.StateDamage = damage.State
	own.FailingIn = damage.FailingIn
	own.FileTrouble = damage.FileTrouble
	own.SetAsideIn = damage.SetAsideIn
	own.SetAsideBytes = damage.SetAsideBytes
}

// outgrowUnscanned sets aside the files of payloads that could not be read at the start, once nothing in them can be needed.
// No entry after the barrier can count on them: a readmission voids the node's earlier claims, and without one, those
// claims are older than any record may be, since the start has been failing for 30 s.
func (n *Node) outgrowUnscanned(ctx context.Context) {
	var index uint64
	for n.Payloads.HasUnscanned() && pace.Sleep(ctx, time.Second) {
		if index == 0 {
			if _, err := n.Barrier(); err == nil {
				index = n.Machine.Mark().Index
			}
		} else if n.Machine.HasAll(index) {
			n.Payloads.SetAsideUnscanned()
		}
	}
}

const corruptionAdvice = "its state has changed in its memory, so it answers no client. Test its memory, and restart it"

// reportCorruptState logs, once, that the state has changed in memory.
func (n *Node) reportCorruptState(ctx context.Context) {
	for pace.Sleep(ctx, time.Second) {
		if n.checkIntact() != nil {
			n.Log.Error("this node has stalled", "why", corruptionAdvice)
			return
		}
	}
}
