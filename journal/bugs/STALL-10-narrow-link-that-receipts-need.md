# STALL-10. A narrow link that every receipt needs can still make a site wait 4 to 6 s

State: partly fixed. It stays open where the node behind that link is also starved.

**How it showed.** After the fixes of STALL-1 to STALL-5 and STALL-8, seed 940041 failed 3 runs of 9 with up to 4.9 s, though it had passed 32 of 32 at 33f31e5. Seed 6100170 failed 1 of 8, with 5.2 s. No run lost a receipt or gave a wrong answer.

**Cause.** Traces of the nodes' health and of the waiting sites showed five. None showed the second sync of KNOWN-B6.

1. The limit on reads grew by up to a quarter in each round in which the probes were under 20 ms late. It reached 4 MB/s on a link of 2.4. Since STALL-3 it then fell by only 6% a round, so receipts nearly stopped for 1.5 s. This part was a step back.
2. The Go client had no window for scores. A site scored twenty models ahead of its uploads, and each score is 4 kB in the log.
3. The Go client filled a window that it had earned before the fault. A crowded node answers one upload of each site in a round of 0.3 s, so twelve that had to go again took over 3 s.
4. **Open.** While no receipt needs a slow node, its peers go on filling their connections to it. If another node then fails, every new payload queues behind that. In one run of 6100170 the node was both narrow and starved, it took in under 0.8 MB/s, and its peers' pushes were up to 8 s late.
5. If the starved node led, its looks at uploads stopped receipts for 2 s at a time. That was behind a later wait of 2.8 s in 6100170, and [STALL-11](STALL-11-starved-majority.md) has its fix.

**Fix.** The limit grows fast only while the probes show no queue at all, and halves in 0.2 s once a receipt has taken 0.75 s. On a link of unlimited speed, a score waits until the site's queue has been sent.
If its round trip is short too, a site has at most two more new uploads in flight than the node has answered in about the last half second.
The Python client needs neither change: one thread sends both its scores and its uploads, and after any trouble it begins again with one frame.
Causes 2 and 3 are mended in the client alone, so a node is no better protected from a client of another make that floods it with scores.

No fix for the fourth cause has been tried. A link would have to hold back the payloads that nobody waits for, which changes how every slow disk catches up.

| seed | before: longest gaps in s | after, six runs at once on nine cores |
| --- | --- | --- |
| 940041 | 1.4 to 2.6 in 10 runs | 1.4 to 2.1 in 16 runs |
| 6100170 | 1.5 to 1.7 in 5 runs | 1.5 to 2.5 in 14 runs, and 4.6 and 6.2 in two |
| 560100083, which once gave 3.08 | 1.6 to 2.5 in 5 runs | 1.8 to 2.8 in 6 runs |

The 6.2 s had the fourth cause. In the run with 4.6 s the process of the sites was itself held up for 1.3 s, while a score waited at a paused node.
Five runs before the fixes are too few to say whether this seed has become worse.
With the fifth cause mended too, 940041 and 6100170 each passed [16 runs of 16](../stall-runs.md), with up to 2.7 and 2.4 s. The fourth did not show in them.

**Cost.** A burst of uploads from an idle Go site takes a few more round trips, as do its new uploads after a failover. Reads regain a healed link a little later.

**Test.** `TestTheLimitOnReadsGrowsFastOnlyOnALinkWithNoQueue`, `TestTheLimitOnReadsFallsFastWhenReceiptsAreFarTooLate`, `TestAScoreWaitsWhileEarlierUploadsHaveYetToBeSent` and `TestNoMoreIsSentThanANodeHasLatelyAnswered`.
`TestOpenStallOfANarrowLinkBesideAStarvedNode` plays 6100170, and is expected to fail at times. `TestOpenStallOfANarrowLinkThatEveryReceiptNeeds` plays 940041, and may fail too:
that seed also passed its ten runs before the fixes, and had 3.5 s once before the third cause was mended, so 16 passes do not show that it is safe.
`TestAFailoverKeepsTheWindow` now puts its ten uploads in flight directly. It holds only those that go again to its rule, since new ones now wait for the first answers on purpose.

**Independent check.** It found no fault in these fixes, and asked that the changed test and the client's part be stated as above.

**After the second fix of [STALL-3](STALL-3-reads-on-a-narrow-link.md).** With up to three runs on four cores, 940041 had gaps of 1.4, 1.5 and 2.1 s, and **3.2 s** beside other tests. 6100170 had 1.6 and 1.7 s.

**After the fixes of [STALL-9](STALL-9-two-faults-in-a-row.md) and [STALL-32](STALL-32-log-sent-again-for-each-rejection.md).** With three clusters on six cores, 940041 had gaps of 2.7 and 1.7 s, and 6100170 of 1.9 and 1.7 s. The fourth cause did not show, and still has no attempt.

**An attempt at the fourth cause.** While a peer's pushes were over 0.3 s late, its link dropped the payloads that no receipt waited for, and left them to its repair. In five runs of each build, side by side on five shared cores, 6100170 had gaps of 1.6 to 1.9 s with that, and 1.7 to 2.4 s without.
No run of either build showed the long wait, so they cannot show that it has gone. The change was left out, since it would also make every slow disk fetch its copies later, which was not measured.

**In [virtual time](../virtual-time.md).** A long wait needs no starved node. With one node on 8 Mbit/s, which is less than the load, the death of another makes a site wait 4 to 5.4 s in every run: `TestVirtualStallBehindPayloadsThatWereQueuedForANarrowLink`.
That fits the fourth cause, but was not traced. Seed 940041 is now played by `TestVirtualOpenStallOfANarrowLinkThatEveryReceiptNeeds`.

**The fourth cause, traced.** After the kill, the first saves of the surviving node took 4.0 s, behind pushes that no receipt had needed. A link that holds those back once it is outpaced (e70a4001) cut that to between 0.8 and 1.7 s.
The gap only fell from 5.3 s to between 3.7 and 4.9 s, because a second cause lies behind it. The link then carries about 100 uploads a second of the 620 that are offered, so a site gets two receipts a second.
Sites that had moved to the narrow node are advised to leave it, and send five uploads or more again at that rate. Ending the verdict of slowness at once did not stop the moves.
The change added a mechanism and passed no test, so a484a21f removed it. It is the first half of any fix.

**The fourth cause is mended while all other nodes are well.** A narrow link then gets only the pushes that it can carry: see [the journal](../sending-again.md#narrow-links). The gap in that scene is 2.3 to 3.8 s, because the link is full.
Its test may therefore pass, and is now `TestVirtualOpenStallOfAKillBesideANarrowLink`. `TestVirtualOpenStallOfALongKillBesideANarrowLink` fails without the fix.
