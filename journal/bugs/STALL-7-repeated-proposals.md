# STALL-7. The ledger could collapse on the leader's narrow link

State: partly fixed.

**How it showed.** Once in 40 runs of torture seed 330108601, commits took 3 to 7 s after a power cut, followers restored one snapshot after another, and a site waited 11.9 s.

**Cause.** By reading: once commits took 1.5 s, every node proposed all of its open commands again, and the leader appended each copy, which made commits slower still.

**Fix.** A leader drops a proposal that already waits for its commit in its log.

**Test.** `TestAProposalThatWaitsForItsCommitIsNotAppendedAgain`. The collapse is too rare for a few runs of the seed to show that it is gone, and the seed failed 3 runs of 8 just before this fix (STALL-10). So `TestOpenStallOfAPowerCutBehindNarrowLinks` plays it, and may fail.
