package node

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// After a reboot a node frees no payload until it has caught up, and with a full disk it cannot catch up until it has freed some.
// So while it cannot write its log, it asks the others which of the payloads that look dead to it are still needed.

// A question is a needsQuestion and its digests. An answer is a needsAnswer and a truth value for each digest.
const needsService = "payloads/needs/1"

const mostAskedAbout = 4096

type needsQuestion struct {
	// LogIncarnation keeps a node on the other side of an override from answering.
	LogIncarnation uint64
	Count          uint32
}

type needsAnswer struct {
	// The answer covers the receipts in the partitions Held, and every entry before the ledger's clock read ClockMs.
	Held    ledger.Partitions
	ClockMs uint64
}

var errNeedsUnknown = errors.New("too few nodes have said which payloads they need")

// A needsAsker lasts as long as its process.
type needsAsker struct {
	*Node
	// startedByMs is the first reading of the ledger's clock that a peer has given.
	startedByMs *uint64
}

func (n *Node) makeRoomToCatchUp(ctx context.Context) {
	asker := needsAsker{Node: n}
	for pace.Sleep(ctx, time.Second) {
		if n.Ledger.Status().LogRefused == nil {
			continue
		}
		freed := n.Payloads.ForgetUnneeded(func(digests []wire.Digest) (unneeded []wire.Digest, _ error) {
			for some := range slices.Chunk(digests, mostAskedAbout) {
				more, err := asker.unneeded(ctx, some)
				if err != nil {
					return nil, err
				}
				unneeded = append(unneeded, more...)
			}
			return unneeded, nil
		})
		if freed > 0 {
			n.Log.Info("freeing payloads that the other nodes no longer need, to make room for the log", "payloads", freed)
		}
	}
}

// unneeded takes the word of one peer or more for each partition, since this node may not know yet which it holds.
func (a *needsAsker) unneeded(ctx context.Context, digests []wire.Digest) ([]wire.Digest, error) {
	members := a.Ledger.Membership()
	unheard := roster.Everything
	for _, member := range members.Members {
		if member.Name == a.Self.Name || member.Held().And(unheard).IsZero() {
			continue
		}
		answer, needed, err := a.askNeeds(ctx, member, members.LogIncarnation, digests)
		if err != nil || !a.isPastEarlierProcess(answer.ClockMs) {
			continue
		}
		var left []wire.Digest
		for i, d := range digests {
			if !needed[i] {
				left = append(left, d)
			}
		}
		digests = left
		unheard = unheard.Without(answer.Held)
		if unheard.IsZero() {
			return digests, nil
		}
	}
	return nil, errNeedsUnknown
}

// isPastEarlierProcess is true once no record can count any more that relies on what this node said before it started.
func (a *needsAsker) isPastEarlierProcess(clockMs uint64) bool {
	if a.startedByMs == nil {
		a.startedByMs = &clockMs
	}
	return exchange.CutoffAt(clockMs) > *a.startedByMs
}

func (n *Node) askNeeds(ctx context.Context, member ledger.Member, logIncarnation uint64, digests []wire.Digest) (answer needsAnswer, needed []bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := n.Network.Dial(ctx, member.Name, member.Peer, needsService)
	if err != nil {
		return answer, nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	needed = make([]bool, len(digests))
	err = errors.Join(
		binary.Write(conn, binary.LittleEndian, needsQuestion{logIncarnation, uint32(len(digests))}), binary.Write(conn, binary.LittleEndian, digests),
		binary.Read(conn, binary.LittleEndian, &answer), binary.Read(conn, binary.LittleEndian, needed))
	return answer, needed, err
}

func (n *Node) serveNeeds(_ string, conn net.Conn) {
	_ = conn.SetDeadline(time.Now().Add(requestTimeout)) // if it is closed, the read says so
	var question needsQuestion
	if binary.Read(conn, binary.LittleEndian, &question) != nil || question.Count > mostAskedAbout {
		return
	}
	digests := make([]wire.Digest, question.Count)
	if binary.Read(conn, binary.LittleEndian, digests) != nil {
		return
	}
	if answer, needed, ok := n.needs(question.LogIncarnation, digests); ok {
		// To the asker a failure is silence.
		_ = errors.Join(binary.Write(conn, binary.LittleEndian, answer), binary.Write(conn, binary.LittleEndian, needed))
	}
}

func (n *Node) needs(logIncarnation uint64, digests []wire.Digest) (answer needsAnswer, needed []bool, ok bool) {
	members := n.Ledger.Membership()
	answer.Held = members.HeldBy(n.Self.Name)
	resets := n.Machine.Resets()
	err := n.current(func(s *exchange.State) error {
		answer.ClockMs = s.ClockMs
		return nil
	})
	ctx, cancel := n.inContact()
	defer cancel()
	if err != nil || members.LogIncarnation != logIncarnation || !n.Machine.AwaitCounted(ctx) {
		return answer, nil, false
	}
	needed = n.Payloads.Referenced(digests)
	// A partition that has moved away meanwhile has lost its references here.
	err = n.current(func(*exchange.State) error { return nil })
	return answer, needed, err == nil && n.Ledger.Membership() == members && n.Machine.Resets() == resets
}
