# REST-30. Repeating the end of a mute silenced good uploads

State: fixed at level 2.

**Found by.** An independent check of the fix of [REC-21](REC-21-muted-uploads-count-after-a-restore.md), which caused it.

**How it showed.** The backup had a mute, which was then ended. After the restore the operator repeated the `--undo`, and the mended model's uploads returned abstaining.

**Cause.** A mute that had held at any time since the restore covered all undone uploads.

**Fix.** Only one that is begun or repeated since does.

**Cost and limits.** If the backup's mute had never been ended, the same `--undo` lets uploads count that were issued under it after the last list. The cluster sees the same commands and requests in both cases. The operator says which by repeating the mute first, as the guide tells.

**Test.** `TestARepeatedEndOfAMuteSilencesNoUndoneUpload`.
