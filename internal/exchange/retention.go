package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// The receipt retention and the payload retention can change without any saved row getting another key.

// BucketRun says that from FromMs on the ledger's clock, the buckets count up from First and each last EachMs.
type BucketRun struct {
	FromMs, EachMs, First uint64
}

// The archive is filed in buckets of time, each a quarter of the receipt retention, so that forgetting drops whole ranges of keys.
func bucketMs(receiptRetention wire.Duration) uint64 { return max(ms(receiptRetention)/4, 1000) }

// bucketAt gives the bucket of a time. For a time whose bucket is forgotten, it may give an earlier one.
func (c *Config) bucketAt(atMs uint64) uint32 {
	if len(c.Buckets) == 0 {
		return uint32(atMs / bucketMs(c.ReceiptRetention))
	}
	for _, run := range slices.Backward(c.Buckets) {
		if atMs >= run.FromMs {
			return uint32(run.First + (atMs-run.FromMs)/run.EachMs)
		}
	}
	return 0
}

func (e *Exchange) bucket() uint32 { return e.bucketAt(e.state.ClockMs) }

// bucketsWith gives the runs that go with a new receipt retention. The present bucket ends at the clock's next step.
func (e *Exchange) bucketsWith(receiptRetention wire.Duration) []BucketRun {
	runs := slices.Clip(e.Buckets)
	if len(runs) == 0 {
		runs = []BucketRun{{EachMs: bucketMs(e.ReceiptRetention)}}
	}
	for len(runs) > 1 && runs[1].First <= uint64(e.FirstBucket) {
		runs = runs[1:]
	}
	return append(runs, BucketRun{FromMs: e.state.ClockMs + 1, EachMs: bucketMs(receiptRetention), First: uint64(e.bucket()) + 1})
}

// firstPayloadRetention is the one that the exchange was created with. A Window's UntilMs is always reckoned with it.
func (c *Config) firstPayloadRetention() wire.Duration {
	return cmp.Or(c.FirstPayloadRetention, c.PayloadRetention)
}

// closesAtMs gives the time on the ledger's clock at which the Window with this UntilMs closes.
func (c *Config) closesAtMs(untilMs uint64) uint64 {
	return untilMs - ms(c.firstPayloadRetention()) + ms(c.PayloadRetention)
}

// closedBeforeMs is the UntilMs below which every Window has closed. A longer payload retention opens none again.
func (e *Exchange) closedBeforeMs() uint64 {
	now := e.state.ClockMs + ms(e.firstPayloadRetention())
	return max(now-min(now, ms(e.PayloadRetention)), e.ClosedBeforeMs)
}
