# REST-51. An exchange that was brought back had its removed audit labels again

State: fixed at level 2.

**Found by.** A reading of the fixes for restores, and then a run on real nodes.

**How it showed.** Labels were removed, the exchange was deleted, and a restore undid the deletion. `exchange quality` then said that the audit protects every class.

**Cause.** The list named the removal ([REST-39](REST-39-removed-audit-labels-return.md)) only for exchanges that exist.
The suspicion had been another: that the removal, which goes by name, reaches a later exchange of that name. It cannot, since a backup that lacks the removal lacks that exchange too.

**Fix.** A deleted exchange's entry names the last removal before the last deletion of its name. The rules already read that field.

**Cost.** If two exchanges of one name have been deleted and the older is brought back, a removal in the newer removes its labels too. The audit log says so.

**Test.** `TestAnExchangeThatIsBroughtBackLacksTheAuditLabelsThatWereRemoved`.
