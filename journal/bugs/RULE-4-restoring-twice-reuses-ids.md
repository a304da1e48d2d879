# RULE-4. Restoring twice from one set-up directory issued the same receipt ids again

State: fixed.

**How it showed.** A restored cluster lost its disks again, and was created a second time from the same files. One receipt id was given to two different uploads, in one history, so no site was told.

**Cause.** The history was fixed in the nodes' files by `logitx restore`.

**Fix.** That history is now provisional. Once the restored cluster has a leader, its nodes commit a history that is numbered by their own clocks, and no request is answered before that. A node whose clock is behind the provisional history takes a random step above it, and logs a warning; two such restores then get the same number once in 1,024 times.

**Cost.** The first start after a restore takes up to a second longer. The ledger has a new command, `BeginHistory`, and the state a new field.

**Test.** `TestRestoringTwiceFromOneSetUpDirectoryUsesNoReceiptIDAgain`.

**Independent check.** It restored twice from one set-up directory, and once into zones, and found nothing.
