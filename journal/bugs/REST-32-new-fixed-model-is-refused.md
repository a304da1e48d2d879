# REST-32. A new fixed model of release 0.1 was refused in a cluster that had once been restored

State: ended at level 3.

**Found by.** An independent check of the fix of [REST-14](REST-14-erased-uploads-return-at-a-later-undo.md), which caused it.

**How it showed.** A site was withdrawn, re-imaged and admitted. Its new model got `superseded`.

**Cause.** A fresh spool's first fixed model is declared just as an old one is declared again. No such request counted as the site's first since the restore.

**Fix.** The first such request marks where the old models end. Nor is a model taken for an old one if its generation is later than the lost time allows.

**Limits.** If a withdrawn site's very first request since the restore comes from a fresh spool, it is the same as that of the old spool, and that one model is still refused. The next counts.

**Test.** `TestOnlyTheFirstFixedModelsSinceARestoreMayBeOldOnes`.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
