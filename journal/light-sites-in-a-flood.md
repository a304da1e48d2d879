# Light sites in a flood

## The problem

At three times the peak, a hospital that sent ten uploads a second waited 2.8 s until they could be read, although [the scheduler](scheduler.md) gave reads their share.

Unless a row says otherwise, three nodes had one core each with `GOMAXPROCS=2` and their data in memory, and the workload was `overload-reads.toml`, cut to 10 s, with 54,000 uploads a second.
That cluster sustained 15,200 a second and not 19,200. The machine was shared, and the same work took up to 30% more processor time in one run than in the next. No run had a violation.

## Wrong guesses

- **The reads' share is too small.** Traces showed them using 25% of the 35%, with no queue. A share of 55% gave 1.8 s, within the noise.
- **The limit of 0.4 s is too long everywhere.** On disks of 60 MB/s, 0.28 s gave 0.78 s against 0.88, and counted 3% less. Nodes that are far apart need more, not less.

## The causes

1. **A false verdict of congestion.** Busy processors delay probes, and a long write shows in a peer's pushes a round after it has ended. Either passed for a narrow link, and cut a node's limit from 32 MB to 2.
   A link that carries 32 MiB/s is now never congested, and a node remembers a long write for a few rounds. Excusing the probes by the waits for timers still left false verdicts.
2. **Light sites stood in the line.** Room is freed once in a commit, so a fifth to a third of their uploads waited, for up to 0.46 s. A site under half of an even share now never waits: none of 1,650 uploads did.
3. **The reader ran out of connections.** Each lost hedge closed one, ten times a second, and it opened two in that time. An overtaken read now ends by itself, as in the Python client, and answered reads earn dials.
4. **A queue for a processor is paid at every step.** Probes took 20 to 60 ms, and a commit or a barrier has about eight such steps. The limit now holds up to half as much while probes take over 10 ms.
5. **The first site to run took all that a commit had freed.** Flooding sites' rates at one node differed fivefold. Those that are called together now divide it, and their rates differ about twofold.

Each row adds to the one before. The first two changes raised the rate and cured the receipts, which only loaded the reader more.

| build | counted a second | hospitals' p99 until readable, s |
| --- | --- | --- |
| 9666c9b1 (the first run with 30,000 offered) | 17,300; 22,500 | 2.84; 1.12 |
| with the first two changes | 20,300; 19,300; 19,100 | 3.45; 3.56; 2.43 |
| overtaken reads keep their connections | 18,800; 18,400; 18,700; 21,100; 17,400 | 1.99; 1.70; 1.73; 1.61; 1.22 |
| answered reads earn dials | 22,300 | 1.26 |
| trials of the fourth, from 8 ms and from 15 ms, down to a third | 19,200; 16,200 | 0.80; 0.86 |

Heeding only a majority's delay let one slower node drown: its uploads took 0.75 s while another's limit grew to 43 MB. So the longest delay of any node that is not slow counts.
Just past the peak, with 634 equal sites, the fourth change counted 13,100, 14,000 and 12,500 a second, against 15,100, 14,100 and 13,100 without it. The first pair differed by 13% in the generator's time too. It may cost a few percent there.

## Through a kill (KNOWN-A10)

What a site has in flight at the dead node must go again through a smaller share. Letting the client's window grow in proportion up to half a second, plus its quickest answer, had doubled that amount.
These runs were on disks of 36 or 50 MB/s, two clusters at a time on five cores.

| client | node | longest gap, s |
| --- | --- | --- |
| 9666c9b1 | 9666c9b1; with the first two changes; with all five | 2.12; 1.21; 0.95 |
| 9666c9b1 | a site may save up eight shares, so that those who move go first | 1.57 |
| proportional, plus its quickest answer | with the first two changes; with all five and the savings | 3.01; 3.04 |
| proportional | with all five; and the savings | 1.83; 2.21 |
| proportional up to three quarters, and then by one | with all five; with a limit that follows the uploads' time and not their rate | 1.37; 1.77 |

Savings lost, probably because a burst of answers widens the site's window. Neither loser was committed. The client now also grows by the mean of two windows, since eight quick answers in a row had tripled one site's flight.

## The runs with all five changes

These are from 7ddcb265 on. The machine was busier than before: 634 equal sites no longer sustained 14,700 a second.

| case | aim | result |
| --- | --- | --- |
| the flood above | 90% of the peak; 1 s | 16,300, 22,900 and 27,300 a second; hospitals **1.04, 1.13** and 0.74 s; reads under 0.5 s |
| 9666c9b1, in turn with the last two of those, which also had other work on uploads | | 22,300 and 16,600; 1.67 and 1.22 s |
| `overload.toml` at scale 2 | the same | 13,200 a second; light sites 0.81 s. An hour earlier, 9666c9b1 had 15,400 and 1.00 at scale 2.4 |
| the first flood, with the leader killed | a gap of 3 s | 2.4 and 1.9 s; hospitals 1.53 and 1.05 s |
| `overload-failover.toml` on disks of 40 MB/s: three times the peak (two runs), and its test | a gap of 3 s | 2.1, 1.8 and 1.8 s; 9666c9b1 had 1.3 |
| the same with uploads of 20 kB, disks of 60 MB/s, and nodes 40 ms apart | a gap of 3 s | **3.6 s**. A site gets four receipts a second, and an upload took up to 2.5 s before the kill |
| `beside-a-flood.toml` beside `overload.toml` at scale 2 | 1 s | **1.18 and 1.16 s**; the flood's own light sites 0.84 and **1.02** |
| the same with six hospitals at 150 a second, which begin before the flood; during it | 1 s | **1.19; 2.9 s**. 9666c9b1 had 7.1 for the second |
| `greedy-readers.toml`, 7,900 uploads a second | 1 s | receipts 0.49 s; the light reader 0.50; until readable **1.29** |
| `large-shards.toml` with the busy hospital at five times what disks of 60 MB/s take | 1 s | the other hospitals 0.10 s |
| a kill; a clean reboot, at 9,100 a second, which two nodes can just carry | 1.2; 1 s | 0.56; 0.83 s, and the backlog was gone within 2 s |
| the same at 13,900, which two nodes cannot carry | 1.2; 1 s | **1.6; 2.5 s**, and the backlog lasted |

`overload.toml` shows a gap of over 5 s in both builds, at the sites that take 7 s to send one upload. We did not trace it.
The unchanged `large-shards.toml` had a p99 of 0.16 s at scale 4, before these changes.
Just before 7ddcb265, pairs of `overload-failover.toml` that saturated their five cores had gaps of 2.1 to 4.3 s, and 5.8 s with only the first two changes.

Two misses have a known cause. A client that starts in a flood doubles its flight only once in 0.3 s, and cannot tell that the queue is not its own.
And the benchmark follows uploads with a single reader's token, which among 200 greedy readers has an even share and needs twenty.

## Fewer mechanisms

None of the 15 controllers or 7 verdicts was removed. These were considered, by reading only.

| candidate | why it stays |
| --- | --- |
| the pacing of costly frames, as a class that never borrows | A client with an ordinary compressor needs about 37% of a node's time for them. A fixed share would cap all such sites together. |
| the scrub, as a check | Its limit is on the disk. 5% of the processors would read a hundred times faster. |
| exports, within the budget of memory | They pin payloads on the disk, and slow readers need places of their own. |
| the brake, within the in-flight limit | It is the only way in which a full follower slows the other nodes. |
| "limited", as "congested" | Beside a starved node reads must give way while uploads keep their room. |
