package node_test

import (
	"bytes"
	"io"
	"sync"
	"testing"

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
			c.administer("", exchange.Act{AddUser: &wire.NewUser{Name: "user", Role: role, TokenHash: wire.HashToken("user")}})
			stream := &slowReader{afterBytes: 4 * uploadBytes, meanwhile: sync.OnceFunc(func() {
				c.administer("", exchange.Act{ChangeUser: &exchange.ChangeUser{Name: "user", UserChange: wire.UserChange{Revoke: true}}})
			})}
			require(t, copyOut(c, node.Caller{Principal: c.principal("user"), Of: crowdExchange}, stream))
			if stream.Len() > sites/2*uploadBytes || !bytes.Contains(stream.Bytes(), []byte(wire.BadToken)) {
				t.Errorf("the user was revoked after %d bytes, and got %d", stream.afterBytes, stream.Len())
			}
		})
	}
}
