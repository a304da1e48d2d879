package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/config/pki"
	"github.com/lanternway/logitx/internal/wire"
)

func initCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init --dir DIR HOST...", Short: "Write each node's file and certificates for a new cluster",
		Long: `Write each node's file and certificates for a new cluster of 1, 3 or 5 hosts. This starts nothing.

A HOST is the name or address by which sites will reach a node. The nodes are named node1, node2 and so on,
unless it is written NAME=HOST. If nodes reach each other by another, add it: HOST,PEER. Either may have a :PORT.

Every node holds everything, unless the hosts are put in 3 or 5 zones: places that fail apart. The nodes of a zone
then divide the uploads among them, and the cluster survives the loss of any minority of the zones. End each HOST
with @ZONE, or have --zones deal them out in turn. "logitx node set-zones" can also give a cluster zones later.

After a power cut, a node must know that its disk was not restored from a backup. Choose how:
  by default     It asks every other node. If one is dead, the cluster waits for it, or for "logitx node vouch".
  --marker-dir   It keeps a file on a second device, however small, and needs nobody. Each sync takes a second one there.
                 Never let a snapshot cover that device: restored together with the data, the file can cost receipts.
  --trust-disk   It goes on with any majority, unless its files are copies or another node recalls more than it has.
                 Never restore an image or snapshot of a node's disk: that can pass unseen, and cost receipts.

DIR gets NAME.json for each host, admin.json, and authority.json, which no node needs. Keep the last two safe.`,
		Example: "  logitx init --dir setup lx1.example.org lx2.example.org lx3.example.org\n" +
			"  logitx init --dir setup lx1@north lx2@north lx3@east lx4@east lx5@south lx6@south",
		Args: cobra.MinimumNArgs(1),
	}
	setUp := setUpFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, hosts []string) error { return setUp(hosts, "logitx create", config.Init) }
	return cmd
}

// founding writes the authority and the nodes' files, as config.Init does.
type founding func(dir string, nodes []config.Address, edits ...func(*config.Node)) (wire.Credentials, error)

// setUpFlags adds the flags of a new cluster. It returns what sets one up, and says to run create on each host.
func setUpFlags(cmd *cobra.Command) func(hosts []string, create string, found founding) error {
	dir, edit := requiredFlag(cmd, "dir", "the set-up `DIR` to write"), nodeFlags(cmd)
	publicCA := cmd.Flags().String("public-ca", "", "with --public-cert: a PEM `FILE` of its issuer, for clients to trust (default their system's)")
	zones := zonesFlag(cmd)
	return func(hosts []string, create string, found founding) error {
		var nodes []config.Address
		for i, host := range hosts {
			nodes = append(nodes, parseHost(fmt.Sprint("node", i+1), host))
		}
		if *zones != 0 && slices.ContainsFunc(nodes, func(n config.Address) bool { return n.Zone != "" }) {
			return console.Misuse(cmd, errors.New("give either --zones or each host's @ZONE"))
		}
		if config.Deal(nodes, *zones); len(nodes)%2 == 0 && nodes[0].Zone == "" {
			cmd.PrintErrf("logitx: %d nodes survive no more failures than %d\n", len(nodes), len(nodes)-1)
		}
		issuer, err := readIssuer(*publicCA)
		if err != nil {
			return err
		}
		adminFile := filepath.Join(*dir, "admin.json")
		if _, err := os.Lstat(adminFile); err == nil {
			return fmt.Errorf("%s already holds a cluster's set-up; choose another directory", *dir)
		}
		inMemory, trusts := false, false
		admin, err := found(*dir, nodes, edit, func(n *config.Node) {
			inMemory = inMemory || n.MarkerDir == ""
			trusts = n.TrustDisk
		})
		if err != nil {
			return err
		}
		if issuer == "" && cmd.Flags().Changed("public-cert") {
			admin.CA = ""
		} else {
			admin.CA += issuer
		}
		if issuer != "" {
			if err := config.WriteLine(config.IssuerFile(*dir), strings.TrimSpace(issuer)); err != nil {
				return err
			}
		}
		if err := config.CreateJSON(adminFile, admin); err != nil {
			return err
		}
		cmd.Println("Copy each file to its host as /etc/logitx/node.json:")
		for _, n := range nodes {
			cmd.Printf("  %s  %s\n", config.NodeFile(*dir, n.Name), n.Public)
		}
		cmd.Printf("On each host, run %q once, and then start \"logitx serve\". Then, here:\n", create)
		cmd.Printf("  export LOGITX_CREDENTIALS=%s\n  logitx status --wait\n", adminFile)
		if trusts {
			cmd.Println("After a power cut the nodes will resume with any majority, unless a disk looks restored.\n" +
				"Never restore an image or snapshot of a node's disk: that can pass unseen, and cost receipts. Start the node with an empty disk instead.")
		} else if inMemory && len(nodes) > 1 {
			cmd.Println("The rollback markers will be in memory. While one node is dead, a crash or power cut of another can then stop the cluster\n" +
				"until the first is back, or you run \"logitx node vouch\". To avoid that, either keep them on a second device that no snapshot covers\n" +
				"(--marker-dir), or give --trust-disk, with which a restored image of a node's disk can cost receipts.")
		}
		return nil
	}
}

func zonesFlag(cmd *cobra.Command) *int {
	// Zones let more machines carry more: at c8546c2, three held 40,500 uploads a second, and six in three zones 78,600
	// (docs/performance.md). They are off because nine nodes took nearly twice the processor time of three at a light load, and the
	// cluster then survives a minority of the zones, not of any nodes. Found a cluster with zones only if three machines cannot
	// carry its load. See journal/zones.md.
	return cmd.Flags().Int("zones", 0, "deal the nodes in turn into 3 or 5 zones, named a, b, c and so on")
}

// nodeFlags adds the flags that shape a new node's file, and returns what applies them.
func nodeFlags(cmd *cobra.Command) func(*config.Node) {
	f := cmd.Flags()
	data := f.String("data-dir", "/var/lib/logitx/data", "a node's data `DIR` on its host; {name} stands for its name")
	// With the marker on a second device, a power cut beside a dead node does not stop the cluster: it resumed within 1.4 s of each
	// of 15 such starts (journal/fifth-check.md). It is off because only the operator can name a device that no snapshot covers, and
	// a marker that is restored with the data can lose receipts. Turn it on wherever there is such a device. See
	// journal/clean-reboot.md.
	marker := f.String("marker-dir", "", "a `DIR` for the node's rollback marker, on a second device that no snapshot or backup covers; "+
		"{name} stands for its name (default in memory)")
	// See config.Node.TrustDisk for what this gains, why it is off and when to turn it on, and journal/restored-disks.md.
	trust := f.Bool("trust-disk", false, "resume after a power cut with any majority; safe only if no image or snapshot of a node's disk is ever restored")
	// The monitoring port lets Prometheus and health checks do without the administrator's token. That gain was not measured. It is
	// off because whoever reaches it can read the metrics, which include AUROCs. Turn it on where only your monitoring can reach the
	// port. See journal/set-up.md.
	monitor := f.String("monitor-listen", "", "an `ADDRESS` such as :7445 for health and metrics, in plain HTTP with no token")
	// With the operator's own certificate, browsers and sites need not trust the cluster's authority. That gain was not measured. It
	// is off because it needs an outside issuer, and clients then trust a removed machine until that issuer revokes it. Turn it on,
	// before anyone is enrolled, if your rules ask for such an issuer. See journal/bugs/SEC-5-retired-node-files.md.
	cert := f.String("public-cert", "", "the `FILE` on each host with your own certificate chain for the public port")
	key := f.String("public-key", "", "the `FILE` on each host with that certificate's key")
	cmd.MarkFlagsRequiredTogether("public-cert", "public-key")
	return func(n *config.Node) {
		n.MonitorListen = *monitor
		n.TrustDisk = *trust
		name := strings.NewReplacer("{name}", n.Name)
		n.MarkerDir = name.Replace(*marker)
		n.DataDir, n.PublicCertFile, n.PublicKeyFile = name.Replace(*data), name.Replace(*cert), name.Replace(*key)
	}
}

// parseHost reads [NAME=]HOST[:PORT][,PEER[:PORT]][@ZONE]. Package config checks the result.
func parseHost(name, s string) config.Address {
	if given, rest, ok := strings.Cut(s, "="); ok {
		name, s = given, rest
	}
	s, zone, _ := strings.Cut(s, "@")
	public, peer, ok := strings.Cut(strings.TrimPrefix(s, "https://"), ",")
	public = withPort(public, "7443")
	if !ok {
		peer, _, _ = net.SplitHostPort(public)
	}
	return config.Address{Name: name, Public: "https://" + public, Peer: withPort(peer, "7444"), Zone: zone}
}

// withPort drops the final dot that a name has in a zone file, since no certificate may have it.
func withPort(host, port string) string {
	if name, given, err := net.SplitHostPort(host); err == nil {
		host, port = name, given
	}
	return net.JoinHostPort(strings.TrimSuffix(strings.Trim(host, "[]"), "."), port)
}

// readIssuer reads certificates that will be handed to every site, so it refuses a file with a key in it.
func readIssuer(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	if _, err := pki.Pool(string(text)); err != nil || strings.Contains(string(text), "PRIVATE KEY") {
		return "", fmt.Errorf("%s must hold PEM certificates, and no key", path)
	}
	return string(text), nil
}
