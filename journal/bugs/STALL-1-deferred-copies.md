# STALL-1. Deferred copies turned a narrow link into pauses of 5 to 9 s

State: fixed.

**How it showed.** Torture's seed 330108601 failed 6 runs of 8, with gaps of up to 9.1 s.

**Cause.** A node on a saturated disk put off its copy of some uploads. When the links then narrowed, its fetches of those copies took two to three times what readers got,
and after a power cut each node had hundreds of payloads to fetch before it was sound.

**Fix.** The feature is removed, and every holder stores every upload at once. [Its journal](../deferred-copies.md) stays as a record.

**Cost.** On saturated disks the cluster carries about 13% fewer uploads (deferring had gained 1.15 times). The probes between nodes have a new format, and `status` has lost `deferred_payloads`.

**Test.** The seed, which still fails at times for [another cause](STALL-7-repeated-proposals.md). The tests of deferring went with it, as did three planted bugs in its code.
Three tests in `internal/payload/replicate/saturated_test.go` still apply: a lost minority, wipes in turn and a removal. They now limit the disks' speed, where they had lowered the threshold for deferring.
