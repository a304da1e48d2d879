package server

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// stagingDir holds a backup's contents until they are known to be whole. No node ever looks there.
const stagingDir = "restoring"

// Restore is Create for a cluster that goes on from a backup. All founders end up with the same state: the backup's,
// in the incarnation that their files declare. Those files may be used more than once, so the nodes begin another before they serve.
func Restore(cfg *config.Node, env Env, backup io.Reader) error {
	return RestoreWithRevocations(cfg, env, backup, nil)
}

// RestoreWithRevocations is Restore for a cluster that was declared with a list of revocations, or with none if later is nil.
func RestoreWithRevocations(cfg *config.Node, env Env, backup io.Reader, later *wire.Revocations) error {
	env = env.withDefaults()
	fs := env.FS
	if cfg.Restore == nil {
		return fmt.Errorf(`the file of %s was not written by "logitx restore", which must first declare a new history`, cfg.Name)
	}
	if config.RevocationsDigest(later) != cfg.Restore.Revocations {
		return errors.New(`give --revocations the very list that "logitx restore" was given, or none if it had none`)
	}
	if err := cfg.FoundingLevel.Check(); err != nil {
		return fmt.Errorf("the file of %s: %w", cfg.Name, err)
	}
	if _, err := locateMarker(cfg, env); err != nil {
		return err
	}
	if err := checkUnused(cfg, fs); err != nil {
		return err
	}
	lock, err := fs.Lock(fs.PathJoin(cfg.DataDir, lockFile)) // a node that starts deletes the staging folder
	if err != nil {
		return fmt.Errorf("locking %s (is the node running?): %w", cfg.DataDir, err)
	}
	defer lock.Close()
	staging := fs.PathJoin(cfg.DataDir, stagingDir)
	if err := errors.Join(fs.RemoveAll(staging), dirs.Make(fs, staging)); err != nil {
		return err
	}
	defer fs.RemoveAll(staging)
	return ledger.CreateAfter(fs, fs.PathJoin(cfg.DataDir, LedgerDir), cfg.MarkerDir, cfg.Cluster, cfg.Name, members(cfg), func(at ledger.Mark) error {
		if err := stage(cfg, env, staging, backup, later, at); err != nil {
			return fmt.Errorf("restoring the backup: %w", err)
		}
		for _, part := range []string{PayloadDir, StateDir} {
			to := fs.PathJoin(cfg.DataDir, part)
			if err := errors.Join(fs.RemoveAll(to), fs.Rename(fs.PathJoin(staging, part), to), dirs.Make(fs, to)); err != nil {
				return err
			}
		}
		return nil
	})
}

func stage(cfg *config.Node, env Env, dir string, backup io.Reader, later *wire.Revocations, at ledger.Mark) (err error) {
	defer limitGarbageAsANode()()
	var head wire.Backup
	parts, err := wire.NewPartReader(backup, wire.MediaBackup, &head)
	if err != nil {
		return err
	}
	store, err := state.Open(env.FS, env.FS.PathJoin(dir, StateDir), env.Log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	s, _, err := store.Restore(parts.Reader(wire.PartState))
	if err != nil {
		return err
	}
	founders, err := new(ledger.MarkReader).Membership(at)
	if err != nil {
		return err
	}
	if err := stagePayloads(env, env.FS.PathJoin(dir, PayloadDir), parts, founders.HeldBy(cfg.Name), s); err != nil {
		return err
	}
	if parts.Checksum != cfg.Restore.Backup {
		return fmt.Errorf("its checksum is %s, and this cluster was declared for the backup with %s", parts.Checksum, cfg.Restore.Backup)
	}
	if later != nil {
		err := s.CheckRevocations(later)
		if err == nil && later.Authority != cfg.AuthorityDigest() {
			err = s.CheckKinship(later)
		}
		if err != nil {
			return fmt.Errorf("%w\n%s", err, withAnotherList)
		}
	}
	s.FoundOnBackup(exchange.Genesis{
		AdminTokenHash: cfg.AdminTokenHash, Incarnation: cfg.Restore.Incarnation, Time: cfg.Restore.Time, Provisional: true, BackupTime: head.Time,
		Level: cfg.FoundingLevel, LacksRecords: later == nil || later.Level < wire.Level2,
		From: fmt.Sprintf("backup %s, taken in history %d at %s", parts.Checksum, head.Incarnation, head.Time.Format("2006-01-02 15:04:05 MST")),
	})
	if later != nil {
		s.PlanRevocations(later)
	}
	if err := store.Save(s.TakeChanges(), state.Position(at)); err != nil {
		return err
	}
	if err := store.Flush(); err != nil || later == nil {
		return err
	}
	// The state in memory is no longer needed, so it can try now what the cluster will do at its first start.
	start := exchange.BeginIncarnation{After: s.Incarnation, Incarnation: s.Incarnation + 1}
	if refusal := s.Apply(exchange.Command{BeginIncarnation: &start}).Refusal; refusal != nil {
		return fmt.Errorf("the revocations cannot be applied to it: %s\n%s", refusal.Detail, withAnotherList)
	}
	return nil
}

const withAnotherList = `Next: run "logitx restore" again, with another list or with none`

// stagePayloads reads the backup to its end. The payloads need no stamp, since the first start counts their uses.
func stagePayloads(env Env, dir string, parts *wire.PartReader, held ledger.Partitions, s *exchange.State) (err error) {
	const batchBytes = 8 << 20
	pack := payload.Pack
	if s.Level >= wire.Level3 { // they came as tightly as that, and may not fit these disks otherwise
		pack = payload.PackTightly
	}
	// A backup does not say which exchange a payload is of. A wrong shape of the right length would only pack worse.
	classesByLength := map[int]int{}
	for _, e := range s.Exchanges {
		classesByLength[e.Shape().ContentBytes()] = e.Shape().Classes
		for _, classes := range e.ClassCounts {
			classesByLength[e.ShapeWith(int(classes)).ContentBytes()] = int(classes)
		}
	}
	payloads, err := payload.Open(env.FS, dir, payload.Options{Log: env.Log})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, payloads.Close()) }()
	var batch []payload.Item
	for bytes := 0; ; {
		_, data, err := parts.Next()
		if err == io.EOF {
			return payloads.Put(batch, 0)
		} else if err != nil {
			return err
		}
		shard, content, err := wire.ParseUpload(slices.Clone(data))
		if err != nil {
			return err
		}
		if !held.Has(shard) {
			continue
		}
		item := payload.Item{Digest: content.Digest(), Group: shard, Data: content}
		if classes, known := classesByLength[len(content)]; known {
			item.Data = pack(content, classes)
		}
		batch = append(batch, item)
		if bytes += len(content); bytes >= batchBytes {
			if err := payloads.Put(batch, 0); err != nil {
				return err
			}
			batch, bytes = nil, 0
		}
	}
}
