# REST-6. An offline site's stale upload got a receipt after a restore with the list

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** The list was saved while the oldest accepted generation was 7. A site that had been away connected first, and its model of generation 1 made the labels.

**Cause.** The list did not have the generation.

**Fix.** The restored exchange begins at the list's.

**Cost and limits.** [L-8](L-8-stale-upload-with-no-list.md) has what remains.

**Test.** `TestAListBringsBackTheGeneration`.
