# FILE-111. A Latin-1 locale stopped the agent

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** `check` crashed, and a sound archive was called damaged.

**Cause.** Printing and paths went by the locale.

**Fix.** Names from a manifest, a table or the settings are UTF-8 on disk, unless only the locale's spelling is there. What cannot be printed is escaped. To restart in Python's UTF-8 mode would be shorter, but would lose the files that a site has named in its own encoding.

**Test.** `test_names_may_have_letters_that_the_locale_lacks`.
