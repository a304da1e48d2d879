# AGENT-325. A running watch of 0.4 lost its flags when the agent was upgraded

State: fixed.

**Found by** an independent check.

**How it showed.** After the new agent's first turn, the watch said that the model had not been scored.

**Cause.** The thresholds file had gained a key, and 0.4 takes an unknown key for damage.

**Fix.** The response has a file of its own. It is named by the thresholds' checksum and written first, so no kill pairs it with other thresholds.

**Test.** `test_the_thresholds_file_keeps_the_form_that_a_running_watch_reads`.

**Cost.** One more small file for each model. If it is lost, the thresholds count as those of 0.4 until the next turn.
