# STALL-3. On a link that stayed narrow, reads got too little and their limit swung

State: partly fixed.

**How it showed.** In seeds 220106007 and 6100170, only about a third of 400 shards' labels came in the 20 s that torture allows, although the links could carry them all.

**Cause.** The limit on reads fell to a quarter of the payloads at every late receipt. It then grew tenfold in a calm second, until the waiting reads flooded the link again.

**Fix.** While the probes still queue, the limit moves by 4 to 6% a round, by whether any receipt takes over 0.45 s. Payloads are not pushed to a node that says that it is out of sync,
and the Go client sends nothing new behind an overdue upload.

**Cost.** On such a link uploads lose about a third of their rate to the reads. The probes carry one more figure. Its slow fall was one cause of [STALL-10](STALL-10-narrow-link-that-receipts-need.md).

**Test.** `TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs`, which `make test` runs alone, and the two seeds.

**Where the seconds went.** That fix left little slack: 16.0 to 19.7 s in five runs. A trace showed why.
Each of the two sound nodes can send 2.4 MB/s, of which payloads and the log take about 0.9, repair 0.1, and reads 1.4. Six readers share those equally, so the 5.6 MB of labels need 12 s.
The challenge is a power cut of all nodes, which takes 1.3 s. The limit then began at 64 kB/s, and needed 3 s to find the link's width. Meanwhile the four paced readers fell behind, and so took their full turns to the end.

**A fixed share lost.** The commit "health: give reads a share of a congested link" has it, and a later one takes it out. The limit was twice what payloads move while the link is full, and fell with the fourth power of the receipts' time beyond 0.6 s.
Up to five runs shared eight cores of a busy machine. The gap is the longest wait for a receipt, which this test does not limit.

| design | labels, s | gap, s |
| --- | --- | --- |
| before | 16.0 to 19.7 | 2.0 to 2.5 |
| twice the payloads of the last 0.2 s, however late receipts are | 8.4 to 11.1 | 2.7 to 3.4 |
| the same, with a step down to a quarter at 0.45 s (it swings) | 14.2 to 16.7 | 2.1 to 2.5 |
| three times, with that step | 17.8 to 20.5 | 2.0 to 2.9 |
| twice, falling smoothly from 0.6 s | 9.0 to 13.8 | 2.2 to 3.2 |
| the same, with a mean over 0.6 s | 11.7 to 15.0 | 1.8 to 2.9 |
| as committed: the same, counting only while the link is full, and with the old floor | 14.5 to 15.1 | 2.1 to 3.1 |

Keeping the limit for a second after it went unused did not shorten the gap. With eight runs on eight cores the variants took 17 to 25 s, since payloads that wait for processors lower the limit too.
The links are full, so what reads gain, receipts lose. Seed 940041 (STALL-10) had gaps of 1.9 and 2.4 s before, and 2.6 to 3.6 s in six runs of the last two designs.

Giving each of the operator's reads a turn of its own took 7.3 and 7.5 s, with gaps of 1.9 and 2.4 s. But the challenge reads as the operator, so that only moves bytes to it from the other readers.

Two guesses at the rest were wrong. Beside 16.0 to 18.1 s in three runs, raising the limit at once to half of what payloads move gave 17.3 to 17.8, and cancelling overtaken reads gave 15.4 to 17.7.

**What crosses the links.** In one run a healthy node sent 2,240 kB/s: versions 1,290, payloads 490, repair 110, the log 60, probes 40, JSON and polls 40, and about 200 of handshakes and headers.

- Lossless coding gains little here. The test's predictions are random, so gzip saves 0 to 7% of an answer, and coding the two bytes of the labels apart no more. Lists are binary, mostly changes, and under a tenth of an answer. Real predictions were not tried.
- The Go client hedged every read that took a second, whatever its budget. About 1,100 tries lost in 16 s, and each closed its connection, so a node accepted 60 a second.
- The limit swung between 1.0 and 2.5 MB/s, and the link was idle in the troughs.

**Second fix.** A read stays at a node that answers the client's other reads, until it has taken four times as long as they do. The Python client's wait already grows with its answers'.
The limit moves in proportion to how far receipts are from 0.45 s. After a restart it doubles every 0.2 s, up to what payloads have gained since it began. All runs shared four cores of a busy machine.

| design | runs at once | labels, s | gap, s |
| --- | --- | --- | --- |
| before | 1 and 2 | 17.0, 15.6 | not noted, 3.3 |
| no hedges beyond the budget at a node that answers | 3 | 16.9, 18.0, 16.3 | 2.1, 2.1, 2.0 |
| the same, with a fast start up to the payloads' rate; also with smaller steps | 4 | 18.2; 16.2 | 3.5; 3.1 |
| those two, with no growth while an answer is being written | 4 | 19.2; **20.1** | 3.0; 1.9 |
| the final rule for hedges, with that fast start; also with smaller steps | 2 | 12.9; 11.7 | 2.7; 3.2 |
| as committed | 2 | 12.2, 12.8, 14.1, 15.5 | 1.8, 1.7, 2.0, 1.9 |

A fast start up to the payloads' whole rate lost: just after a link narrows, their mean is still that of the wide link, and reads flooded it. Four runs at once were short of processor time.

**What stays open.** Paced readers take 1.46 MB/s, and the challenge shares the rest with the auditor, so each 0.1 MB/s is worth over a second. The repairing node's polls for status still make 12 handshakes a second at each peer.
With three runs at once, seed 220106007 took 16.4 s, and **21.5 s** beside other tests. Its test stays marked.

**A third attempt, which gained nothing.** With two or three runs on six cores, the test's labels took 12.3 to 14.3 s in seven runs, and **19.7 s** in an eighth. Other work shared the disk, so we added 30 ms to every sync, which gave 16.6 and 18.1 s.
We guessed that the limit takes the disk's part of a late receipt for the link's, and took three writes' time off it. Four runs then had 16.3 to 20.6 s, so that change was dropped.
The trace of the limit shows two other losses. It stays under 500 kB/s for 4 s after the restart, while the leader sends two or three snapshots. And slower uploads lower its cap of twice the payloads' rate to about 1.3 MB/s.
So on a disk that slow, `TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs` can fail. `make test` therefore [gives it a quiet disk](TEST-40-narrow-links-beside-a-busy-disk.md).

**In [virtual time](../virtual-time.md).** The labels take 13 to 14 s at 20 Mbit/s, in `TestVirtualLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs`, which no longer needs a quiet disk.
At 14 Mbit/s they take about 27 s, so `TestVirtualStallOfLabelsWhileEveryLinkIsNarrower` fails in every run.

**With [a quicker recovery of the limit](../failover.md#reads-on-links-that-really-are-narrow).** At 14 Mbit/s the labels take 18.9 to 23.7 s, so that scene may pass: `TestVirtualOpenStallOfLabelsWhileEveryLinkIsNarrower`.
At 11 Mbit/s they take 29 to 31 s, and `TestVirtualStallOfLabelsWhileEveryLinkIsNarrowerStill` fails in every run.
