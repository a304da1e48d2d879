package machine

import (
	"encoding/gob"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// make_fixtures.py runs this in a copy of the earlier release. Random logs reach what a real cluster seldom does:
// full disks, entries in doubt, and commands that come late or are refused.
func TestWriteRandomLogsOfLevel0(t *testing.T) {
	type log struct {
		Commands [][]byte
		Hashes   []uint64
		Mark     []byte
		Snapshot []byte
	}
	logs := make([]log, 6)
	for seed := range logs {
		l, r := &logs[seed], newRigInMemory(t)
		script := &randomScript{random: rand.New(rand.NewPCG(uint64(seed), 1))}
		l.Mark = replica.Mark{Membership: r.members}.Encode()
		for index := uint64(1); index <= 1000; index++ {
			c := script.next(r.state)
			if index%400 == 0 {
				c = exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: r.state.Admin.TokenHash, History: r.state.History + 1}}
			}
			b := c.Encode()
			if index%400 > 380 {
				b = append(exchange.InDoubt(r.state.History+1), b...)
			}
			r.Apply([]ledger.Entry{{Index: index, Command: b, Membership: r.members}}, ledger.Mark{Index: index, Opaque: l.Mark})
			l.Commands, l.Hashes = append(l.Commands, b), append(l.Hashes, r.state.Hashes.State)
		}
		_, rows, err := r.Snapshot()
		must(0, err)
		l.Snapshot = must(io.ReadAll(rows))
	}
	f := must(os.Create(os.Getenv("OUT")))
	must(0, gob.NewEncoder(f).Encode(logs))
	must(0, f.Close())
}
