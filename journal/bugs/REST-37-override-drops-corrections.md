# REST-37. An override dropped the corrections in its list

State: fixed at level 3.

**Found by.** An independent check of the fix of [OPS-33](OPS-33-override-drops-the-list.md).

**How it showed.** A site had been set `withdrawn` and `revoked` by hand. The override said that the list stayed in force, and the site got receipts.

**Cause.** One more act at the end of the survivor's log put the state past the list, which was then skipped.

**Fix.** The corrections are applied all the same. To give up that end would have lost an act that may be real.

[REST-50](REST-50-override-past-its-list.md) is the same loss at a node that had already applied the later act.

**Limit.** A list from below level 2 does not show which withdrawals were set by hand. So only its revocations are applied then, and none if the node had applied the later act.

**Test.** `TestAnOverrideWhoseLogIsPastTheListObeysItsCorrections`.
`TestAnOverrideWhoseLogIsPastAListOfLevel1ObeysAWithdrawalInIt` showed the limit, and was expected to fail.

## Closing

The plan names each listed revocation and withdrawal that it will not apply, and the cluster [starts closed](../closed-after-a-restore.md), so the operator repeats them first. The guide no longer teaches edits by hand. `TestWhatAnOverrideLeavesOutOfItsListIsNamed` shows it.
