# TEST-42. The rules' shared steps were tested without the race detector

State: fixed. Found by a reading of [the loosened tests](../changed-tests.md#the-tests-that-had-been-loosened-since-14aac4f5).

**Cause.** The detector was off for `internal/exchange` on the ground that the rules start no goroutine. But an expiry, a release of payloads, a new class and a deletion are shared among workers from 65,536 items. A race there could make replicas differ.

**Fix.** The two tests that lower that threshold, `TestAnExpiryOnManyProcessorsLeavesTheStateOfOne` and `TestReplicasAgreeHoweverTheyShareStepsOrRestart`, run in a lane with the detector. It finds no race.

**Cost.** About 45 s of processor time, measured on crowded cores.

**Test.** `TestEveryTestHasOneLane`.
