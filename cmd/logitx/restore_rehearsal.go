package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// oldClusterWait is all that a real restore loses by asking machines that are gone.
const oldClusterWait = 5 * time.Second

// checkRehearsal refuses a host that the old cluster has left, while that cluster still has a majority.
// A site that has been away still knows the host, and cannot tell a rehearsal there from a real restore.
func checkRehearsal(ctx context.Context, authorityFile string, hosts []string) error {
	old := statusIfAlive(ctx, filepath.Join(filepath.Dir(authorityFile), "admin.json"))
	for _, host := range hosts {
		isThere := func(peer string) bool { return machineOf(peer) == machineOf(parseHost("", host).Peer) }
		isMember := slices.ContainsFunc(old.Nodes, func(n wire.NodeStatus) bool { return isThere(n.Peer) })
		if !isMember && slices.ContainsFunc(old.FormerPeers, isThere) {
			return fmt.Errorf("the old cluster is still running, and once had a node at %s, so sites that have been away would send their uploads to the new one\n"+
				"Next: to rehearse, pass --new-authority in place of --authority. To restore it, first stop its nodes", host)
		}
	}
	return nil
}

// statusIfAlive is empty unless some node says that the cluster has a majority.
func statusIfAlive(ctx context.Context, credentialsFile string) wire.Status {
	credentials, err := config.LoadCredentials(credentialsFile)
	if err != nil {
		return wire.Status{}
	}
	c, err := client.New(credentials, client.Options{})
	if err != nil {
		return wire.Status{}
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, oldClusterWait)
	defer cancel()
	answers := make(chan wire.Status, len(credentials.Addresses))
	for node := range credentials.Addresses {
		go func() {
			var status wire.Status
			_ = c.CallAt(ctx, node, http.MethodGet, "/v1/status", nil, &status) // silence is the usual answer
			answers <- status
		}()
	}
	for range credentials.Addresses {
		if status := <-answers; status.Readable {
			return status
		}
	}
	return wire.Status{}
}

// machineOf gives an address's host. On the loopback, where trials run, each port stands for a machine.
func machineOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return address
	}
	return host
}
