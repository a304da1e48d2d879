# TEST-21. A test of searches failed by chance

State: fixed.

**How it showed.** Repeated runs of the quick tests on three cores failed `TestSearchesOfTheArchiveWaitForAPermit` twice in about ten.

**Cause.** It searched once, as soon as a caller waited for a permit. Probably one of the node's own jobs then held one, and gave it back.

**Fix.** It goes on taking permits and searching until a search waits. That passed 150 runs.

**Test.** The same one.
