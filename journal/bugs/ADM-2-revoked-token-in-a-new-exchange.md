# ADM-2. A revoked token worked again once its exchange was made anew

State: fixed at level 2.

**Found by.** An independent check of access.

**How it showed.** A leaked file was revoked, and its exchange was deleted and created again. `site add` with that file succeeded, and the leaked token read and got receipts.

**Cause.** Only users' tokens were remembered when they ended. A rotation and a join did not ask at all.

**Fix.** Every token that is revoked or replaced is remembered, and refused wherever a token is put in force. Finalizing revokes any that had come back. At every level, `site add` refuses a file of an earlier exchange. An override does not put an ended administrator's token in force either.

**Cost and limits.** The tokens of sites, readers and the built-in administrator that were replaced below level 2 have left no trace, and stay unknown.

**Test.** `TestNoEndedTokenIsEverPutInForceAgain` and `TestTheUpgradeEndsARevokedTokenThatHadComeBack`.
