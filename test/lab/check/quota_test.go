package check

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

// overQuota is the rule of docs/reference/api.md. A model with no quota never refuses.
func (m *model) overQuota(u history.Upload) bool {
	if m.quotaBytes == 0 {
		return false
	}
	const payloadBytes, rowBytes = 4 + 3 + 9 + 160, 84 + 5
	needed, sentBefore := uint64(payloadBytes+rowBytes), map[uint32]bool{}
	for _, r := range slices.Backward(m.receipts) {
		if r.Site != u.Site {
			continue
		}
		if r.endVersion == 0 || m.now-r.ended <= time.Duration(m.Exchange.PayloadRetention) || m.keepsCharging {
			needed += payloadBytes
		}
		if sentBefore[r.Shard] && !m.forgotten(r) {
			needed += rowBytes
		}
		sentBefore[r.Shard] = true
	}
	return sentBefore[u.Shard] && needed > m.quotaBytes
}

// runWithQuota records a cluster that declares one quota and enforces another.
func runWithQuota(seed, declared, enforced uint64, keepsCharging bool) (refusals int, result Result) {
	c := newClients(seed, "")
	c.lossy, c.quotaBytes, c.keepsCharging = seed%2 == 1, enforced, keepsCharging
	record := c.run(4000, false)
	record.Exchange.SiteQuotaBytes = declared
	for _, shard := range record.Shards {
		for _, a := range shard.Attempts {
			if a.Outcome.Reason() == wire.OverQuota {
				refusals++
			}
		}
	}
	return refusals, Check(record)
}

func TestOnlyASiteAtItsQuotaMayBeRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		if refusals, result := runWithQuota(seed, 2000, 2000, false); refusals == 0 || len(result.Violations) > 0 {
			t.Errorf("seed %d: a correct cluster refused %d uploads, with the violations %v", seed, refusals, result.Violations)
		}
		if _, result := runWithQuota(seed, 4000, 2000, false); result.Broken[ruleQuota.name] == 0 {
			t.Errorf("seed %d: a cluster that enforces half of the quota passed", seed)
		}
	}
	if _, result := runWithQuota(0, 10_000, 10_000, true); result.Broken[ruleQuota.name] == 0 {
		t.Error("a cluster that never stops charging for replaced payloads passed")
	}
}
