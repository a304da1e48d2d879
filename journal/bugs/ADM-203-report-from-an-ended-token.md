# ADM-203. A node with no majority took a report from an ended token

State: fixed.

**Found by** an independent check.

**How it showed.** The node had missed a rotation. It took the old token's report, which replaced the rightful agent's on all nodes once they met again.

**Cause.** The route only looked the token up in the node's own state.

**Fix.** The route passes a barrier. Of the other places that note something of a site, uploads need a node that is in touch, and the rest follow a barrier or a command. The exception was the note of an outdated client, which a node now makes only while it is in touch.

**Cost.** A report takes one barrier, and fails while there is no majority.

**Test.** `TestANodeWithNoMajorityTakesNoReportFromASite`.
