# OPS-41. An exchange that was brought back forgot its muted uploads

State: fixed at level 2.

**Found by.** An independent check of the operator's tools.

**How it showed.** A site was muted and unmuted, and the exchange was deleted. After a restore that undid the deletion, the muted predictions counted again.

**Cause.** A list finds those uploads in the slots, and a tombstone has none.

**Fix.** The deletion notes them first.

**Test.** `TestAnExchangeThatIsBroughtBackKeepsItsUploadsMuted`.
