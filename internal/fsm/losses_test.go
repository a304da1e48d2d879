package fsm_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/ledger"
)

func TestARoundAmongAnotherMembershipDoesNotCount(t *testing.T) {
	now := &ledger.Membership{Epoch: 5}
	for _, epoch := range []uint64{1, 4, 5, 6} {
		for _, c := range []exchange.Command{
			{OpenInquiry: &exchange.OpenInquiry{Epoch: epoch}},
			{DeclareLost: &exchange.DeclareLost{Epoch: epoch}},
		} {
			if counts := fsm.Counts(c, now); counts != (epoch == now.Epoch) {
				t.Errorf("%s counts: %v", c.Encode()[1:], counts)
			}
		}
	}
}
