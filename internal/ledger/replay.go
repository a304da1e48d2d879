package ledger

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/logstore"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// Replay applies to a machine all the entries that follow its mark in the log in dir, with no node running. That includes
// entries which the log does not know to be committed, since another node may have given receipts for them.
// Opening a log can change its files, so dir should be a copy.
func Replay(fs vfs.FS, dir, cluster string, machine Machine, log *slog.Logger) (err error) {
	mark, err := decodeMark(machine.Mark())
	if err != nil {
		return err
	}
	store, found, err := logstore.Open(fs, dir, cluster, mark.At.Index, log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if found.Damaged {
		return errors.New("the log is damaged, so its latest entries cannot be read")
	}
	var encoder replica.MarkEncoder
	for _, e := range found.Entries {
		if e.GetIndex() <= mark.At.Index {
			continue
		}
		if e.GetIndex() != mark.At.Index+1 {
			return fmt.Errorf("the state ends at entry %d, and the log begins only at %d", mark.At.Index, e.GetIndex())
		}
		mark.Advance(e)
		var commands []Entry
		if _, _, command := replica.CommandOf(e); command != nil {
			commands = []Entry{{Index: e.GetIndex(), Command: command, Membership: mark.Membership}}
		}
		machine.Apply(commands, Mark{Index: mark.At.Index, Opaque: encoder.Encode(mark)})
	}
	return nil
}
