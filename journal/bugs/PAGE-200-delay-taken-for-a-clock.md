# PAGE-200. The charts took a delay for a clock's offset, and counted retries

State: fixed.

**Found by** CI, in `test_charts_keep_their_past_when_a_node_dies`. An independent check named the likely cause. We did not reproduce that test's failure.

**Cause.** A node compared another's clock with its own only after all peers had answered. Over two seconds of waiting passed for an offset, which shifted that node's past, for good if it had died. A retry's receipt also counted as a new one.

**Fix.** An answer was made between the question and its arrival, so a clock is corrected only if it lies outside that stretch. The charts count only receipts that the rules have just issued.

**Test.** `TestASlowAnswerDoesNotShiftANodesShare`.
