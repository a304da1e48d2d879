# ADM-13. An import could not be repeated once a site had a new token

State: fixed.

**Found by** an independent check of the operator's commands.

**How it showed.** With a row added, the import enrolled nobody, and advised another name.

**Cause.** It sent the old files' tokens with the new sites, and one mismatch refused the whole list.

**Fix.** It confirms the old files apart, names those that are out of date, and enrols the new sites.

**Test.** `TestAnImportCanBeRepeatedOnceASiteHasAnotherToken`.
