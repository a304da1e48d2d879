package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/wire"
)

func siteMuteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "mute NAME --exchange X --class C", Short: "Stop a site's uploads from counting in one class",
		Long: `Stop a site's uploads from counting in one class: those that are live, each in a new version of its shard, and all
later ones. Its other classes, and earlier versions, stay as they are. The site is told, and "logitx exchange quality" lists the mutes.

--undo ends the mute, also one that the audit has set. Only uploads that are made afterwards count again.`,
		Example: "  logitx site mute general --exchange xray --class cardiomegaly",
	}
	class := requiredFlag(cmd, "class", "the `NAME` of the class")
	undo := cmd.Flags().Bool("undo", false, "let its later uploads count again")
	return siteRole.amendCommand(cmd, func() (wire.Amendment, string) {
		outcome := fmt.Sprint("is muted in ", *class)
		if *undo {
			outcome = fmt.Sprintf("counts in %s from its next uploads on", *class)
		}
		return wire.Amendment{Mute: &wire.MuteChange{Class: *class, Undo: *undo}}, outcome
	})
}
