# L-56. An earlier client's uploads can count for another class or other items after a restore

State: fixed at level 3.

**Found by** a reading of the code. It is what remains of [REST-3](REST-3-undone-class-keeps-its-name.md) and [SITE-108](SITE-108-other-items-get-old-predictions.md).

**How it shows.** A restore with no list of revocations undoes an appended class or shard, and the operator appends another. A client of release 0.1 or 0.2 sends its uploads again, and they count for the new one.

**Cause.** Such a request has only the number of classes and the first pin. It is the same, byte for byte, as a right upload for the new class.

**Fix.** After such a restore or override, uploads and scores for what is appended later get `leap`, unless they say that the client has compared them. That lasts until the client is updated, or the operator confirms that the same was appended.

**Cost and limits.** The right uploads of such clients wait too. A list from level 2 is taken at its word, so an append from after the last list is not covered. [The design](../waiting-after-a-restore.md) has the reasons.

**Test.** `test_an_earlier_clients_uploads_do_not_go_to_another_class` and `TestWhatIsAppendedAfterARestoreWithNoListAwaitsConfirmation`.
`TestAnUploadForAClassFromAfterTheListDoesNotCountForAnother` showed what remained, and was expected to fail.

## Closing

Every restore and override now [starts closed](../closed-after-a-restore.md). What is appended after the opening is in doubt, with a list too, until the undone uploads are stale. `TestOnlyWhatIsAppendedWhileClosedCountsAsRepeated` shows it.
