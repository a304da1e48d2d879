# L-44. A model that was made just after a restore was stale for good

State: a limit, with no log backup.

**Found by.** A reading of the known issues.

**How it showed.** An agent that had been away connected first, and dated a new model by the backup's generation. The next site's proof made it stale.

**Cause.** The generation returned only with a proof.

**Fix.** The restored exchange begins at the list's generation. Besides, the description says to which generation the exchange has last skipped. That one had begun before the restore, so the agent moves the date of files that it first saw afterwards up to it, however late the proof comes.

**Cost and limits.** A field in the description, and one in the agent's record. A model that has learnt from the backup's labels keeps their date. A program that dates its own models gets the backup's generation until the return, as it would offline. Earlier agents [wait](SITE-96-old-agent-dates-its-model-by-the-backup.md).

**Test.** `TestAListBringsBackTheGeneration` and `test_a_model_that_is_made_just_after_a_restore_with_no_list_is_fresh`.
`TestAModelThatAProgramDatesJustAfterARestoreWithNoListIsFresh` showed what remained, and was expected to fail.

## Closing

A replayed log backup has the missing fact. Without one this is a limit: a restore undoes what came after the end of what it is given. `TestAModelThatIsDatedBeforeTheGenerationReturnsHasTheBackups` asserts it.
