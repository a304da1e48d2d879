# L-30. Twice a paused node's process ended with no word in its log

State: probably fixed, with [OUT-12](OUT-12-hang-up-ends-a-node-with-no-word.md).

**Found by** independent checks whose scripts pause nodes. They kept no exit status, so the cause of those two ends cannot be shown.

**The attempt to reproduce it.** A shell started three nodes in its process group, paused one, and exited. In five runs of five the paused node alone ended, as in the two cases, and its log now says `stopped`, with the reason `hangup signal received`.
Under `nohup` it was woken and went on. Under `logitx dev` it stayed paused. No run ended a node with no word.

**Test.** `TestAHangUpStopsANodeCleanlyAndItSaysWhy`. None is expected to fail, since no failing case is known.
