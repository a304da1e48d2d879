# REC-21. Undone uploads escaped a mute that ended before they were sent again

State: fixed at level 3.

**Found by.** An independent check of clients' records.

**How it showed.** A site was offline from a restore until its mute had been undone. Its uploads from before the mute then counted in full.

**Cause.** A mute reached only the receipts that the cluster had.

**Fix.** As for [a withdrawal](REST-14-erased-uploads-return-at-a-later-undo.md): an upload whose old receipt is of an earlier incarnation abstains, if the site has been muted since, or an audit's mute cannot have lapsed before. An operator's mute leaves a number that says so, even if it only repeats one. Its `--undo` notes the uploads that it has covered, so the list also names those that are replaced later. The list has the same number for an audit's mute, so that reaches a second restore.

**Cost and limits.** With a client of 0.1 or 0.2, so do the unsent shards of the same models. An audit's mute that begins in the very generation of the restore cannot be told from one that the list had. [REST-30](REST-30-repeated-unmute-silences-uploads.md) has the case of a mute that the backup has.

**Test.** `TestAMuteAfterARestoreReachesTheUploadsThatWereUndone` and `TestAnAuditsMuteThatLapsesBetweenTwoRestoresStillCoversItsUploads`.
`TestAnUploadThatWasMutedAfterTheListStaysSoWhenTheMuteEnds` showed what remained, and was expected to fail.

## Closing

A restored cluster [starts closed](../closed-after-a-restore.md), and that tells a repeated end of a mute from a new one. A mute that is still in force at the opening covers all undone uploads. `TestAnUploadThatWasMutedAfterTheListStaysSoWhenTheMuteEnds` now passes.
