# AGENT-23. A function with a random flip never finishes a pass

State: fixed.

**Found by** an independent check of the fixes to the agent.

**How it showed.** After the fix of AGENT-1, six of six turns over 100 shards failed.

**Cause.** Noise was measured afresh each time, from three repeats, which agreed by chance once in 16.

**Fix.** It is remembered, and measured from up to 24.

**Test.** `test_a_function_that_flips_its_batches_at_random_stays_one_model`.
