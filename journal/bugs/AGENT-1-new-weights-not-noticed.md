# AGENT-1. New weights are not noticed, and the old model's predictions are uploaded as fresh

State: fixed, within a limit.

**Found by** an independent check of the site agent.

**How it showed.** A function loaded `model.pth.tar`. After that file was replaced, the agent sent the saved outputs of the old weights as a new revision.

**Cause.** A function was known by its source and by quoted names with one of eleven endings.

**Fix.** Each turn starts a new process, which predicts the same few reference items (`probe.py`). Saved outputs, the pass and the date belong to that answer. The items are tried again after each computed shard, in case the function reads its weights at every call. See [the options](../knowing-a-function.md).

That missed weights which moved none of those items. So each turn also predicts saved batches again, in a random order, for up to five seconds (`recheck.py`). A gap that 24 repeats confirm discards all saved outputs, and starts a new revision.
It gives no new date, since a function that depends on its batch could cause it too. A slow function with many items may need many turns to meet the one item that has moved.

**Cost.** Those five seconds. A function is loaded once a turn, and predicts up to 24 more items for each turn and shard. Its saved outputs are computed again once after the update.

**Test.** Those of `python/tests/test_agent_probe.py`.

**What stays open.** `test_such_weights_are_noticed_at_once_however_slow_the_function` is expected to fail. Only predicting every item in every turn would end that delay.

## Since release 0.3

To refuse a function that lists no weights would stop the guide's own smallest example. `test_a_slow_functions_new_weights_are_noticed_at_once` asserts the limit, and that `files` ends it.
