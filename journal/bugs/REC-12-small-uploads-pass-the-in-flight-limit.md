# REC-12. The in-flight limit does not bound very small uploads

State: open.

**How it showed.** In an independent check on nodes of one core, 2,400 sites sent uploads of 50 values. A light site of another exchange waited up to 4.6 s.

**Cause.** By reading, the limit counts only content, so its least size admits 76,000 such uploads.

**Why it is open.** Counting each record too changes the unit of the controller that all timed tests rest on. That was not tried, since it needs measuring on quiet cores.

**Test.** `TestTheRoomCountsWhatASmallUploadCostsBesidesItsContent` is expected to fail.
