# API-1. Regions that are not written in UTF-8 become one

State: fixed.

**How it showed.** Found by an independent tester of the API. A spreadsheet's ordinary CSV had eight clinics in four regions with Cyrillic names of four letters. `logitx site import` enrolled them all in one pool, for good, so one region's reversed labels were no longer outvoted.

**Cause.** JSON replaces each byte that is not UTF-8 by U+FFFD, so all such names of one length were equal.

**Fix.** The cluster refuses a list in which a region has U+FFFD, and says how to save the file.

**Cost.** None. Sites that were enrolled so have to be enrolled again under other names.

**Test.** `TestARegionThatIsNotInUTF8IsRefused`.

**An independent attack** found the same of the names of classes, which are now refused too (`TestAClassThatIsNotInUTF8IsRefused`).

**Tried on the real system.** An independent tester saw two code pages and bad bytes of JSON refused, and the same import accepted in UTF-8. The names of classes were still spoilt, which was then mended. A second tester saw class names with bad bytes refused, and those in UTF-8 accepted.
