package console

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Explain prints an error with its next step.
func Explain(w io.Writer, err error) {
	fmt.Fprintln(w, "logitx:", err)
	if refusal := wire.AsRefusal(err); refusal != nil && refusal.Next != "" {
		fmt.Fprintln(w, "Next:", refusal.Next)
	} else if _, ok := errors.AsType[*client.NoAnswer](err); ok {
		fmt.Fprintln(w, `Next: "logitx doctor" tests the way to each node. The command may have taken effect, and is safe to repeat.`)
	}
}

// Arguments requires n of them, and shows the usage otherwise.
func Arguments(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return Misuse(cmd, fmt.Errorf("usage: %s", cmd.UseLine()))
		}
		return nil
	}
}

func Misuse(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w\nNext: see \"%s --help\"", err, cmd.CommandPath())
}
