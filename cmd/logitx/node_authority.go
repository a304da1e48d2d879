package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// The authority consents to every change of nodes before it is made, and notes it afterwards. Its file therefore has the
// order of the operator's decisions, even of those that were made in incarnations which know nothing of each other.

// setUpFlag gives cmd the flag --dir, and returns what reads it.
func setUpFlag(cmd *cobra.Command) func() string {
	dir := cmd.Flags().String("dir", "", "the set-up `DIR`, which has authority.json (default that of the credentials)")
	return func() string { return cmp.Or(*dir, filepath.Dir(credentialsFile(cmd))) }
}

func loadSigner(dir string) (*config.Signer, error) {
	signer, err := config.LoadSigner(dir)
	if err != nil {
		return nil, fmt.Errorf("a change of nodes needs the cluster's authority: %w\n"+
			"Next: give --dir the directory that \"logitx init\" or \"logitx restore\" wrote, with its authority.json", err)
	}
	return signer, nil
}

func checkCluster(dir string, signer *config.Signer, cluster string) error {
	if signer.Cluster == cluster {
		return nil
	}
	return fmt.Errorf("%s is the set-up of cluster %s, and this command is for cluster %s\n"+
		"Next: give --dir the directory that \"logitx init\" or \"logitx restore\" wrote for this cluster", dir, signer.Cluster, cluster)
}

// beginChange has the authority in dir sign the client's requests, and returns the members as they are.
func beginChange(ctx context.Context, c *client.Client, dir string) (wire.Status, error) {
	signer, err := loadSigner(dir)
	if err != nil {
		return wire.Status{}, err
	}
	c.SignWith(signer)
	before, err := lookUntilAnswered(ctx, c)
	if err != nil {
		return before, err
	}
	return before, checkCluster(dir, signer, before.Cluster)
}

// epochOf is the latest that a status shows. The node that answered may not have heard of the operator's last change yet.
func epochOf(s wire.Status) uint64 {
	epoch := uint64(1) // 0 would set no condition
	for _, n := range s.Nodes {
		epoch = max(epoch, n.Epoch)
	}
	return epoch
}

// believe returns as much of a node's answer to the change of a name as may be signed, and has this client refuse the revoked machines.
// It names the removed nodes that it has left out.
func believe(cmd *cobra.Command, c *client.Client, dir string, before wire.Status, name string, answer wire.Retirements) (wire.Retirements, error) {
	asked := config.AskedRetirements(dir, before.Cluster, name, answer.Retired)
	for _, other := range slices.Sorted(maps.Keys(answer.Retired)) {
		if asked[other] == 0 && addressOf(before, other) == "" {
			cmd.PrintErrf("The cluster says that %q has been removed, but the files in %s do not refuse it.\n"+
				"Next: if you did remove it, repeat that here\n", other, dir)
		}
	}
	answer.Retired = asked
	if err := checkSuccessions(answer); err != nil {
		return answer, err
	}
	c.Revoked().Learn(before.Cluster, asked)
	return answer, nil
}

// warnIfStale names the other members whose files in dir have been revoked. Copying such a file out would cut its member off.
func warnIfStale(cmd *cobra.Command, dir string, before wire.Status, name string, answer wire.Retirements) (stale bool) {
	for _, other := range slices.Sorted(maps.Keys(answer.Retired)) {
		path := config.NodeFile(dir, other)
		// One that was leaving may have ended since, with no other machine in its place.
		stays := slices.ContainsFunc(before.Nodes, func(n wire.NodeStatus) bool { return n.Name == other && !n.Leaving })
		if file, err := config.Load(path); err == nil && other != name && stays && file.Succession < answer.Retired[other] {
			cmd.PrintErrf("The cluster says that %s has ended, since another machine has become %q. So %s is out of date, and its files must not be copied out.\n"+
				"Next: repeat the command with the set-up directory that made that change. If that is lost, run \"logitx node replace\" for %[2]q here first\n", path, other, dir)
			stale = true
		}
	}
	return stale
}

// recordChange writes the revoked machines into the authority's file, and then into the nodes' files and their certificates.
func recordChange(cmd *cobra.Command, dir, cluster string, after wire.Retirements) error {
	if err := config.NoteRetirements(dir, cluster, after.Retired); err != nil {
		return err
	}
	switch edited, err := config.EditNodes(dir, cluster, func(n *config.Node) { n.Retired = after.Retired }); {
	case err != nil || len(after.Retired) == 0:
		return err
	case edited == 0:
		return fmt.Errorf("no node's file is in %s, so neither clients nor a node with an empty disk can be told of it", dir)
	}
	if err := config.CertifyRetirements(dir, cluster); err != nil {
		return err
	}
	// A removed node may have gone on from an earlier incarnation, and removed the survivors of this one's override too.
	// It must not take a removed machine's word, so they need the authority's.
	const risk = "a removed node that still runs, and has itself removed the nodes that went on after the override, may serve beside them"
	changed, err := config.CertifySurvivors(dir, cluster, after)
	for _, path := range changed {
		cmd.Printf("%s has a new certificate. Until you copy it out, %s.\n", path, risk)
	}
	if err != nil {
		return fmt.Errorf("the voters could not be given new certificates, so %s: %w", risk, err)
	}
	return nil
}

// interruptedOverride gives the incarnation of the override after which the refusing node serves,
// if its files are still to be written, or else 0.
// The note in the authority's file is a command's last step. But a restore raises that note too.
func interruptedOverride(plan wire.OverridePlan, err error, dir string, file *config.Node, noted uint32) uint32 {
	incarnation := plan.Incarnation
	if refusal := wire.AsRefusal(err); refusal != nil {
		incarnation = uint32(refusal.Numbers["overridden"])
	}
	if plan.Possible || file == nil {
		return 0
	}
	if incarnation > noted || config.AwaitsReinstatement(dir, file, wire.FirstSuccessionIn(incarnation)) {
		return incarnation
	}
	return 0
}

// recordOverride has clients accept the survivor of an override, which may have been removed before.
// It notes the incarnation last, so that a repeat can tell whether anything is left to do.
func recordOverride(cmd *cobra.Command, c *client.Client, dir string, file *config.Node, address string, incarnation uint32) error {
	survivor := client.Survivor{Cluster: file.Cluster, Name: file.Name, Succession: file.Succession, GivenUpBelow: wire.FirstSuccessionIn(incarnation)}
	if err := c.Revoked().Overridden(survivor); err != nil { // the credentials may lie where nothing can be written
		cmd.PrintErrf("logitx: cannot forget the removals that the override may have given up: %v\n", err)
	}
	if err := readdress(cmd, nil, address); err != nil {
		cmd.PrintErrf("logitx: cannot add the address of %s to the credentials: %v\n", file.Name, err)
	}
	changed, err := config.Reinstate(dir, file)
	if changed {
		cmd.Printf("%s had been removed or replaced, so %s is now its file, with a new certificate. Until you copy that out, clients that know of the removal refuse it.\n"+
			"The other nodes' files in %s no longer refuse it: copy them out too, before those nodes rejoin.\n", file.Name, config.NodeFile(dir, file.Name), dir)
	}
	if err == nil {
		err = config.CopyIn(dir, file) // the removals that follow give it a new certificate
	}
	if err != nil {
		return err
	}
	return config.NoteIncarnation(config.AuthorityFile(dir), incarnation)
}

// refuseUnrevoked is for an answer that only a node which lies can give, such as the very machine that is to be revoked.
func refuseUnrevoked(name string) error {
	return fmt.Errorf("the node that answered has not ended the file of %s, so the change may not have been made. No file has been written\n"+
		"Next: repeat the command with credentials that lead only to nodes which you trust", name)
}

// checkSuccessions keeps a node that lies from having a number signed which no later removal could name.
func checkSuccessions(after wire.Retirements) error {
	for _, successions := range []map[string]uint64{after.Retired, after.Survivors} {
		for name, succession := range successions {
			if succession >= wire.SuccessionLimit(time.Now()) {
				return fmt.Errorf("the node that answered gave %q the succession %d, which is out of range. The change may have been made, but no file has been written\n"+
					"Next: check this machine's clock, and repeat the command with credentials that lead only to nodes which you trust", name, succession)
			}
		}
	}
	return nil
}
