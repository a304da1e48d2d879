# REC-32. A slow node never told a client to continue

State: fixed.

**Found by.** An independent check of clients' records.

**How it showed.** An upload with `Expect: 100-continue` waited 64 s, and got an empty answer.

**Cause.** A slow node sends its headers at once, for their advice. That takes the place of the 100.

**Fix.** It does not do so for such a request. The first answer has the advice.

**Test.** `TestASlowNodeTellsAClientThatAsksToContinue`.
