# OPS-72. An override drops the correction of a token that was rotated after the list

State: fixed at level 3.

**Found by.** An independent check of the fix of [REST-50](REST-50-override-past-its-list.md).

**How it showed.** A site and an administrator were rotated after the list, and revoked after the survivor had stopped. Both were set `revoked` by hand. The plan said that no correction is used, and both tokens worked.

**Cause.** A listed revocation counts only for the same token, so that a real one does not undo a later rotation.

**Fix.** None was tried. A revocation by hand is mostly one whose token the list does not have among the ended ones. But a real one can lack that too, if it lands while the list is being written.

**Test.** `TestARevocationByHandEndsATokenThatWasRotatedAfterTheList` was expected to fail.

## Closing

As for [REST-37](REST-37-override-drops-corrections.md). `TestThePlanOfAnOverrideNamesWhatItWillNotApplyOfItsList` shows it on real nodes.
