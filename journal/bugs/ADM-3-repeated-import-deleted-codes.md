# ADM-3. Repeating an interrupted import deleted every site's code

State: fixed.

**Found by** an independent check of the operator's commands.

**How it showed.** The first run's request arrived during the repeat. The repeat had written new codes over the old ones, was refused as `exists`, and deleted them all.

**Cause.** Each run drew codes of its own.

**Fix.** Until an import succeeds, its folder has a secret seed, from which every run derives the same codes. The cluster's incarnation is part of that, so no code returns after a restore. A refusal as `exists` deletes no code.

**Test.** `TestARepeatedImportKeepsTheCodesThatAnUnfinishedOneMayHaveSent`.
