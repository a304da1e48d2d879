# AGENT-31. With jitter, a comment makes stale weights fresh

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A function's logits varied by 0.002. A comment in its source, or stale weights that were put back, got the present generation.

**Cause.** Only the comparison for unchanged files measured the function's noise. The others allowed 0.0001.

**Fix.** All of them measure it. They also allow for the differences that have been seen between processes.

**Cost.** A changed function predicts the trial's items up to 24 more times, once.

**Test.** `test_noise_gives_no_new_date_to_an_edited_function_or_to_weights_that_are_put_back`.
