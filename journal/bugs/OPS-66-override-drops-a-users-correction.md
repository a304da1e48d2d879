# OPS-66. An override that was past its list dropped the revocation of a user

State: fixed at level 2.

**Found by.** An independent check of the fix of [REST-50](REST-50-override-past-its-list.md).

**How it showed.** An administrator and a site had been set `revoked` by hand. After the override only the site's token had ended.

**Cause.** That fix, and that of [REST-37](REST-37-override-drops-corrections.md), looked only at sites and readers.

**Fix.** The node carries users' revocations into its own list too. It also names every revoked user's token among the list's ended ones, which the rules obey even if the log ends in a later act.

**Test.** `TestAnOverrideThatIsPastItsListEndsAUserWhoIsRevokedInIt`.
