# LOG-2. After an override at a node that was fetching the archive, lost zones were never rebuilt

State: fixed.

**How it showed.** In an independent check of the ledger, the new nodes stayed learners, and every upload got `no_quorum`.

**Cause.** A gap in the archive holds up changes of members until every other member has given what it has. That included those which the override had written off, and they could not leave until the change was made.

**Fix.** The fetch leaves out members that are written off. Such a node discards its archive before it can return, so nothing more is given up.

**Test.** `TestAGapInTheArchiveWaitsForNoMemberThatAnOverrideHasWrittenOff`.
