# LEAD-18. New weights for another function in the same file make a stale model fresh

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** One file had an X-ray function and an ECG function. New ECG weights got the stale X-ray model a receipt.

**Cause.** The date went by the digest of every file that the source names.

**Fix.** A function is dated by what it predicts, as in [AGENT-1](AGENT-1-new-weights-not-noticed.md). A function that draws random numbers cannot be compared so closely, and is still new whenever its files are.

**Test.** `test_only_new_predictions_make_a_stale_function_fresh`.
