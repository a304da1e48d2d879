# L-29. The agent's holds do not end once the cluster has gone back to release 0.1

State: closed.

**Found by** a reading of the known issues.

**How it showed.** A class stayed held after its hospitals had returned, until the exported file was deleted.

**Cause.** A hold ended when the counts showed about as many teachers as before, and release 0.1 gives no counts. To take any labels with no counts would let weaker ones replace what hospitals taught.

**Fix.** On such a cluster the agent takes labels that are nearly the same as the kept ones, or agree with them and are sharper. It takes any others after a week.

**Cost.** Overconfident weak labels can pass there, and `status` says that there is no guard.

**Test.** `test_a_hold_can_end_after_the_cluster_has_gone_back_to_release_0_1`, which stands in for that release by refusing the request for counts, and `test_with_no_counts_other_labels_are_held_back_for_a_week`.

**What stays open.** `test_overconfident_weak_labels_end_no_hold_on_release_0_1` is expected to fail: the model loses 0.03 of AUROC. To hold those labels too is the rule that caused this bug.

Two stricter rules were tried on 100 simulated sets of 2,000 labels. A cell counts the holds that end.

| the new labels | **agree and are sharper** | also have about the same mean | are nearly the same |
| --- | --- | --- | --- |
| are from better hospitals | 100 | 100 | 4 |
| are weak, overconfident and shifted, as in that test | 100 | 0 | 0 |
| are weak and overconfident | 100 | 100 | 0 |

The first would pass the test and leave the bug. The second holds better labels back for a week. Weak labels that are made steeper look like better ones, and release 0.1 says nothing else of them.

## In release 0.4

A cluster of release 0.1 is no longer served, so this code and its tests are gone.
