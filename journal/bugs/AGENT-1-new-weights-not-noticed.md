# AGENT-1. New weights are not noticed, and the old model's predictions are uploaded as fresh

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A function loaded `model.pth.tar`. After that file was replaced, the agent sent the saved outputs of the old weights as a new revision.

**Cause.** A function was known by its source and by quoted names with one of eleven endings.

**Fix.** Each turn starts a new process, which predicts the same few reference items (`probe.py`). Saved outputs, the pass and the date belong to that answer. The items are tried again after each computed shard, in case the function reads its weights at every call. See [the options](../knowing-a-function.md).

**Cost.** A function is loaded once a turn, and predicts up to 24 more items for each turn and shard. Its saved outputs are computed again once after the update. A change to an unlisted file that moves none of those items by 1/16 of a logit is still missed.

**Test.** Those of `python/tests/test_agent_probe.py`.
What remains for weights that move none of the tried items is shown by `test_unnamed_weights_that_move_only_an_untried_item_are_noticed`, which is expected to fail.
