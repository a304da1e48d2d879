# AGENT-204. The watch went on with settings that had been corrected

State: fixed.

**Found by** an independent check.

**How it showed.** After the order of `classes` was mended and accepted, its rows still had the two classes swapped.

**Cause.** It compared only the model's files with those of its start.

**Fix.** Before each patient it looks at the settings and at the agent's record, and loads the model again if the settings or a function's edition differ. Until that succeeds, the files wait.

**Test.** `test_a_watch_follows_its_settings`.

**Cost.** Two small files are read for each patient.
