package main

import (
	"context"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/goingdown"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/diskwatch"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
)

func configFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("config", "/etc/logitx/node.json", "the node's `FILE`, from \"logitx init\"")
}

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "serve [--config FILE]", Short: "Run one node", Args: console.Arguments(0),
		Long: `Run one node until SIGINT, SIGTERM or SIGHUP, logging to stderr. Under nohup it goes on ignoring SIGHUP.

It never creates a cluster. With an empty or old disk it catches up from the other nodes, and waits for them if it must.

SIGUSR2 stops it too, and says that the machine is about to reboot or power off. The node then leaves its rollback marker
with another node, so that it can come back even while a third is dead. deploy/logitx.service sends it when it should.`,
	}
	path := configFlag(cmd)
	format := cmd.Flags().String("log-format", "json", "json or text")
	// Profiles show where a node's time and memory go, which is how journal/bottlenecks.md found its causes. What they gain or cost
	// was not measured. They are off because they need no token, take the node's time and show its insides. Turn them on only while
	// you trace a slow node.
	profiles := cmd.Flags().Bool("pprof", false, "serve Go's profiles under /debug/pprof to anyone who can reach the monitoring port")
	var level slog.Level
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `LEVEL` to log: debug, info, warn or error")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		// Go ends a program that writes to a broken stderr. A node must outlive whatever reads its log.
		signal.Ignore(syscall.SIGPIPE)
		options := &slog.HandlerOptions{Level: level}
		log := diskwatch.NewLogWriter(cmd.ErrOrStderr())
		switch *format {
		case "json":
			slog.SetDefault(slog.New(slog.NewJSONHandler(log, options)))
		case "text":
			slog.SetDefault(slog.New(slog.NewTextHandler(log, options)))
		default:
			return console.Misuse(cmd, fmt.Errorf("--log-format %q is neither json nor text", *format))
		}
		cfg, err := config.Load(*path)
		if err != nil {
			return err
		}
		if *profiles && cfg.MonitorListen == "" {
			return fmt.Errorf("--pprof needs a monitoring port: set monitor_listen in %s", *path)
		}
		slog.Info("starting", "node", cfg.Name, "release", wire.Release(), "cluster", cfg.Cluster, "data", cfg.DataDir)
		server.PrepareHeap()
		signalled := cmd.Context()
		ctx, goingDown, stopWatching := server.WatchMachine(signalled)
		defer stopWatching()
		goingdown.Repeat()
		err = server.Run(ctx, cfg, server.Env{Profiles: *profiles, MachineGoingDown: goingDown})
		if signalled.Err() != nil {
			slog.Info("stopped", "reason", context.Cause(signalled).Error())
		}
		return err
	}
	return cmd
}
