package node_test

import (
	"bytes"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestARevokedUsersStreamEnds(t *testing.T) {
	const sites, uploadBytes = 20, 300_000
	for role, copyOut := range map[wire.Role]func(*crowd, node.Caller, io.Writer) error{
		wire.RoleAuditor: func(c *crowd, by node.Caller, w io.Writer) error {
			return c.Export(by, node.ExportQuery{Uploads: true}, w)
		},
		wire.RoleBackup: func(c *crowd, by node.Caller, w io.Writer) error { return c.Backup(by, w, false) },
	} {
		t.Run(string(role), func(t *testing.T) {
			c := newCrowd(startCluster(t, 1)[0], sites, 1, wire.Shape{Classes: 1, Items: uploadBytes})
			c.upload(c.sites, 1, 7)
			require(t, c.Finalize(node.Caller{Principal: c.principal(adminToken)}, wire.Level1))
			c.administer("", exchange.AdminOp{AddUser: &wire.NewUser{Name: "user", Role: role, TokenHash: wire.HashToken("user")}})
			stream := &slowReader{afterBytes: 4 * uploadBytes, meanwhile: sync.OnceFunc(func() {
				c.administer("", exchange.AdminOp{ChangeUser: &exchange.ChangeUser{Name: "user", UserChange: wire.UserChange{Revoke: true}}})
			})}
			require(t, copyOut(c, node.Caller{Principal: c.principal("user"), Of: crowdExchange}, stream))
			if stream.Len() > sites/2*uploadBytes || !bytes.Contains(stream.Bytes(), []byte(wire.BadToken)) {
				t.Errorf("the user was revoked after %d bytes, and got %d", stream.afterBytes, stream.Len())
			}
		})
	}
}

// The operation is dated two hours back, so the ledger's clock has missed that time, as it does in an outage.
func TestATokenExpiresWhileTheLedgersClockStands(t *testing.T) {
	n := startCluster(t, 1)[0]
	admin := n.principal(adminToken)
	require(t, n.Finalize(node.Caller{Principal: admin}, wire.Level1))
	hash := wire.HashToken("user")
	_, err := n.Ledger.Propose(exchange.Command{AdminOp: &exchange.AdminOp{
		AdminOpID: exchange.AdminOpID{StampMs: n.Machine.Clock().Ms}, By: admin, Time: time.Now().Add(-2 * time.Hour),
		AddUser: &wire.NewUser{Name: "user", Role: wire.RoleViewer, TokenHash: hash, Lifetime: wire.Duration(time.Hour)},
	}}.Encode()).Wait(t.Context())
	require(t, err)
	_, err = n.Authenticate(hash)
	if _, known := n.Known(hash); known || !wire.IsRefusal(err, wire.BadToken) || !strings.Contains(err.Error(), "expired at") {
		t.Errorf("known is %v, and the refusal %v", known, err)
	}
}
