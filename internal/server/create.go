package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/network/peer"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// Create makes a founding node's disk. Nothing else ever starts a cluster: an empty disk alone might be
// one that was wiped.
func Create(cfg *config.Node, env Env) error {
	env = env.withDefaults()
	if cfg.Restore != nil {
		return fmt.Errorf("%s is to go on from a backup: pass that with --backup FILE", cfg.Name)
	}
	if err := cfg.FoundingLevel.Check(); err != nil {
		return fmt.Errorf("the file of %s: %w", cfg.Name, err)
	}
	if _, err := locateMarker(cfg, env); err != nil {
		return err
	}
	if err := checkUnused(cfg, env.FS); err != nil {
		return err
	}
	// Every founder makes the same first entry, so it cannot carry a time.
	genesis := exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: cfg.AdminTokenHash, Level: cfg.FoundingLevel}}.Encode()
	return ledger.Create(env.FS, env.FS.PathJoin(cfg.DataDir, LedgerDir), cfg.MarkerDir, cfg.Cluster, cfg.Name, members(cfg), genesis)
}

// PeersWithALog names the other nodes that answer, and have entries in their ledgers. Any of them may have counted on
// promises of this node's, whether or not it is serving now. The list is no proof: a node that is silent shows nothing.
func PeersWithALog(ctx context.Context, cfg *config.Node) ([]string, error) {
	peerTLS, err := cfg.PeerTLS()
	if err != nil {
		return nil, err
	}
	network, err := peer.Listen(cfg.Name, "127.0.0.1:0", peerTLS, nil) // only to dial
	if err != nil {
		return nil, err
	}
	defer network.Close()
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	others := slices.DeleteFunc(members(cfg), func(m ledger.Member) bool { return m.Name == cfg.Name })
	names := make([]string, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() {
			status, err := node.AskStatus(ctx, network, other)
			if err == nil && (status.Term > 0 || status.Applied > 0 || status.State == wire.NodeDiverged) {
				names[i] = other.Name
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), nil
}

// peerTimeout is generous, since a peer that is taken for absent only because it is slow would defeat the check.
const peerTimeout = 5 * time.Second

func checkUnused(cfg *config.Node, fs vfs.FS) error {
	if !cfg.MayCreate {
		return fmt.Errorf("%s is not a founding node, or has been created before: it gets its data from the others", cfg.Name)
	}
	if err := config.CheckFounders(cfg.Nodes); err != nil {
		return err
	}
	if err := dirs.Make(fs, cfg.DataDir); err != nil {
		return err
	}
	for _, part := range []string{StateDir, PayloadDir} {
		// A restore goes on to replace these directories, so one that cannot be listed must not pass for empty.
		names, err := fs.List(fs.PathJoin(cfg.DataDir, part))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("checking that %s is unused: %w", cfg.DataDir, err)
		}
		if len(names) > 0 {
			return fmt.Errorf("%s has already been used by a node\nNext: run \"logitx serve\". If its \"create\" never finished, empty that folder and repeat this", cfg.DataDir)
		}
	}
	return nil
}
