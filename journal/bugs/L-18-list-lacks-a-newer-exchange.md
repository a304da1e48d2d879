# L-18. The list did nothing for an exchange that was newer than the backup

State: fixed at level 2.

**Found by.** A reading of the known issues.

**How it showed.** The operator created the exchange again, and enrolled its sites from old files. A replaced token worked, and a withdrawn site counted.

**Cause.** Of an exchange that the backup lacked, the restore took only the tokens that were revoked at present.

**Fix.** The restore creates the exchange again, with its identity, settings and members. With an older list it ends all of that exchange's listed tokens, and names its withdrawn sites in the audit log.

**Test.** `TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster` and `TestNoEndedTokenIsEverPutInForceAgain`.
