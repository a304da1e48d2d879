# OPS-34. Two changes of nodes at once spoilt the set-up directory

State: fixed.

**How it showed.** An independent check ran `node add` beside `node replace`. Both succeeded, but no file refused the replaced machine, or the new machine got the ended file.

**Cause.** Each command rewrote every node's file, with no lock.

**Fix.** Those commands lock the directory, as a recovery already did. One that has waited 10 s says why.

**Test.** `TestCommandsThatRewriteTheSetUpDirectoryTakeTurns`.
