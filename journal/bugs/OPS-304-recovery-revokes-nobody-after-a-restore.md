# OPS-304. After a restore, a recovery revoked no administrator

State: fixed.

**Found by** an independent check.

**How it showed.** `admin recover --revoke-admins` succeeded, and an intruder's account still waited for a new token, which the guide to restores tells the operator to give.

**Cause.** A restore marks every user as revoked and as needing a token. The recovery passed over all who were marked as revoked.

**Fix.** From level 4 it also revokes those who need a token.

**Cost.** None.

**Test.** `TestARecoveryRevokesTheAdministratorsWhoAwaitATokenAfterARestore`.
