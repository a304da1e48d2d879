# AGENT-78. A command's softmax was held for a class that its model lacks

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** The only teacher of that class left. The command went on getting an inverted round, whose labels correlated -0.94 with the hospitals' mended ones.

**Cause.** The fix of AGENT-67 held the whole round for any class.

**Fix.** Only the model's own classes begin such a hold.

**Test.** `test_a_command_is_given_a_held_softmax_whole`.
