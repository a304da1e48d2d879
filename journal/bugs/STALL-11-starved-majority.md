# STALL-11. A majority with almost no processor time makes sites wait 3 to 8 s when one more thing fails

State: partly fixed.

**How it showed.** Torture holds such nodes to 0.15 or 0.3 cores. Seed 7400110 had gaps of 3.1 to 7.1 s in every run, and 550100018 of 4.2 to 7.6 s. Seed 550100003 had up to 6.9 s. The bug is older than 33f31e5.

**Cause.** Profiles of the starved nodes showed that little of their time went to uploads.

- The leader spent about a quarter on looking at uploads for warnings. That came in bursts, after which it was stopped for up to 0.8 s.
- Every node spent about a third on handshakes, most of them for readers. Reads piled up and each opened a connection, and each read that was answered elsewhere closed one.
- Scores ran ahead of the uploads, as in [STALL-10](STALL-10-narrow-link-that-receipts-need.md).

**Fix.** While a leader is short of processor time and receipts are slow, it looks at uploads seldom. A Go reader opens connections to a node the more slowly, the longer its handshakes take.
The Python reader needs no such rule, by reading: it has at most eight reads open, and lets one that has been overtaken finish, which keeps its connection. It has not been timed beside starved nodes.

At first the leader took one full round of looks every 10 s, but only while it was waiting for a processor. A trace of seed 6100170 showed that this ended as soon as it rested, so it took a round every 4 s, and each stopped its receipts for about 2 s.
Now a sign of starvation counts for 10 s. Meanwhile a round has a tenth of the budget, takes one look at a time, and is followed by a rest of ten times its length, from 1 to 10 s.
The table is from before that change, and [the last runs](../stall-runs.md) are from after it.

| seed | longest gaps in s, with the fixes |
| --- | --- |
| 7400110 | 1.7 to 2.6 in 16 runs, six at once on nine cores |
| 550100018 | 2.2 to 3.3 in 8 runs, five clusters at once; three were over the limit |
| 550100003 | 1.6 to 2.9 in 7 runs, likewise |

**What stays open.** A starved node runs once in 0.1 s, so each of the eight or so steps of a receipt can take that long, and a score and its upload take about 2 s in all. One more failure leaves little of the 3 s: 550100018 passed 14 of its last 16 runs, and had 3.3 and 3.6 s in the others.
On a busier machine it passed only [6 runs of 15](../stall-runs.md#the-later-runs), with up to 4.7 s, and trials had up to 5.6 s. The code from before did no better beside it.
Traces of those runs found no single wait to remove. Saving a batch took 0.1 to 0.8 s and committing it 0.4 to 1.5 s, in steps of 0.1 s, and a quarter of the nodes' time went to handshakes, with sites and with peers.
Leaving out the second barrier of a score made no difference that two runs could show, so it stays.
The node is also no better protected from readers that do not space their handshakes, since it cannot tell a reader from a site before one. Without the readers' part, 550100018 still had 4.4 to 5.5 s in three runs, and 550100003 had 3.5 and 3.6 s.

One run of 7400110 had its labels only after 20.7 s. Four traced runs did not repeat that, but showed a likely cause. The starved nodes took their own pauses for a narrow link,
and limited their reads to 180 to 1,300 kB/s, and once to 71. The later the receipts, the lower that limit fell. Such a node now assumes a link of 8 Mbit/s, of which reads get up to three quarters.

**Cost.** On such a leader, which may be one near its peak, a warning about a site can take over a minute in place of 10 s, or several minutes if it has a fraction of a core. A Go reader opens only two connections a second to a node whose handshake takes 0.1 s or more.

**Test.** `TestAStarvedLeaderInspectsSeldomButNeverStops`, `TestANodeRemembersThatItWasStarved`, `TestANodeThatMustSpareItsProcessorsTakesShortRoundsAndStillWarns`, `TestWorkGivesWayOnlyWhileAStarvedNodeHasReceiptsToGive` and `TestAReaderSparesASlowNodeAStormOfHandshakes`.
`TestOpenStallOfAWipeAmongStarvedNodes` plays 550100018, and is expected to fail at times. `TestOpenStallOfAPowerCutAmongStarvedNodes` has too little slack, and may fail too.
`TestAStarvedLeaderInspectsSeldomButNeverStops` changed with the rests: it now tells the leader how long each round took. It has its old limit of five or six rounds a minute for rounds of a second, and has a new case for rounds of 10 ms.

**Independent check.** It pointed out the cost to the warnings, which docs/guides/quality.md now states, and that the node itself is unchanged against readers.

**After the second fix of [STALL-9](STALL-9-two-faults-in-a-row.md),** which is aimed at the steps of 0.1 s. With three clusters on six cores, 550100018 had gaps of 2.3 and 2.9 s, and 7400110 of 2.3 and 2.0 s. That is too few runs, and too little slack, to close this.

**A further attempt** made handshakes cheaper, by leaving out the post-quantum half of the key exchange on both ports. In five runs of each build, side by side on five shared cores, which other tests also used, 550100018 had gaps of 2.7 to 4.0 s with that, and 2.8 to 4.8 s without.
It was better in every pair, but three runs still broke the limit, against four. That does not pay for weaker encryption, so it was left out. Five more runs of the unchanged build had 2.6 to 2.9 s, and once 4.4 s.

**Later,** a slower host made both bugs pass their ceilings. [Starved nodes](../starved-nodes.md) has the causes, the changes and the runs.
