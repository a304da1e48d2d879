package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/words"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/wire"
)

// statusWait bounds one look at the cluster, so that nodes which hang are reported and not waited for.
const statusWait = 5 * time.Second

// handshakeWait bounds the look at the nodes' certificates that follows, beyond what the link has needed for the first answer.
const handshakeWait = time.Second

// silenceWait takes its place for a node that would be counted on. It lets the first packet be lost twice.
const silenceWait = 3500 * time.Millisecond

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status", Short: "Say whether the cluster is serving, and what it can survive", Args: console.Arguments(0),
		Long: `Say whether the cluster is serving, and what it can survive. One node that answers is enough, even if it is waiting.
What it says the cluster can survive takes account of hung and full disks, missing uploads and broken links between nodes,
and of nodes whose certificates these credentials do not trust.
A failure that raises no error, such as a hung disk, shows within about 3 s.
The exit status is 1 if none answers, or with --wait, if the cluster is not healthy in time.
With --check it is also 1 if the cluster is not healthy or is closed, an exchange or a region is silent, or the last backup is over 36 hours old.
docs/troubleshooting.md says what to do about each thing that it can report.`,
	}
	asJSON := jsonFlag(cmd)
	wait := cmd.Flags().Bool("wait", false, "wait until the cluster is healthy, for at most --timeout")
	check := cmd.Flags().Bool("check", false, "exit with 1 if the cluster needs someone")
	return withClient(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		s, err := lookAsAClient(ctx, c)
		for *wait && !s.Healthy && wire.AsRefusal(err) == nil && ctx.Err() == nil {
			time.Sleep(200 * time.Millisecond)
			if next, nextErr := lookAsAClient(ctx, c); ctx.Err() == nil {
				s, err = next, nextErr
			}
		}
		if failed, ok := errors.AsType[*client.NoAnswer](err); ok {
			s, err = unanswered(failed), errors.New("no node answered\nNext: \"logitx doctor\" tests the way to each node")
		} else if err != nil {
			return err
		} else if *wait && !s.Healthy {
			err = errors.New("the cluster did not become healthy in time")
		} else if *check && (!s.Healthy || len(s.Attention) > 0) {
			err = errors.New("the cluster needs attention")
		}
		if *asJSON {
			return errors.Join(console.PrintJSON(cmd.OutOrStdout(), s), err)
		}
		return errors.Join(printStatus(cmd.OutOrStdout(), s), err)
	})
}

func look(ctx context.Context, c *client.Client) (wire.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	return c.Status(ctx)
}

// lookAsAClient counts a node as lost if its certificate or a connection to it is refused here, or gets no reply. The other nodes cannot see that.
func lookAsAClient(ctx context.Context, c *client.Client) (wire.Status, error) {
	began := time.Now()
	s, err := look(ctx, c)
	if err != nil {
		return s, err
	}
	firstAnswer := time.Since(began)
	refusals := make([]error, len(s.Nodes))
	var probes sync.WaitGroup
	for i, n := range s.Nodes {
		if n.State != wire.NodeUnreachable {
			probes.Go(func() { refusals[i] = probe(ctx, c, n, firstAnswer) })
		}
	}
	probes.Wait()
	noteExpiry(&s, refusals)
	lost := map[string]bool{} // zones, or without zones, nodes
	for i, n := range s.Nodes {
		_, isClosed := errors.AsType[*net.OpError](refusals[i])
		isClosed = isClosed || errors.Is(refusals[i], client.ErrSilent)
		if refusals[i] != nil && (!isClosed || n.Serves()) { // any other node is not counted on, and may have closed its port
			lost[cmp.Or(n.Zone, n.Name)] = true
			why := "These credentials do not trust the certificate"
			if isClosed {
				why = "Nothing answers at the public address"
			}
			s.Summary = append(s.Summary, fmt.Sprintf("%s of %s, so it counts as lost: %v.", why, n.Name, refusals[i]))
		}
	}
	if len(lost) == 0 {
		return s, nil
	}
	s.Healthy = false
	for _, count := range []*int{&s.Survives, &s.Tolerates.Stops, &s.Tolerates.DiskLosses} {
		*count = max(*count-len(lost), 0)
	}
	if s.Serving {
		s.Summary[0] = fmt.Sprintf("Serving, and %s leads, but not every node can be used from here. Count on surviving %s.", s.Leader, words.Count(s.Survives, "more failure"))
	}
	return s, nil
}

// probe says why a client cannot use a node, if it cannot.
func probe(ctx context.Context, c *client.Client, n wire.NodeStatus, firstAnswer time.Duration) error {
	wait := handshakeWait
	if n.Serves() {
		wait = silenceWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait+firstAnswer)
	defer cancel()
	return c.CannotUse(ctx, n.Address)
}

// unanswered gives scripts a status of the usual shape when there is none to be had.
func unanswered(failed *client.NoAnswer) wire.Status {
	s := wire.Status{Summary: []string{"No node answered."}, Exchanges: []wire.Exchange{}}
	for i, address := range failed.Addresses {
		why := failed.Errors[i]
		if request, ok := errors.AsType[*url.Error](why); ok {
			why = request.Err
		}
		if errors.Is(why, context.DeadlineExceeded) {
			why = errors.New("no reply in time")
		}
		s.Nodes = append(s.Nodes, wire.NodeStatus{Address: address, State: wire.NodeUnreachable, Why: why.Error()})
		s.Summary = append(s.Summary, fmt.Sprintf("%s: %v.", address, why))
	}
	noteExpiry(&s, nil)
	return s
}

func printStatus(w io.Writer, s wire.Status) error {
	for _, line := range s.Summary {
		fmt.Fprintln(w, line)
	}
	fmt.Fprintln(w)
	err := console.PrintTable(w, "NODE,ADDRESS,STATE,ROLE,APPLIED,PAYLOADS,MISSING,OVERDUE,LEDGER STATE,FREE,RELEASE,LEVEL", s.Nodes, func(n wire.NodeStatus) []any {
		if n.State == wire.NodeUnreachable {
			return []any{cmp.Or(n.Name, "?"), n.Address, n.State, "-", "-", "-", "-", "-", "-", "-", "-", "-"}
		}
		role := "learner"
		if n.Leads {
			role = "leader"
		} else if n.Voter {
			role = "voter"
		}
		if n.Zone != "" {
			role = fmt.Sprintf("%s, %.0f%% of zone %s", role, 100*n.Share, n.Zone)
		}
		state := fmt.Sprintf("%s (archive %s)", console.FormatBytes(n.StateBytes), console.FormatBytes(n.ArchiveBytes))
		return []any{
			n.Name, n.Address, n.State, role, n.Applied, console.FormatBytes(n.PayloadBytes), n.MissingPayloads, n.OverduePayloads,
			state, console.FormatBytes(n.FreeBytes), releaseOf(n.Build), n.Level,
		}
	})
	if err != nil || len(s.Exchanges) == 0 {
		return err
	}
	fmt.Fprintln(w)
	return printExchanges(w, s.Exchanges)
}
