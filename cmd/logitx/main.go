// Command logitx runs and administers the coordinator. Each subcommand has a file of its own.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "logitx",
		Short: "The coordinator for sites that learn together by exchanging only predictions",
		Long: `logitx is the coordinator for sites that learn together by exchanging only predictions.

Try it with "logitx dev --dir DIR". Results go to stdout and diagnostics to stderr.
The exit status is 0 on success and 1 otherwise.`,
		Version:       wire.Release(),
		SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: console.CheckPaths,
	}
	root.SetFlagErrorFunc(console.Misuse)
	group(root, "Run a cluster:",
		devCommand(),
		initCommand(),
		createCommand(),
		serveCommand(),
		nodeCommand(),
		renewCommand(),
		upgradeCommand(),
		backupCommand(),
		backupKeyCommand(),
		revocationsCommand(),
		restoreCommand(),
		openCommand(),
	)
	group(root, "Administer it:",
		statusCommand(),
		exchangeCommand(),
		manifestCommand(),
		siteCommand(),
		readerCommand(),
		userCommand(),
		adminCommand(),
		exportCommand(),
		verifyCommand(),
		auditLogCommand(),
		doctorCommand(),
	)
	group(root, "Measure and test it:",
		labCommand("bench", "Run a workload against real nodes, measure it, and check every answer"),
		labCommand("check", "Check a recorded run against the four promises"),
		labCommand("torture", "Play seeded schedules of faults on local clusters, and check the promises"),
		labCommand("link", "Put a slow, lossy link in front of any client"),
	)

	return root
}

// group lists commands under a heading of the help.
func group(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// endingSignals has SIGHUP too, except under nohup. The kernel sends it when a terminal closes, and also to
// a whole process group that loses its parent while one of its members is paused.
func endingSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if signal.Ignored(syscall.SIGHUP) {
		return signals
	}
	return append(signals, syscall.SIGHUP)
}

func main() {
	// The first signal ends cmd.Context(); a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), endingSignals()...)
	context.AfterFunc(ctx, stop)
	cobra.EnableCommandSorting = false
	root := rootCommand()
	root.SetOut(console.TextOnly(os.Stdout))
	root.SetErr(console.TextOnly(os.Stderr))
	if err := root.ExecuteContext(ctx); err != nil {
		console.Explain(root.ErrOrStderr(), err)
		os.Exit(1)
	}
}
