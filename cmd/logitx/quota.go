package main

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

const quotaHelp = `A quota bounds what each node keeps because of one site: its live uploads, its replaced uploads until the
exchange's window is over, and its rows in the archive of receipts. "logitx site list" shows each site's use.
A site at its quota keeps its new uploads, and sends them when there is room.`

// sizeFlag is a number of bytes that is written as people write it, such as 500MB.
type sizeFlag uint64

func (s *sizeFlag) Type() string { return "SIZE" }

func (s *sizeFlag) String() string {
	if *s == 0 {
		return ""
	}
	return console.FormatBytes(int64(*s))
}

func (s *sizeFlag) Set(text string) error {
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes == 0 {
		return errors.New("give a size above zero, such as 500MB or 2GB")
	}
	*s = sizeFlag(bytes)
	return nil
}

func siteQuotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "quota NAME --exchange X (--size SIZE | --default)", Short: "Give one site a quota of its own",
		Long:    "Give one site a quota of its own, in place of the exchange's.\n\n" + quotaHelp,
		Example: "  logitx site quota hospital-3 --exchange xray --size 5GB",
	}
	var size sizeFlag
	cmd.Flags().Var(&size, "size", "the site's quota, such as 5GB")
	cmd.Flags().Bool("default", false, "go back to the exchange's quota")
	cmd.MarkFlagsOneRequired("size", "default")
	cmd.MarkFlagsMutuallyExclusive("size", "default")
	return siteRole.amendCommand(cmd, func() (wire.Amendment, string) {
		amendment := wire.Amendment{QuotaBytes: new(uint64(size))}
		if size == 0 {
			return amendment, "has the exchange's quota"
		}
		return amendment, fmt.Sprint("has a quota of ", &size)
	})
}
