# LOAD-205 and LOAD-206. A node that lacked millions of payloads was killed

State: fixed.

**How it showed.** An independent check gave a node the guide's memory. With an empty disk it was killed at every start (LOAD-205). So was a healthy node to which its zone moved a dead neighbour's partitions (LOAD-206).

**Cause.** Each missing payload was in a map of gaps and in three lists of the repair, about 340 bytes in all. A move also kept a list of all that it had shifted until the last was counted.

**Fix.** A gap takes 17 bytes beside its row. A repair goes through the missing payloads in pages that fit an eighth of the memory that the node has left, in the same order as before. A move frees its list as it counts.
A payload that no peer gives holds up no later page, and the suspects for an inquiry are a fair sample of all pages.

A harder scene of the same kind showed three more causes. A node returned under load after all of ten million uploads had been replaced.

- It kept an entry for each old payload beside one for each new one. After a snapshot it now first forgets what it would have freed, had it applied the log.
- A sorted run counted its payloads' bytes and not their list, which is larger for tiny payloads. It now counts both.
- The collector allowed 8% of garbage however near the limit was. It now goes down to 3% there.

**Cost.** A peer with an unsorted disk is asked for its order a page at a time, so its reads are shorter runs. A page is about 330,000 payloads for each GB that is left, and 44,000 at least. That was not measured on a slow disk.

**Test.** `TestAMissingPayloadTakesLittleMoreMemoryThanOneThatIsHere` failed before. `TestPagesHaveEveryMissingPayloadOnceAndInOrder` and `TestAGapStaysWithItsPayloadWhileOthersComeAndGo` cover the new parts.
`TestANodeThatWasAwayForLongForgetsReplacedPayloadsBeforeItListsTheirSuccessors`, `TestARunOfTinyPayloadsListsNoMoreThanItsMemoryAllows` and `TestALargeHeapKeepsLessGarbageNearItsLimit` cover those three.
In the check's scenes the wiped node now peaks at 2,668 MB of 3,213, and the neighbour at 3,310 MB of 3,866.
