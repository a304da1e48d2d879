# OPS-22. A backup to a slow but steady pipe always failed

State: fixed.

**How it showed.** In an independent check of the operator's tools, `backup -` broke off behind a reader that took 32 kB a second.

**Cause.** The command wrote 3 MiB at once, and read nothing meanwhile, so the node's write timed out.

**Fix.** Each write passes on no more than has just been read.

**Test.** `TestAStreamPassesOnNoMoreAtOnceThanItHasRead`.
