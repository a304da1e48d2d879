package console

import (
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// secret matches a token or an invitation's code.
var secret = regexp.MustCompile(`(lx_)[A-Z2-7]{26,}|(` + wire.CodePrefix + `)[\w-]{26,}`)

// Explain prints an error with its next step.
// The error may quote a secret that was given in the wrong place, and people pass errors on, so that is hidden.
func Explain(w io.Writer, err error) {
	fmt.Fprintln(w, "logitx:", secret.ReplaceAllString(err.Error(), "$1$2(hidden)"))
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
