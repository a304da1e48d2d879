# A failover, a return, and late probes

Three problems were known from measurements. An election after a kill took 0.2 to 0.66 s. A node's return made three quarters of the uploads late at 15,000 a second.
And on virtual machines with busy neighbours, 1,800 answers at one node waited in `GiveWay` beside idle cores.

Unless a line says otherwise, real processes ran on eleven cores of a machine that others were using, so their figures show causes and not gains.

## The election

**Where the time went.** In two runs of a shortened `small-failover.toml`, the killed leader took 0.23 and 0.26 s to end. Linux frees a process's memory before it closes its sockets, so the others hear nothing until then.
The election itself took 136 ms before the changes below and 104 ms after them, one run each. Two round trips are 80 ms of that.

| change | what it removes |
| --- | --- |
| The first voter in turn stands at once. | A wait of 0 to 100 ms for the next ticks. |
| Of three voters, one that must refuse a candidate for its shorter log stands at once. | The second candidate's wait of 0.2 to 0.3 s for its turn. |
| A pre-vote that comes before the voter has heard of the kill is kept, and answered then. | The same wait. Raft ignores such a pre-vote, which fits the one slow election that was seen with only the second change. |
| A new leader keeps the reads that come before its first commit. | A wait of 0.5 s for a read that no later read rescued. |

The simulation measured them together, as the time until all survivors answer again. These are the medians and the longest of its default seeds, in ms.

| fault | round trip | before | after |
| --- | --- | --- | --- |
| kill, three nodes | 1 ms | 120, 170 | 40, 40 |
| kill, five nodes | 1 ms | 190, 220 | 40, 40 |
| kill, three nodes | 100 ms | 630, 680 | 580, 580 |
| power cut, three nodes | 1 ms | 840, 870 | 710, 720 |
| power cut, three nodes | 100 ms | 1,330, 1,460 | 1,250, 1,260 |

**What needed no change.** Proposals that were on their way to the dead leader already go again as soon as the new one is known.
Sending them with the vote would gain nothing, since Raft sends a follower no further entries until it has answered the first append, and they arrive with that answer.

**What we did not build.** A shorter silence would notice the dying process sooner, but a leader must outlast pauses of 0.3 s.

## A node's return

A trace by the second at 13,200 uploads a second showed that the log is not the cause. The node applied 14 s of it in 1.6 s, and receipts were then only about 70 ms later.
It then counted as healthy with 184,000 payloads missing, and fetched them for 20 s. Meanwhile the three nodes used 4.9 cores, where the two had used 2.9.
Receipts went from 0.22 s to between 0.3 and 0.55 s. Reads at the returned node had a p99 of 1 to 1.7 s, since it had others blend for it or fetched what it lacked.
With [resident payloads](store-larger-than-memory.md) and the new uploader, at 15,000 a second, receipts stayed at 0.23 to 0.43 s and those reads' p99 at about 0.55 s.

The repair gave way only while receipts took over 0.3 s. That was wrong in both directions:

- With 100 ms between the nodes, an idle cluster's receipts take longer than that.
- [Admission](one-controller.md) keeps receipts at its aim by holding uploads back. So a repair could take the uploads' place and never make a receipt late.

Now lateness leaves out four round trips, its bound is one and a half times admission's aim, and a node also reports whether its admission holds uploads back. Background work gives way for either.
We first let that crowding count towards a link's congestion too. It gained nothing on narrow links, and one run of the labels took 21 s, so it went again.

## Late probes

The lab's new fault `steal` stops a node for a share of every 20 to 80 ms. With 60% stolen from all three nodes, and no limit on any link, the slowest hundredth of the reads took 2.5 s in virtual time. It now takes 0.19 s.

There were three mistakes, which were mended together:

1. Only this node's wait for a processor in the same round was taken off a probe's delay. Now four times the mean wait of each end is, and the mean includes the queue of ready goroutines, which a timer skips.
2. Once a limit had begun, late pushes alone kept it, and they are late on busy processors too. Now it needs a queue in the probes.
3. The rule that a link which carries 32 MB/s is not congested held for admission, and not for reads.

Two rules that softened false limits beside a starved node went with them: the estimate of an idle link's width, and the exception for a repair beside a starved peer.
Seven real schedules of starved nodes and narrow links then stayed within their ceilings, one run each: 1.1, 1.8, 2.0, 2.3, 2.9, 4.1 and 4.2 s.

**The cost.** Beside a node that waits 50 ms for a processor, a link's queue shows only beyond 0.2 s.

**The kernel's round trips** would not depend on the process at all. But they do depend on a virtual machine's pauses, and the lab's narrow links are made outside the kernel, so no test would have covered them.

## Reads on links that really are narrow

With the new admission, the labels of [STALL-3](bugs/STALL-3-reads-on-a-narrow-link.md) came near their limit of 20 s. A trace showed a sawtooth: one late receipt cut the limit to a quarter of the payloads, and it needed 4 s to grow back.

| design, at 20 Mbit/s in virtual time | labels, s | longest gap, s |
| --- | --- | --- |
| the new admission alone | 14.8, 16.8, 18.2 | 2.3 to 2.8 |
| with the changes above | 16.6, 17.5, 18.3 | 2.6 to 2.9 |
| reads may have four times the payloads, not twice (15.6 without, on that build) | 16.4 | 2.8 |
| as committed: the limit doubles in 0.2 s while it is below the payloads and receipts are in time | 14.4, 14.9, 15.7 | 2.7 to 3.0 |

## Saturated disks

`TestVirtualStallOfAnElectionOnSaturatedDisks` has a ceiling of 8 s, and with the new admission gave 3.8 to 9.0 s. Its records showed two ways in which lateness made more work.

| design | runs | longest gap, s |
| --- | --- | --- |
| the new admission, and the changes above | 43 | 3.8 to 9.0, five of them over 8 |
| nobody refuses between an election and its first commit, up to 2.5 s | 12 | 4.0 to 6.0, and once **11.7** |
| each node's floor is a third of eight syncs' worth of the disk | 15 | 4.6 to 7.7 |
| both | 12 | 5.2 to 6.6 |
| both, as committed, after further changes of the store | 15 | 4.7 to 7.1 |

The test that is now `TestVirtualOpenStallOfOverloadAndAKill` gave 1.7 to 2.8 s in eleven runs with the smaller floor. Without it, eight runs gave 1.9 to 2.4 s, and one was **over 3 s**.
With it, one of 48 later runs was over 3 s too, so [KNOWN-A10](bugs/KNOWN-A10-failure-under-overload.md) stays open.

## All of it together

One whole run of `small-failover.toml` at 15,000 uploads a second also had the new admission, uploader, rows and resident payloads.
It counted every upload, with a p99 of 0.88 s and no violation. The longest gap was **1.43 s**, against a goal of 1.2 s.
The new leader was elected 0.39 s after the signal. We did not trace the rest of that site's wait. After the return, receipts took 0.20 to 0.27 s, where they had taken 0.20 s.

Three later runs with new seeds **did not sustain that rate**. The machine then had a load average of 43 to 60 on 32 cores. None missed an upload or had a violation.

| seed | counted a second | p99, s | longest gap, s |
| --- | --- | --- | --- |
| 7701 | 14,535 | 2.2 | 1.5 |
| 7702 | 12,655 | 12.2 | 1.9 |
| 7702 | 13,365 | 9.9 | 1.6 |

The last was traced. It was already behind in its first ten seconds, with no fault. It fell behind again from about the node's return to the end, so a return can still cost uploads when processors are short.
Three runs on a quiet machine are still owed.

## What is left

- **The gap after a kill** is over its goal. The dying process takes about 0.25 s of it.
- **The limit on reads is still a second controller.** It steers receipts' queueing to 0.45 s on a full link, where admission aims at 0.2 s. It no longer acts anywhere else.
- **A stuck disk still has four times.** They start four different things: another read at 0.5 s, a plan without the disk at 1 s, a warning at 2 s, and `status` counting the node out at 5 s. We found no pair that could be one without a change in what users see.
- **STALL-7, STALL-9, STALL-11, OUT-4 and OUT-5** have traced causes, and still no scene that fails every time.
