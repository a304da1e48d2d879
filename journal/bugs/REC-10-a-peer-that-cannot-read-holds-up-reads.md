# REC-10. One node whose reads hung made its peers' reads 100 times slower

State: fixed.

**How it showed.** In an independent check, 128 shards' labels took 9 to 15 s at a healthy node, which kept asking the other first. They now take 0.2 s or less.

**Cause and fix.** Those of [REC-9](REC-9-pulses-from-a-node-that-cannot-read.md).

**Test.** `TestAReadThatHangsOnOneFileIsTrouble`. What a slow node does has tests of its own; only the independent check ran the two together.
