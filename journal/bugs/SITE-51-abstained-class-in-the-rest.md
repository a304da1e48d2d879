# SITE-51. The other probabilities give away a class that is not to be uploaded

State: fixed.

**How it showed.** In attacking [SITE-40](SITE-40-abstained-class-is-uploaded.md), an independent check worked the withheld prediction out to within 0.02, from an upload of probabilities in a single-label exchange.

**Cause.** The column was blanked, but the others still lacked just its share of 1.

**Fix.** The others are scaled to sum to 1, as logits already were. The built-in learner's are not, since its share for such a class comes from the consensus, which every participant has.

**Cost.** A shard that is submitted again for the same model, after an update of the client, has other values, and gets `conflict`. Its first upload stands.

**Test.** `test_an_abstained_class_cannot_be_worked_out_from_the_other_probabilities`.

**Attack.** An independent check saw the test fail without the fix, and found that the sum of the others no longer gave the withheld class away, also with an unreadable row. It still did, to within 0.02, if the caller left that column out or wrote NaN in it without scaling the others.
The client then never sees the prediction, and cannot tell it from a model that is unsure. The guide says to scale them.
