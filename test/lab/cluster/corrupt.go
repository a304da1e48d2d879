package cluster

import (
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/test/lab/disk"
)

// Diverge makes the state of a node that is down differ from the others', so that its next check shows it.
func (c *Cluster) Diverge(number int) error {
	n := c.all()[number-1]
	n.disk.Lock()
	defer n.disk.Unlock()
	cfg, err := config.Load(n.configFile())
	if err != nil {
		return err
	}
	recorder := disk.NewRecorder(n.dataDir(), n.undoDir(), c.hooks.MaxAge)
	defer recorder.Close()
	n.note("makes the state wrong")
	return CorruptState(recorder, cfg, func(_ *exchange.State, changes *exchange.Changes) { changes.Meta.AuditEntries++ })
}

// CorruptState changes a stopped node's saved rows as a bug might: with no checksum that shows it, and the log as it was.
func CorruptState(fs vfs.FS, cfg *config.Node, change func(*exchange.State, *exchange.Changes)) (err error) {
	log := slog.New(slog.DiscardHandler)
	store, err := state.Open(fs, filepath.Join(cfg.DataDir, server.StateDir), log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	m, err := fsm.New(cfg.Name, store, payload.NewFileless().Store)
	if err != nil {
		return err
	}
	if err := ledger.Replay(fs, filepath.Join(cfg.DataDir, server.LedgerDir), cfg.Cluster, m, log); err != nil {
		return err
	}
	if _, err := m.Checkpoint(); err != nil {
		return err
	}
	at := state.Position(m.Mark())
	m.View(func(s *exchange.State) {
		changes := s.TakeChanges()
		change(s, changes)
		changes.Checksum = exchange.Checksum{}
		err = store.Save(changes, at)
	})
	return errors.Join(err, store.Flush())
}
