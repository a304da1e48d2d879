# L-28. After a power cut, a dead disk or an override's dead nodes make the others wait

State: a limit. No fix is possible that keeps the first promise.

**Found by** a reading of the known issues.

**How it showed.** All nodes lose power and one's disk fails, and the rest wait for an operator. So does the survivor of an override after a reboot, until the dead nodes are removed.

**Cause.** A power cut takes the rollback markers in memory away, so a node must hear from the others that its disk is current.

**Why no fix is possible.** Both are cases of [OUT-3](OUT-3-power-cut-beside-a-dead-node.md). Suppose that one waiting node was restored from an image, and that its later receipts are only on the silent node.
The waiting nodes hold the same bytes as after a plain power cut, and to serve would lose those receipts. The survivor's image may likewise be from before the others rejoined it.
Only evidence from outside the disk helps: a marker on a second device, `--trust-disk`, or a vouch.

A second reading tried two ways round that. The survivor could note on its disk that nobody has rejoined it, but its old image has the same note. The override could remove the dead nodes at once, but that is a vouch by another name:
a node that returned would need a new name, and the old image would then serve alone, as in [KNOWN-B4](KNOWN-B4-sole-voter-answers-from-an-old-disk.md).

**Test.** `TestARunningMajorityGoesOnAfterAPowerCutBesideADeadNode` and `TestTheSurvivorOfAnOverrideGoesOnAfterAPowerCutBesideItsDeadMembers` are expected to fail.
