package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// loadExchange is the one that the workload uses.
	loadExchange = "torture"
	// canaryExchange is the canary's own, so that its uploads are no part of the record that is checked.
	canaryExchange = "canary"
	// canaryShards are enough to fall on every node of a zone.
	canaryShards = 24
	// canaryCallsPerNode are in flight at once, so that hundreds of shards take well under a second.
	canaryCallsPerNode = 12
)

// A canary finds out whether a cluster is working right now, whatever the workload happens to be doing.
type canary struct {
	site       wire.Credentials
	loadShards int
	revision   uint64
}

// enrol makes the canary's exchange and site.
func (c *canary) enrol(ctx context.Context, credentials wire.Credentials) error {
	admin, err := client.New(credentials, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	c.site, err = enrolAlone(ctx, admin, wire.Settings{Name: canaryExchange, Classes: []string{"a"}, Shards: canaryShards, ItemsPerShard: 1})
	return err
}

// enrolAlone makes an exchange with one site, which has the exchange's name.
func enrolAlone(ctx context.Context, admin *client.Client, settings wire.Settings) (wire.Credentials, error) {
	x, err := admin.CreateExchange(ctx, wire.NewExchange{Settings: settings})
	if err != nil {
		return wire.Credentials{}, fmt.Errorf("creating the exchange %s: %w", settings.Name, err)
	}
	site := admin.NewCredentials(wire.RoleSite, x.Name, x)
	_, err = admin.EnrolSites(ctx, x.Name, []wire.Enrolment{{Name: site.Name, TokenHash: wire.HashToken(site.Token)}})
	return site, err
}

// goesOn requires a new receipt for each of the canary's shards, and the labels of each of the workload's shards.
// Labels need the content of every upload that their version lists, so they show that none of it is out of reach.
func (c *canary) goesOn(ctx context.Context, credentials wire.Credentials) error {
	if err := c.getsReceipts(ctx, credentials); err != nil {
		return err
	}
	return c.readsLabels(ctx, credentials)
}

func (c *canary) getsReceipts(ctx context.Context, credentials wire.Credentials) error {
	admin, err := client.New(credentials, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	c.revision++
	err = atAnyNode(ctx, admin.Nodes(), canaryShards, func(ctx context.Context, node int, shard uint32) error {
		return c.upload(ctx, admin, node, shard)
	})
	if err != nil {
		return fmt.Errorf("no node gave a receipt for %w", err)
	}
	return nil
}

func (c *canary) readsLabels(ctx context.Context, credentials wire.Credentials) error {
	admin, err := client.New(credentials, client.Options{})
	if err != nil {
		return err
	}
	defer admin.Close()
	err = atAnyNode(ctx, admin.Nodes(), c.loadShards, func(ctx context.Context, node int, shard uint32) error {
		_, err := admin.VersionAt(ctx, node, loadExchange, client.Query{Shard: shard, Labels: wire.ExactLabels}, new(bytes.Buffer))
		return err
	})
	if err != nil {
		return fmt.Errorf("no node gave the labels of %w", err)
	}
	return nil
}

func (c *canary) upload(ctx context.Context, via *client.Client, node int, shard uint32) error {
	content := wire.NewContent(1, []byte{1}, []byte{byte(c.revision)})
	_, err := uploadOnce(ctx, via, node, c.site, wire.Frame{Shard: shard, Revision: c.revision, Content: content})
	return err
}

// uploadOnce sends one upload of a site, whose exchange has one class, to one node.
func uploadOnce(ctx context.Context, via *client.Client, node int, site wire.Credentials, upload wire.Frame) (*wire.Receipt, error) {
	return uploadClasses(ctx, via, node, site, upload, 1)
}

// uploadClasses is uploadOnce for an upload of any number of classes.
func uploadClasses(ctx context.Context, via *client.Client, node int, site wire.Credentials, upload wire.Frame, classes int) (*wire.Receipt, error) {
	frame := wire.AppendFrame(nil, upload, classes, wire.Plain)
	request, err := via.NewRequest(ctx, node, http.MethodPost, client.ExchangePath(site.Exchange.Name)+"/uploads", bytes.NewReader(frame))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+site.Token)
	request.Header.Set("Content-Type", wire.MediaUploads)
	response, err := via.Send(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer wire.Answer
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return nil, err
	}
	if answer.Receipt == nil {
		return nil, fmt.Errorf("refused: %w", answer.Refusal)
	}
	return answer.Receipt, nil
}

// atAnyNode keeps trying each shard at every node until it has succeeded at one. Each node is asked by workers
// of its own, so a node that hangs holds nothing up.
func atAnyNode(ctx context.Context, nodes, shards int, try func(ctx context.Context, node int, shard uint32) error) error {
	trying, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	var next int
	var lastErr error
	done := map[uint32]bool{}
	nextShard := func() uint32 {
		mu.Lock()
		defer mu.Unlock()
		for range shards {
			next = (next + 1) % shards
			if !done[uint32(next)] {
				break
			}
		}
		return uint32(next)
	}
	report := func(shard uint32, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			done[shard] = true
		} else if trying.Err() == nil && (lastErr == nil || wire.AsRefusal(err) != nil) { // a refusal says more than a dead node
			lastErr = err
		}
		if len(done) == shards {
			stop()
		}
	}
	var workers sync.WaitGroup
	for worker := range nodes * canaryCallsPerNode {
		workers.Go(func() {
			for trying.Err() == nil {
				shard := nextShard()
				err := try(trying, worker%nodes, shard)
				report(shard, err)
				if err != nil {
					pace.Sleep(trying, 200*time.Millisecond)
				}
			}
		})
	}
	workers.Wait()
	if len(done) < shards {
		return fmt.Errorf("%d of %d shards (the last error was %v)", shards-len(done), shards, lastErr)
	}
	return nil
}
