# OPS-24. Short outages of the operator's link made a backup begin again, and the sixth ended it

State: fixed.

**Found by.** An independent check of the fix of BACKUP-1, which caused it. No release had it.

**How it showed.** Over a link that lost all packets for 6.5 s now and then, a backup or an export began six times and failed, whatever `--timeout` said.

**Cause.** The command asked the download's node whether it was alive, and only then another. A link that came back between the two looked like a frozen node.

**Fix.** Once another node has answered, both are asked again. The download stays if its node then answers, if the other does not, or if any of the answer has come meanwhile.

**Cost.** A frozen node is left after 9 s, and no longer after 6 s.

**Test.** `TestADownloadDoesNotBeginAgainWhenItsLinkComesBack`.
