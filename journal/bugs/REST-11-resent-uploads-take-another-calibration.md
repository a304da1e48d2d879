# REST-11. Uploads that were sent again took another model's calibration

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** Six models had each been scored in a generation of their own. After the restore, three of their shards had a label of 0.915 in place of 0.294.

**Cause.** All had to be scored again in one generation, which allows three.

**Fix.** When the generation returns, each site gets back three scores for each generation that is skipped, for models from before the return.

**Cost and limits.** A site can use those for other predictions, so it can learn twice as much of the validation labels from the undone generations.

**Test.** `TestTheScoresOfUndoneGenerationsAreGivenBack`.
