# LIAR-3. A faulty site is not named if the other hospitals have inherited their scores

State: fixed.

**How it showed.** On three nodes, two swapped classes had no warning in 70 s. Nor had a hospital that knew the reference labels, and took the AUROC from 0.738 to 0.619.

**Cause.** That of [RULE-2](RULE-2-fault-beside-inherited-scores.md).

**Fix.** That of RULE-2. Both hospitals are now named. What is left, which concerns a clinic that is alone on its shards, is described there.

**Test.** `test_a_fault_is_named_beside_hospitals_that_inherit_their_scores`.

**An independent check** tried rotated classes, a mirrored class and planted findings, beside two and five hospitals that had shifted, improved and inherited. The site was named each time.
