# AGENT-201. A new backbone learnt from the last one's features

State: fixed.

**Found by** an independent check.

**How it showed.** After a backbone was replaced in the middle of a turn, the model missed every nodule, at a stated sensitivity of 90%.

**Cause.** The published features were matched to the backbone only at the start of the turn.

**Fix.** The offer remembers the backbone that it was matched to. Every use of its features compares that with the present one, and starts the turn again if they differ.

**Test.** `test_a_backbone_that_comes_during_a_turn_learns_from_its_own_features`, and the seeded test in `test_agent_path.py`.

**Cost.** None.
