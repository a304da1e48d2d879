# FILE-103. A deleted image was handed to every site

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** An image in `$RECYCLE.BIN` was listed and packed. Links to folders were skipped with no word.

**Cause.** Only names with a dot were left out.

**Fix.** One list has the names that systems keep for themselves, and a table may not list those. People also choose names such as `thumbs`, so such a folder is left out only if it has a file named after another item. All that is left out is named. Links are not followed, since they may lead to what is private, and `append` would find new items in old folders.

**Test.** `TestLitterIsNoItem` and `test_rows_of_deleted_files_and_thumbnails_are_left_out_and_named`.
