# LEDGER-8. An override was allowed beside a serving node with a newer log

State: fixed.

**How it showed.** In a unit test, a node with 2 entries heard a serving leader with 1,000 but not the third node. It planned an override that did not mention that leader.

**Cause.** The plan compared logs only with nodes that were not serving.

**Fix.** It compares with every node that it hears.

**Test.** `TestAnOverrideIsRefusedBesideAServingNodeWithANewerLog`.

**Independent check.** It found that a left-behind node could be overridden beside a node without a vote that had the whole log of the later history. Any node whose log has reached that override now counts (`TestAnOverrideIsRefusedBesideANodeWithoutAVoteThatHasTheLogOfAnEarlierOverride`).
