# AGENT-54. The kept copy takes the training's room

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** With a model of 200 MB on a volume of 560 MB, every training after the first failed.

**Cause.** The fix of L-16 left only 100 MB, and never dropped the copy of the present model.

**Fix.** No copy is made or kept unless three times the model stays free.

**Test.** `test_copies_leave_room_for_the_training`.
