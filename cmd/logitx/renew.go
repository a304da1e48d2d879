package main

import (
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/config"
)

func renewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "renew --dir DIR NODE_FILE...", Short: "Put new certificates in nodes' files",
		Long: `Put new keys and certificates, good for two years, in nodes' files. Copy each over the one on its host.
The running node takes them up within seconds, with no restart, and sites need no new credentials.`,
		Example: "  logitx renew --dir setup setup/node1.json setup/node2.json setup/node3.json",
		Args:    cobra.MinimumNArgs(1),
	}
	dir := requiredFlag(cmd, "dir", "the set-up `DIR`, which has authority.json")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		for _, path := range paths {
			n, err := config.Renew(*dir, path)
			if err != nil {
				return err
			}
			c, err := n.PeerCertificate()
			if err != nil {
				return err
			}
			cmd.Printf("%s: the certificates of %s are good until %s\n", path, n.Name, c.Leaf.NotAfter.Format(time.DateOnly))
			for _, name := range slices.Sorted(maps.Keys(n.Retired)) {
				if n.SignedRetirements()[name] < n.Retired[name] {
					cmd.PrintErrf("%s does not tell clients of the removal of %s, which was made without authority.json.\n"+
						"Next: unless it is a member again, repeat that removal with the credentials in the set-up directory\n", path, name)
				}
			}
		}
		return nil
	}
	return lockingSetUp(cmd)
}
