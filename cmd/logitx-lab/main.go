// Command logitx-lab measures and tests the coordinator. It injects faults, so it is no part of the binary that nodes run.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func rootCommand() *cobra.Command {
	// People reach these commands through logitx, so the help uses that name.
	root := &cobra.Command{Use: "logitx", Short: "Measure and test the coordinator", SilenceErrors: true, SilenceUsage: true, PersistentPreRunE: console.CheckPaths}
	root.SetFlagErrorFunc(console.Misuse)
	root.AddCommand(benchCommand(), checkCommand(), tortureCommand(), linkCommand())
	return root
}

func main() {
	cluster.RunIfNode()
	// The first signal ends cmd.Context(); a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := rootCommand()
	root.SetOut(os.Stdout)
	if err := root.ExecuteContext(ctx); err != nil {
		console.Explain(os.Stderr, err)
		os.Exit(1)
	}
}
