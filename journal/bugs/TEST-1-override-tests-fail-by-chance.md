# TEST-1. Two tests of overrides failed by chance

State: fixed.

**How it showed.** `TestAnOverrideLosesNoUploadThatOnlyANodeThatDiffersHolds` failed once in CI, where it gave up waiting for node 4 to stop. On starved processors its sibling failed once in 20 runs, because no node answered `status` within 5 s.

**Cause.** Both were faults of the tests. The first changed a row in node 1 and then in node 4. A changed row shows only at the next check, and a leader in doubt makes no more checks. If node 4 had made the check at which node 1 differed, its row was never hashed. It then rightly agreed with the chosen node, discarded its whole state at the override, and never stopped. In the second, the helper that reads `status` inside a wait ended the test at the first look that nobody answered.

**Fix.** The later node is changed only once the doubt has begun, and is given the hash that its row would have led to, so both nodes always differ at the same check. The helper `desk.status` asks again until a node answers, for as long as any other wait in these tests. What the tests demand of the answer has not changed.

**Test.** The two tests themselves. Without `c.Meta.Hashes.State++` in `newDivergedZones`, the first fails every time as it did in CI.

**Independent check.** It found the changed tests as strict as before.
