# CORE-302. A mute or a withdrawal of a site on very many shards holds up every exchange's receipts

State: open.

**How it showed.** In an independent check, one hospital was on all 1,048,576 shards of an exchange, and three nodes shared three cores. Another exchange got no receipt for about 12 s after `site mute`, and for 7 s after `site withdraw`. Release 0.4 does the same. Nothing was lost.

**Cause.** Both make a version of each of the site's shards and rewrite its slot there, within one command and on one processor. With over 700,000 unsaved rows, `Apply` then waits for their save too.

**What would fix it.** The slots could be rewritten and saved behind the step, [as an expiry's are](../expiry-behind-the-step.md).

**Tests.** `TestAMuteDoesNotRewriteEverySlotOfItsSiteUnderTheLock` and `TestAWithdrawalDoesNotRewriteEverySlotOfItsSiteUnderTheLock`, both expected failures. The one command leaves a row to save for each shard.
