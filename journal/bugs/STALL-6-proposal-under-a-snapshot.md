# STALL-6. A proposal that a snapshot covered waited up to 1.5 s for its answer

State: fixed.

**How it showed.** In torture seed 330109104 a site waited about 3 s at a follower that had fallen behind the kept log.

**Cause.** Such a follower never sees its own entries applied, and proposed them again only after its usual timeout.

**Fix.** It proposes them again as soon as it adopts the snapshot.

**Test.** `TestAProposalThatASnapshotCoversIsAnsweredAtOnce`.

**Independent check.** It found nothing, and saw the test fail with the fix taken out.
