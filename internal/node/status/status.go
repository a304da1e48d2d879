// Package status judges a cluster from what its nodes say of themselves, and puts that into sentences for the operator.
// Its functions ask no node and keep nothing. The words are not saved, so a release may change them.
package status

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// Judge fills in the verdict and the summary of a status that has its Nodes, in the order of the members.
// The epoch is that of the membership, and logged is the highest level that the ledger names.
func Judge(s *wire.Status, membership *ledger.Membership, epoch uint64, logged wire.Level) {
	summarise(s, membership)
	noteLaterMembership(s, epoch)
	noteLevel(s, logged)
	s.Attention = panicNotes(s.Nodes)
	s.Summary = slices.Concat(s.Summary, s.Attention, snapshotNotes(s.Nodes))
}
