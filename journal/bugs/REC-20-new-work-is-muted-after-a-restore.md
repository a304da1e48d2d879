# REC-20. A re-imaged site's new models abstained after a restore

State: fixed at level 2.

**Found by.** An independent check of clients' records.

**How it showed.** A class whose mute had ended got no labels from as many new models as the restore had undone. No mute was shown.

**Cause.** The list names muted uploads by revision, and the restored cluster gave those revisions out again.

**Fix.** New models are numbered above them, as above withdrawn ones.

**Test.** `TestANewModelIsNumberedAboveTheMutedUploadsThatWereUndone`.
