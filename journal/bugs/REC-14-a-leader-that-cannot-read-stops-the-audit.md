# REC-14. One hung read on the leader's disk stopped the audit

State: fixed.

**How it showed.** In an independent check, a liar was neither muted nor named for 45 s. The lead now moves, and it is muted in 0.5 s.

**Cause and fix.** Those of [REC-9](REC-9-pulses-from-a-node-that-cannot-read.md).

**Test.** `TestAReadThatHangsOnOneFileIsTrouble`. What a slow node does has tests of its own; only the independent check ran the two together.
