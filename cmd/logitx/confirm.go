package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
)

// savesNothing names the commands, and groups of them, that only read, or change what no backup has. Every other command
// succeeds only on evidence that the log backup has its work.
var savesNothing = []string{
	"audit-log", "backup", "exchange audit draw", "exchange list", "exchange lost", "exchange quality", "exchange show", "export",
	"node", "reader list", "revocations", "site list", "status", "upgrade status", "user list", "verify",
}

func changesWhatIsSaved(cmd *cobra.Command) bool {
	if dryRun := cmd.Flag("dry-run"); dryRun != nil && dryRun.Value.String() == "true" {
		return false
	}
	path := strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ") + " "
	return !slices.ContainsFunc(savesNothing, func(name string) bool { return strings.HasPrefix(path, name+" ") })
}

// unsavedActs is for the client of a command, which must await it last.
func unsavedActs(cmd *cobra.Command) *client.Unsaved {
	return &client.Unsaved{Noticed: func() {
		cmd.PrintErrln("logitx: this is in force, but not yet in the log backup; the command succeeds only once it is")
	}}
}
