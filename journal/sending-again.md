# What a site has to send again

[One controller](one-controller.md) made several waits longer than at 92dcf004, and CI failed on one of them. This entry has their traces and the changes that followed.

## The problem

The wait of an upload that goes again counts from its first sending. It is therefore about

    its age at the failure + the failover + (uploads ahead of it at its site) / (the site's share afterwards)

The traces showed that the last term was the long one. In seed 220106007 a site sent over 30 uploads at once to a node that had just started, and lost its link. Its share was then five a second, and its link failed twice more.
Ten seconds later it was still sending them again. With syncs of 150 ms, a site had 30 to send again through a share of 11 for each receipt time of 1.5 s.

The window of 32 that a quiet cluster gave to every site was the cause. A site with 20 uploads a second uses two of it, until a fault holds up the answers. It then fills all of it.

## What each change gained

These are longest gaps in seconds, in virtual time, from `test/lab/torture`. Each row adds to the one before, and the last two also have other work of the same hours.

| change | seed 220106007 | syncs of 150 ms | syncs of 250 ms | a kill under overload | seed 940041 |
| --- | --- | --- | --- | --- | --- |
| 1a5faed8 | 0.8 to 2.2 in 11 runs | 6.2; 6.5 | | 2.2; 2.4 | 2.7; 3.2 |
| A quiet window is half a second of the site's uploads, from 4 to 32. | 0.9 to 1.3 in 4 | 4.4 to 6.6 in 4 | | | 1.8 to 4.8 in 4 |
| Uploads that go again get four shares. | | 2.9 to 4.7 in 8 | | 2.0 to 3.0 in 12 | 2.2 to 4.3 in 3 |
| The first of them does not, and a window falls with the limit. | | | | 1.8 to 3.1 in 12 | |
| A repeat costs a quarter of a turn. | | | 4.9 to 9.1 in 12 | 1.5 to 2.2 in 8 | |
| The generator sends all that goes again at once, as the Python client does. | | 3.1 | 5.2 to 6.5 in 9 | 1.5 | 2.2 |
| Debts are limited, and narrow links hold back pushes. | | 2.6 to 4.5 in 17 | 4.5 to 8.8 in 13 | 1.5 to 2.4 in 64 | 1.9 to 2.5 in 5 |

On real processes, with a busy loop on each of their four cores, seed 220106007 then had gaps of 0.77, 0.89 and 0.76 s. CI had seen 3.79 s.

On a quiet machine of 32 cores we ran 3255a9bb in turn with the same commit plus these changes to admission and the clients. Each run lasted 16 s, and the two workloads ran side by side on 16 cores each.

| workload | before | after |
| --- | --- | --- |
| `small.toml`: counted a second | 16,095; 18,375; 19,941 | 19,085; 21,334; 20,908 |
| `small-failover.toml` at three times the load, with the leader dead from 6 to 11 s: counted a second | 11,587; 15,388; 16,992 | 16,399; 18,022; 17,676 |
| the same: longest gap, s | 2.74; 2.50; 2.79 | 1.57; 1.75; 1.86 |
| the same: reads' p99, s | 0.50; 0.69; 0.61 | 0.76; 0.49; 0.75 |
| the same: the p99 of sites with three uploads a second, s | 1.9; 5.8; 5.6 | 6.7; 3.0; 5.0 |

The machine's speed drifted, so only the gap is a clear gain. **Light sites miss the goal of 1 s through that kill.**
We did not trace their 3 to 7 s. A later build, in one run on twelve shared cores, counted 20,242 a second with a gap of 1.66 s, and its light sites had a p99 of 1.2 to 1.4 s.

With an eighth of its broadband backlog, `storm.toml` drained its satellite clinics in 1.14 times their link's time, in one run.

## Options for uploads that go again

| option | why not, or why |
| --- | --- |
| Put them at the head of the line | A site that lied could stop every other busy site. A budget for each site would need more state and a timer. |
| Lend them the site's later share | The site would then hear nothing for as long as it took to repay, which is 12 s for 30 uploads at 2.5 a second. |
| Favour the first uploads of every request | It needs no header, but a thousand returning sites would get the same favour. |
| **Four shares, on the site's word** | A liar gains a factor of four and no more, and the node keeps nothing beyond the request. |

Our first version made the kill under overload worse. A site that comes to a node goes to the head of the line in any case, and the discount let it go first three times.
The long gaps that remained there were not those of sites that had moved. A site's repeat of a counted upload had taken its whole turn of 0.9 s.

The smaller window costs an idle site with a sudden backlog up to three round trips, while it doubles from 4 to 32.

## A debt that starved a site

`tight-disk.toml` had gaps of 21 to 30 s with no refusal. The record showed one site that got nothing for 21 s from a node that was answering all the others.
A site is charged in the fair line for all that it takes in its turn. That can be megabytes while the limit is high, and the charge stayed while nobody waited.
Once the brake had cut the limit, the site waited until every other had used as much. A unit test shows 59 s.

A debt is now at most one even share or the last upload, whichever is more. With twice that, the workload's gap fell from 21.5 to 4.2 s, which was five turns. With the kept bound it was 1.7 s. These are single runs of 40, 30 and 22 s on real processes, and the brake begins after about 9 s.

## A snapshot that never arrived

Seed 11000000001 once left 483 uploads unanswered on a busy host. Under the race detector it passed on four shared cores, and failed on two. There, two nodes did not catch up for 45 s, while each was sent snapshot after snapshot.
The sender gives a snapshot's last bytes only once it has checked its whole state, and the receiver gave up after 4 s of silence. So wherever the check took 4 s longer than the transfer, every try failed in the same way.

| option | why not, or why |
| --- | --- |
| A longer wait at the receiver | A sender that freezes would block the receiver's ledger for as long. |
| A pulse from the sender | Release 0.3 takes an empty frame for the end. It would need a second protocol. |
| **Hold back 600 bytes, and send one a second** | Every release understands it, and a frozen sender is still noticed in 4 s. |

We have no record of the run on the busy host, so we cannot show that this was its cause. With the change no snapshot timed out, but the test still fails on two cores: a snapshot then takes 6 to 16 s, and the seed keeps 16 kB of log.
`make test` now gives it twenty cores, where it had ten.

## Narrow links

The connections to a narrow link held seconds of payloads that no receipt had needed ([STALL-10](bugs/STALL-10-narrow-link-that-receipts-need.md)). With a node dead for 9 s, a survivor gave no receipts for all of that time.
We built a fix (545dcc90), removed it (ed4064bd), and brought it back in a narrower form (92b849e2). A link to a peer that said that it was slow, and blamed neither its disk nor its processor, got only what it had carried in the last 0.45 s.

| build | gap with a node dead for 5 s | for 9 s |
| --- | --- | --- |
| without the change | 5.2 to 5.4 | 9.1 |
| the design of e70a4001, which judges every link by its oldest push | 3.1 to 3.9 | |
| 545dcc90 | 3.0 to 4.0 | 3.0 to 3.8 |

The two designs gain the same. But `TestOpenStallOfANarrowLinkBesideAStarvedNode` then failed once on crowded cores, for a reason other than its gap, and we did not keep that reason.
So we ran its seed in pairs on four cores. The cluster has 20 s to give all labels after a wipe.

| | with 545dcc90, s | without, s |
| --- | --- | --- |
| real processes | 13.5; 12.9; 11.4; 10.4 | 11.7; 11.0; 7.8; 7.3 |
| virtual time | 6.0; 6.2 | 5.9; 6.1 |

Two unpaired runs with it took 5.9 and 15.6 s. Our guess is that the narrow node has more to fetch just when labels need it.

But with no fix at all, the scene with a node dead for 5 s had gaps of 5.3 to 7.3 s in eight runs, and its ceiling is 7 s. So pushes are now held back only while every other owner answers and is in sync.
In seed 6100170 another node is paused as the link narrows. Its labels then took 6.8 and 8.0 s on real processes. The gaps are 2.3 to 3.8 s in four runs with a node dead for 5 s, and 2.3 to 5.7 s in sixteen with 9 s. We did not trace the 5.7 s.

## What is left

- **That link is full,** even without needless pushes. It takes 1 MB/s, of which repeats sent to the narrow node use a third. The cluster counts about 40 uploads a second, so a site with ten in flight needs over 3 s.
- **Slow syncs.** A receipt takes about nine syncs' time, and an upload that goes again needs up to two receipts and an election. With syncs of 150 ms that is 3 s by itself.
- **The limit on reads swings** behind one narrow link, with a period of about 3 s, and receipts stop for up to 1 s at each top. It counts payloads in both directions, and reads compete only with those that go out. We tried no change.
- **A flood's first second.** Every site is new then, so light sites wait in order of arrival. Their p99 in `TestVirtualOverloadHoldsUpNoLightSite` was 0.50 to 0.92 s in 32 runs, and 0.63 to 0.86 s in four runs before these changes.
