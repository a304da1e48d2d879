# TEST-43. Any refusal for overload passed for the scheduler's

State: fixed. Found by `make planted-bugs`, in which 74 of 75 were caught at e5761b12.

**How it showed.** `TestReadsOfSingleShardsWaitForTheirTurn` passed with a read that takes no permit.

**Cause.** It made hundreds of reads with one site's token, and wanted one refusal. Since a token may have only 64 requests under way, that limit gave one.

**Fix.** It reads as the administrator, who has no such limit, and wants the scheduler's own words. The planted bug is caught again.
