package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/cli/dev"
)

func devCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "dev --dir DIR [--nodes N] [--zones Z]", Short: "Run a whole cluster on this machine, to try it", Args: console.Arguments(0),
		Long: `Run a whole cluster on this machine, in the foreground, on free ports, with a process for each node.

DIR gets node1.pid, node1.log, node1.json and the data in node1/, and so on, and then admin.json once the
cluster is ready. The same DIR resumes on the same ports. A node that is killed is not restarted, so that
you can see what happens; the command that would start it is printed.`,
		Example: "  logitx dev --nodes 3 --dir /tmp/logitx\n  export LOGITX_CREDENTIALS=/tmp/logitx/admin.json",
	}
	dir := requiredFlag(cmd, "dir", "the `DIR` that holds the cluster")
	nodes := cmd.Flags().Int("nodes", 0, "how many nodes: 1, 3 or 5, or with zones up to 15 (default 1, or as many as DIR has)")
	zones := zonesFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("nodes") && (*nodes < 1 || *nodes > 15) {
			return console.Misuse(cmd, errors.New("--nodes must be from 1 to 15"))
		}
		program, err := os.Executable()
		if err != nil {
			return err
		}
		return dev.Run(cmd.Context(), dev.Options{Dir: *dir, Nodes: *nodes, Zones: *zones, Program: program, Out: cmd.OutOrStdout(), Log: cmd.ErrOrStderr()})
	}
	return cmd
}
