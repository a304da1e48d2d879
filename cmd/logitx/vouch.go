package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/cli/console"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

func vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "vouch NAME", Short: "State that a waiting node's disk was not restored, so that it goes on without a dead node", Args: console.Arguments(1),
		Long: `After a power cut a node cannot tell its own disk from a restored one, so without a leader it waits for every voter.
If one of them is dead, this ends the wait: you state that the disk of NAME has not been put back to a backup or snapshot.
If that is true and the disk is undamaged, nothing is lost, and the history stays the same. Otherwise receipts can be lost.
"logitx status" prints the command for each node that it would help. Without --confirm, nothing is done.

Your word holds until NAME next stops, and goes into the audit log. It is refused unless NAME is in touch with a majority,
and if its disk is known to be old: by its rollback marker, its own notes, or what another node recalls of it.
If its files are copies, it is refused unless you add --moved. If it may have left its rollback marker with a node that
does not answer, it is refused unless you add --stopped for that node. Restart such a node first if it is running out of reach.
If the end of its log was broken, it is refused unless you add --torn. A power cut during a write does that, and loses nothing.
But if the disk has damaged it, the receipts of the last seconds can be lost, and their ids given to other uploads.

A node without a majority cannot know whether your token has been replaced, so --confirm also needs that node's file.
It is looked for beside your credentials, where "logitx init" wrote it. The file itself is not sent.`,
		Example: "  logitx node vouch node2 --confirm",
	}
	var request wire.Vouch
	cmd.Flags().BoolVar(&request.Confirm, "confirm", false, "do it")
	cmd.Flags().BoolVar(&request.Moved, "moved", false, "also state that its files were only moved or copied while it was stopped, and that it has not run from the originals since")
	cmd.Flags().BoolVar(&request.Torn, "torn", false, "also accept that the broken end which it has dropped from its log may have had receipts")
	cmd.Flags().StringSliceVar(&request.Stopped, "stopped", nil, "also state that these `NODES` have stopped or restarted since NAME shut down")
	file := cmd.Flags().String("config", "", "the `FILE` of node NAME (default NAME.json beside the credentials)")
	return withClient(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		name := args[0]
		cfg, noFile := config.Load(cmp.Or(*file, config.NodeFile(filepath.Dir(credentialsFile(cmd)), name)))
		if noFile == nil {
			request.Proof = cfg.OverrideProof(wire.HashToken(c.Credentials().Token))
		}
		node, err := findNode(ctx, c, name, cfg)
		if err != nil {
			return err
		}
		if noFile != nil && request.Confirm {
			return fmt.Errorf("--confirm needs the file of %s: %w\nNext: name it with --config. Its host has it as /etc/logitx/node.json", name, noFile)
		}
		plan, err := vouchAt(ctx, c, node, request)
		if err != nil {
			return err
		}
		without := ""
		if len(plan.Excused) > 0 {
			without = " without " + strings.Join(plan.Excused, " and ")
		}
		switch {
		case !plan.Needed:
			cmd.Printf("%s is not waiting for anything that a vouch would end. Nothing has been done.\n", plan.Node)
		case request.Confirm:
			cmd.Printf("%s goes on%s. If the cluster does not serve within seconds, \"logitx status\" names the other nodes to vouch for.\n", plan.Node, without)
		default:
			cmd.Printf("%s would go on%s. It has found nothing else against its disk, but cannot see a restored image of a whole disk.\n"+
				"Nothing has been done. Make sure that its disk was not restored, then repeat this with --confirm.\n", plan.Node, without)
		}
		return nil
	})
}

// vouchAt waits for a node that has only just started, or has yet to hear the others. It never repeats a request that was sent and had
// no answer, since the next might reach a later start of that node than the operator has spoken for.
func vouchAt(ctx context.Context, c *client.Client, node int, request wire.Vouch) (plan wire.VouchPlan, err error) {
	const pause = 200 * time.Millisecond
	for {
		next := c.CallAt(ctx, node, http.MethodPost, "/v1/vouch", request, &plan)
		if next == nil || err == nil || ctx.Err() == nil { // a call that the deadline has cut short would only hide the reason
			err = next
		}
		failure, _ := errors.AsType[*net.OpError](err)
		didNothing := wire.AsRefusal(err) != nil || failure != nil && failure.Op == "dial"
		if !didNothing || wire.IsFinal(err) || !pace.Sleep(ctx, pause) {
			return plan, err
		}
	}
}
