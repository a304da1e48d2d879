package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func TestOneWrongClockMisdatesNoBackupOrList(t *testing.T) {
	nodes := startCluster(t, 3)
	isRight := func(date time.Time) bool { return time.Since(date).Abs() < time.Hour }
	for _, ahead := range []time.Duration{20 * time.Hour, -20 * time.Hour} {
		nodes[1].clockAhead.Store(int64(ahead))
		for _, n := range nodes[:2] {
			admin := node.Caller{Principal: n.principal(adminToken)}
			// A busy peer can miss a poll.
			waitUntil(t, "the list has the right date", func() bool {
				list, err := n.Revocations(admin)
				return err == nil && isRight(list.Time)
			})
			var head wire.Backup
			waitUntil(t, "the backup has the right date", func() bool {
				var backup bytes.Buffer
				if n.Backup(admin, &backup, false) != nil {
					return false
				}
				_, err := wire.NewPartReader(&backup, wire.MediaBackup, &head)
				return err == nil && isRight(head.Time)
			})
			waitUntil(t, "the backup is noted", func() bool {
				return n.NoteBackup(admin, wire.SavedBackup{Time: head.Time, Checksum: wire.Digest{1}}) == nil
			})
		}
	}
}

func TestOneWrongClockMisdatesNoModel(t *testing.T) {
	nodes := startCluster(t, 3)
	const ahead = 20 * time.Hour
	nodes[1].clockAhead.Store(int64(ahead))
	for _, n := range nodes[:2] { // the site's clock is right at the wrong node, and wrong at the right one
		waitUntil(t, "the request has the right date", func() bool {
			siteClock := time.Now().Add(ahead - time.Duration(n.clockAhead.Load()))
			return time.Since(time.UnixMilli(n.UnixMsBeside(siteClock.UnixMilli()))).Abs() < time.Hour
		})
	}
}

func TestABackupThatIsDatedInTheFutureIsNoted(t *testing.T) {
	n := startCluster(t, 1)[0]
	saved := wire.SavedBackup{Time: time.Now().Add(240 * time.Hour), Checksum: wire.Digest{1}}
	if err := n.NoteBackup(node.Caller{Principal: n.principal(adminToken)}, saved); err != nil {
		t.Error(err)
	}
}
