# REC-12. The in-flight limit does not bound very small uploads

State: fixed.

**How it showed.** In an independent check on nodes of one core, 2,400 sites sent uploads of 50 values. A light site of another exchange waited up to 4.6 s.

**Cause.** By reading, the limit counts only content, so its least size admits 76,000 such uploads.

**Fix.** An upload takes at least 2 KiB of the limit. Larger ones count as before, so the controller's unit has not changed for the usual shapes. In the same storm the light site then waited 0.2 s as a rule and 0.9 s at most, and there was no election.

**Cost.** A node has at most 32,768 small uploads in flight, and starts from 2,048.

**Test.** `TestTheRoomCountsWhatASmallUploadCostsBesidesItsContent`.
