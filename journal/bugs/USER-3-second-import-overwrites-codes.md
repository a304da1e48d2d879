# USER-3. A second import replaced the first one's invitations

State: fixed.

**How it showed.** An independent check imported the same sites for two exchanges into one folder, and lost all 634 codes of the first.

**Cause and fix.** Any file that looked like a code was replaced. Now only a code of the same site, exchange and cluster is, and a second exchange gets a folder of its own. A rotation had the same fault with another cluster's credentials.

**Test.** `TestAnImportForASecondExchangeKeepsTheFirstOnesFiles` and `TestNoCommandReplacesTheSecretOfAnotherCluster`.
