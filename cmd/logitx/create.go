package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

const justServe = `Next: run "logitx serve"; a node with an empty disk catches up from the others`

func createCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create [--config FILE]", Short: "Create a founding node's disk: once, by hand", Args: console.Arguments(0),
		Long: `Create the disk of one of a new cluster's nodes. Run it once on each host, as the user that will serve.

Never run it again, nor from a service or start-up script: it declares that this node has never promised
anything. A node that has lost its disk needs only "logitx serve". To prevent that mistake it marks the
node's file as used, and refuses if any other node that answers has a ledger, even one that is not serving.`,
	}
	path := configFlag(cmd)
	backupFile := cmd.Flags().String("backup", "", "after \"logitx restore\": the backup `FILE` to fill the disk from, or - for standard input")
	console.AllowStream(cmd, "backup")
	identity, loadRevocations := identityFlag(cmd), revocationsFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		later, err := loadRevocations()
		if err != nil {
			return err
		}
		if *backupFile == "" && (later != nil || *identity != "") {
			return console.Misuse(cmd, errors.New("--identity and --revocations need --backup"))
		}
		cfg, err := config.Load(*path)
		if err != nil {
			return err
		}
		if !cfg.MayCreate {
			return fmt.Errorf("%s has been used to create a disk already, or is for a node that joins later\n%s", *path, justServe)
		}
		if err := refuseIfServing(cmd.Context(), cfg); err != nil {
			return err
		}
		if err := refuseIfFounded(cmd.Context(), cfg); err != nil {
			return err
		}
		if err := createDisk(cfg, *backupFile, *identity, later); err != nil {
			return err
		}
		if err := config.Spend(*path); err != nil {
			cmd.PrintErrf("logitx: %v\nNext: delete may_create from %s by hand, so that it cannot create a disk again\n", err, *path)
		}
		cmd.Printf("created the disk of %s in %s; start it with \"logitx serve\"\n", cfg.Name, cfg.DataDir)
		return nil
	}
	return cmd
}

func createDisk(cfg *config.Node, backupFile, identityFile string, later *wire.Revocations) error {
	warnings := slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})
	env := server.Env{Log: slog.New(warnings)}
	if backupFile == "" {
		return server.Create(cfg, env)
	}
	identities, err := backup.LoadIdentities(identityFile)
	if err != nil {
		return err
	}
	f, err := backup.Open(backupFile, identities)
	if err != nil {
		return err
	}
	defer f.Close()
	return server.RestoreWithRevocations(cfg, env, f, later)
}

// refuseIfFounded catches an unused copy of the node's file. A cluster that is waiting for a lost disk is when an
// operator is most tempted to use one, and when a disk that claims to have promised nothing does most harm.
func refuseIfFounded(ctx context.Context, cfg *config.Node) error {
	names, err := server.PeersWithALog(ctx, cfg)
	if err != nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("the cluster exists already: there is a ledger on %s\n%s. "+
		"Only if this cluster has never served: stop those nodes, create this one, and start them all", strings.Join(names, " and "), justServe)
}

// refuseIfServing also notices the cluster from before a restore, whose nodes do not answer the new one's as peers.
func refuseIfServing(ctx context.Context, cfg *config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var asked errgroup.Group
	for _, other := range cfg.Nodes {
		asked.Go(func() error {
			if isReady(ctx, other.Public) {
				return fmt.Errorf("the cluster exists already: %s is serving\n%s", other.Name, justServe)
			}
			return nil
		})
	}
	return asked.Wait()
}

// isReady takes any certificate, since the old cluster's may be of any issuer. It sends no secret, and a false answer can only stop the command.
func isReady(ctx context.Context, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address+"/readyz", nil)
	if err != nil {
		return false
	}
	anyone := http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	answer, err := anyone.RoundTrip(request)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	const ready = "ok\n"
	body, _ := io.ReadAll(io.LimitReader(answer.Body, int64(len(ready))))
	return answer.StatusCode == http.StatusOK && string(body) == ready
}
