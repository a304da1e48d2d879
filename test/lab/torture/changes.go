package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/load"
)

const (
	// FirstChanging is the lowest seed in which exchanges change. Such a seed has the load and the plan of faults of its
	// remainder by FirstChanging. Half of the random schedules among them also have an operator's changes.
	FirstChanging = 10_000_000_000
	// changesStream is the stream of a seed's random numbers from which those are drawn.
	changesStream = 20
	// withChanges ends the name of a schedule that has them.
	withChanges = "/changes"
	// passingExchange is deleted and created again all through such a schedule.
	passingExchange = "passing"
)

func changingSchedule(seed uint64) Schedule {
	s := NewSchedule(seed % FirstChanging)
	s.Seed = seed
	d := dice{rand.New(rand.NewPCG(seed, changesStream))}
	if s.script != nil || d.IntN(2) == 0 {
		return s
	}
	x := s.Workload.Exchange
	receiptRetention := oneOf(d, 4*time.Second, 9*time.Second, time.Hour)
	changes := []wire.ExchangeChange{
		{StalenessBound: new(oneOf[uint32](d, 1, 2, 3))},
		{StalenessBound: new(oneOf[uint32](d, 8, 20, 56))},
		{GenerationPeriod: wire.Duration(oneOf(d, x.Generation/2, 2*x.Generation))},
		{ReceiptRetention: wire.Duration(receiptRetention), PayloadRetention: wire.Duration(oneOf(d, time.Second/2, receiptRetention))},
		{AddClasses: []string{"later1", "later2"}[:1+d.IntN(2)]},
		{Shards: uint32(x.Shards + oneOf(d, 1, 300))},
	}
	times := make([]time.Duration, len(changes))
	for i := range times {
		times[i] = d.between(time.Second/2, faultTime*2/3)
	}
	slices.Sort(times)
	for i, which := range d.Perm(len(changes)) {
		s.Changes = append(s.Changes, load.Change{At: times[i], ExchangeChange: changes[which]})
	}
	s.Name += withChanges
	return s
}

// keepDeleting deletes an exchange and creates it again until the result is called, which says what went wrong.
func keepDeleting(ctx context.Context, credentials wire.Credentials) (stop func() error) {
	var last uint64
	return keepDoing(ctx, credentials, time.Second, func(ctx context.Context, admin *client.Client) (err error) {
		last, err = useAndDelete(ctx, admin, last)
		return err
	})
}

// keepDoing repeats a step, after a pause each time, until it fails or the result is called.
func keepDoing(ctx context.Context, credentials wire.Credentials, pause time.Duration, step func(context.Context, *client.Client) error) (stop func() error) {
	ctx, giveUp := context.WithCancel(ctx)
	going, finish := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		admin, err := client.New(credentials, client.Options{})
		if err == nil {
			defer admin.Close()
		}
		for err == nil && pace.Sleep(going, pause) {
			err = step(ctx, admin)
		}
		result <- err
	}()
	return func() error {
		finish()
		defer giveUp()
		defer time.AfterFunc(drainTime/2, giveUp).Stop()
		return <-result
	}
}

// useAndDelete requires a new exchange to number its first version above the last one's, and its site to be told of its end.
func useAndDelete(ctx context.Context, admin *client.Client, lastVersion uint64) (version uint64, err error) {
	site, err := enrolAlone(ctx, admin, wire.Settings{Name: passingExchange, Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1})
	if err != nil {
		return 0, err
	}
	upload := func() (*wire.Receipt, error) {
		frame := wire.Frame{Revision: 1, Content: wire.NewContent(1, []byte{1}, []byte{byte(lastVersion)})}
		return client.Along(ctx, admin, admin.ShardRoute(0, 0, client.NoNode), func(ctx context.Context, node int) (*wire.Receipt, error) {
			return uploadOnce(ctx, admin, node, site, frame)
		})
	}
	receipt, err := upload()
	if err != nil {
		return 0, fmt.Errorf("uploading to a new exchange: %w", err)
	}
	if receipt.Version <= lastVersion {
		return 0, fmt.Errorf("a new exchange made version %d, and the deleted one of its name had version %d", receipt.Version, lastVersion)
	}
	if err := admin.DeleteExchange(ctx, passingExchange); err != nil {
		return 0, fmt.Errorf("deleting an exchange: %w", err)
	}
	if late, err := upload(); !wire.IsRefusal(err, wire.UnknownExchange) {
		return 0, fmt.Errorf("an upload to a deleted exchange got the receipt %v and the error %v", late, err)
	}
	return receipt.Version, nil
}
