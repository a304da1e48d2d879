# LIAR-3. A faulty site is not named if the other hospitals have inherited their scores

State: open.

**How it showed.** On three nodes, two swapped classes had no warning in 70 s. Nor had a hospital that knew the reference labels, and took the AUROC from 0.738 to 0.619.

**Cause.** That of RULE-2.

**Test.** `test_a_fault_is_named_beside_hospitals_that_inherit_their_scores`.
