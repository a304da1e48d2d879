# REC-30. Deleting the damaged files, as `status` advises, stopped the node

State: fixed.

**Found by.** An independent check of damaged disks, before any release had the cause.

**How it showed.** A node with a large archive had repaired its state. Once `damaged/` was emptied, it exited, saying that its files had been changed.

**Cause.** The salvage of the archive opens the files that were set aside, and the disk's watcher watched every file that had been opened.

**Fix.** The watcher leaves that directory out.

**Test.** `TestFilesThatWereSetAsideMayBeDeletedOnceTheyHaveBeenSalvaged`.
