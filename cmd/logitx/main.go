// Command logitx runs and administers the coordinator. Each subcommand has a file of its own.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/client"
	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/wire"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "logitx",
		Short: "The coordinator for sites that learn together by exchanging only predictions",
		Long: `logitx is the coordinator for sites that learn together by exchanging only predictions.

Try it with "logitx dev --dir DIR". Results go to stdout and diagnostics to stderr.
The exit status is 0 on success and 1 otherwise.`,
		Version:       release(),
		SilenceErrors: true, SilenceUsage: true,
	}
	root.SetFlagErrorFunc(misuse)
	group(root, "Run a cluster:",
		devCommand(),
		initCommand(),
		createCommand(),
		serveCommand(),
		nodeCommand(),
		renewCommand(),
		backupCommand(),
		restoreCommand(),
	)
	group(root, "Administer it:",
		statusCommand(),
		exchangeCommand(),
		manifestCommand(),
		siteCommand(),
		readerCommand(),
		adminCommand(),
		exportCommand(),
		verifyCommand(),
		auditLogCommand(),
		doctorCommand(),
	)
	group(root, "Measure and test it:", benchCommand(), checkCommand(), tortureCommand(), linkCommand())

	return root
}

// release is the tag or commit that Go stamped on this build.
func release() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

// group lists commands under a heading of the help.
func group(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

func main() {
	cluster.RunIfNode()
	// The first signal ends cmd.Context(); a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	cobra.EnableCommandSorting = false
	root := rootCommand()
	root.SetOut(os.Stdout)
	if err := root.ExecuteContext(ctx); err != nil {
		explain(os.Stderr, err)
		os.Exit(1)
	}
}

// explain prints an error with its next step.
func explain(w io.Writer, err error) {
	fmt.Fprintln(w, "logitx:", err)
	if refusal := wire.AsRefusal(err); refusal != nil && refusal.Next != "" {
		fmt.Fprintln(w, "Next:", refusal.Next)
	} else if _, ok := errors.AsType[*client.NoAnswer](err); ok {
		fmt.Fprintln(w, `Next: "logitx doctor" tests the way to each node. The command may have taken effect, and is safe to repeat.`)
	}
}
