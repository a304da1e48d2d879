# L-29. The agent's holds do not end once the cluster has gone back to release 0.1

State: open.

**Found by** a reading of the known issues.

**How it showed.** A class stays held after its hospitals have returned, until the exported file is deleted.

**Cause.** A hold ends when the counts show about as many teachers as before, and release 0.1 gives no counts.

**Fix.** None was built. To take labels with no counts would let weaker ones replace what hospitals taught.

**Test.** `test_a_hold_can_end_after_the_cluster_has_gone_back_to_release_0_1`, which is expected to fail. It stands in for that release by refusing the request for counts with `not_found`.
