# STALL-7. The ledger could collapse on the leader's narrow link

State: partly fixed.

**How it showed.** Once in 40 runs of torture seed 330108601, commits took 3 to 7 s after a power cut, followers restored one snapshot after another, and a site waited 11.9 s.

**Cause.** By reading: once commits took 1.5 s, every node proposed all of its open commands again, and the leader appended each copy, which made commits slower still.
With that mended, the seed still had gaps of 2.6 to 3.4 s in five runs, two of them over the limit. The record showed scores rising to about 370 a second while receipts fell to about 110.

**Fix.** A leader drops a proposal that already waits for its commit in its log. A site's scores no longer run ahead of its uploads ([STALL-10](STALL-10-narrow-link-that-receipts-need.md)).
The seed then passed 15 runs of 15, with gaps of 1.3 to 2.9 s. In the longest, a follower had fallen behind torture's log of 16 kB, and its snapshot took 1.6 s on the narrow link.

**Test.** `TestAProposalThatWaitsForItsCommitIsNotAppendedAgain` and `TestAScoreWaitsWhileEarlierUploadsHaveYetToBeSent`.
The collapse was too rare for 15 runs to show that it is gone, and they leave too little slack. So `TestOpenStallOfAPowerCutBehindNarrowLinks` still plays the seed, and may fail.
In [16 later runs](../stall-runs.md) it failed once, with 3.4 s, and four more had 2.9 s. That run had no collapse, only receipts that came in rounds of up to 0.9 s.

**A second cause.** Traces of later runs with 3.1 and 3.2 s showed sites waiting at one or two followers that had stopped applying entries, and needed a snapshot of 2 to 3 s.
A follower drops appends while its log is overfull, and that meant a long log and a machine that was even one entry behind. Under scores, torture's log is that long between any two checkpoints, so followers dropped appends many times a second. The leader soon trimmed what they lacked.

A log is now overfull only if the machine also has eight times the kept log still to apply. The leader holds proposals by the same test. `TestALogThatOnlyAwaitsItsCheckpointIsNotOverfull` fails without that.
The seed then passed [16 runs of 16](../stall-runs.md#the-later-runs), with at most 2.2 s. Just before, it had passed 14 of 16. The cost is that a log grows at full speed while it waits for a checkpoint.

A follower that does need a snapshot still keeps its requests for up to 3 s before it refuses them, and its sites lose a second by that. So the seed's test stays marked.

**Tried on the real system.** An independent tester ran the seed four times after the change to `overfull`, with everything on four cores, and once saw a gap of 3.01 s, which was not traced. With a state folder that hung or was full, no receipt was lost. It noted that `overfull` can now scan many entries on a node that is far behind.

**After the second fix of [STALL-3](STALL-3-reads-on-a-narrow-link.md).** With up to three runs on four cores, the seed had gaps of 2.8 and 2.7 s.

**After the fix of [STALL-32](STALL-32-log-sent-again-for-each-rejection.md).** With three clusters on six cores, two runs had gaps of 2.0 s. They were not traced.

**A further attempt** had a follower that is behind refuse after 1 s in place of 3 s, so that its sites would leave sooner. In five runs of each build, side by side on five shared cores, the gaps were 1.9 to 2.3 s with that, and 1.3 to 2.5 s without. That is no gain, so it was left out.

**In [virtual time](../virtual-time.md).** The seed is now played by `TestVirtualOpenStallOfAPowerCutBehindNarrowLinks`. Power cuts on links of 8 to 14 Mbit/s gave at most 2.3 s, so no scene is known that fails every time.
