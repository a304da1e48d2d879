package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestARecoveryRevokesTheAdministratorsWhoAwaitATokenAfterARestore(t *testing.T) {
	lost := newCluster(t, wire.Level4)
	for _, role := range []wire.Role{wire.RoleAdmin, wire.RoleViewer} {
		lost.must("", exchange.AdminOp{AddUser: &wire.NewUser{Name: "user-" + string(role), Role: role, TokenHash: digestOf("user", role)}})
	}
	c := lost.restore(lost.backup(), nil)
	c.must("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("recovered")), RevokeAdmins: true})
	if admin, viewer := c.state.Users[0], c.state.Users[1]; !admin.Revoked || admin.NeedsToken || !viewer.NeedsToken {
		t.Errorf("the users are %+v", c.state.Users)
	}
}
