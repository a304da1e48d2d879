# Slow nodes

We built a way to move the lead, the clients and the payloads away from a slow node, and it met the workload's goal. We then took it out again,
because it failed two fault checks, so the problem is still open.

The design is in 150e1c2 and 11af603, with torture's new faults in 11ad89d and its documentation in cf9d4e2 and 234820a. Commit 5670288 removed the code;
reverting that brings it back. The lab's `throttle` and `starve` have stayed, in torture too. So has `Store.ViewEarly`, which finds a payload that waits
for its sync, but its only caller went with the revert: either call it from `copies` again, or remove it.

## Why it was taken out

Both failures were at 2b96168, on 8-core VMs that ran nothing else. Neither lost a receipt or gave a wrong label.

1. **A node went on refusing after its fault had ended.** A one-way cut makes a node's links look slow. Once the cut healed, the node served its
   probation, and refused reads as `unavailable` for over 4 s. The black-box check allows 3 s, so its rule "with no fault in force, labels and
   content can be had" broke 172 times in the run with restores (seed 1411), and 537 times on five nodes (seed 1402). We looked at the first run's
   log, and at only one refusal of the second. What to try: a node that has been out of touch starts again with no verdict, and a node on
   probation refuses only as many requests as it takes to move the sites that stream to it.
2. **A throttled leader that the majority needed stalled receipts for 8.1 s** (torture seed 940041, the only failure of its kind in 260 schedules).
   One node of three was catching up after a rollback, and the leader's link was narrowed to 20 Mbit/s. The schedule's uploads alone come to about
   28 Mbit/s, so the fault may be beyond what torture should ask. But receipts should then slow down rather than stop, and we did not find out why they
   stopped. The design is not the cause: without it the seed failed twice of two times, with gaps of 7.9 and 8.3 s.
   The revert at first took these two faults out of torture too, which hid the failure. They are back, and **the seed still fails.**

The rest of this page describes the design as it was built: every node measures how long work waits for its processor, its disk and its links,
compares that with what its peers report, and gives one verdict on itself. The lead, the clients, the copying of payloads and `status` all follow that verdict.

## The problem

A dead node was left within a second or two. A slow one answered just often enough to keep the lead and its sites. The lab could slow only a disk,
so it first got two more faults: `throttle`, which narrows all of a node's connections together, and `starve`, which stops the process whenever it
has used its share of 100 ms, as a container's limit does.

`workloads/slow-node.toml` gives 25,360 uploads a second to three nodes. It narrows the leader's link to 400 Mbit/s, then holds the leader to half a core,
then adds 80 ms to one node's syncs, for 15 s each. Before this work the throttled leader kept the lead throughout. The starved one kept it for 14 s, and gave it
up only because it had fallen 3 s behind its own log. The rule for a leader that "keeps being stopped" needs stalls of 200 ms, and a container's last about 80.

## What was measured

Each row is one run on a quiet 32-core machine. No run missed an upload or broke a rule of the checker. Times are in milliseconds.

| workload | code | p99 | hot shard's p99 | readers' p99 | longest gap | sustained |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-node.toml` | before | 9,269 | 9,589 | 3,327 | 6,223 | no |
| `slow-node.toml` | first version | 579 | 741 | 149 | 2,354 | yes |
| five nodes | first version | 2,562 | 2,610 | 1,007 | 4,426 | no |
| zones | first version | 537 | 453 | 280 | 1,807 | yes |
| `slow-node.toml` | final | 365 | 429 | 120 | 1,794 | yes |
| five nodes | final | 729 | 709 | 535 | 1,643 | yes |
| zones | final | 428 | 292 | 200 | 1,777 | yes |
| followers | final | 903 | 1,025 | 93 | 2,071 | no |

The final code also has the changes to reads, overload and processor time that were made alongside, so not all of its gain over the first version is ours.
The variants last 45 s, with three faults of 8 s, so a wait counts for twice as much in their p99. Their data was in memory.
*Five nodes* runs at scale 0.8: two nodes throttled to 100 Mbit/s, the leader starved to half a core, and 400 ms on the leader's syncs.
*Zones* has six nodes in three zones: the leader throttled to 200 Mbit/s, any node starved to 0.3 cores, and 400 ms on any node's syncs.
*Followers* spares the leader: one node throttled to 800 Mbit/s, another starved to half a core, and 80 ms on the first one's syncs.

The followers' run missed by 25 ms on the hot shard. Each verdict came once, the two that mattered within 0.8 s, but the starved node's sites waited up to 2.1 s.

## The choices

Only the chosen design was built. The others were set aside by argument, and have no figures.

| question | chosen | set aside, and why |
| --- | --- | --- |
| Who judges? | Each node judges itself from everyone's delays, which ride on the ledger's reports. | If each judged its peers, there would be several opinions of one node. If the leader judged, a slow leader would judge everyone. |
| Against what? | Four times what a majority achieves, and at least 50 ms. | A fixed limit sheds every node under overload, and none on a fast network. |
| How is a link timed? | By heartbeats in line with the payloads, less the shortest round trip. | A probe on its own connection passes by the full buffers. The time to a confirmed sync mixes the link with the disk. |
| Does a slow disk lose its clients? | Only once it falls behind. Reads now use payloads that wait for their sync, and other nodes make the majority. | Shedding at once would take a node's processor and link out of use for nothing. |
| What do peers send it? | At most 1 MiB each at a time, while its link or processor has symptoms. | Sending nothing would hide whether it has recovered. As it is, the full flow of payloads is its test before the clients return. |
| What of the uploads that it holds? | They are refused at once, and the sites ask another node about them. | Finishing 32 MiB of them takes over a second on a link of 400 Mbit/s, and the refusal would wait behind them. |

Two rules prevent flapping. A node that relapses serves a probation that doubles. And if one node recovers on giving up its work and the next turns slow on
taking it, the work is to blame, so the next verdict waits for a respite that doubles too. In the tests' model of a cluster whose leader is always slow, the lead moves at most eight times in ten minutes.

## Wrong guesses

- **We read unsynced payloads from the buffer that was being written.** The race detector showed that a file system may overwrite that buffer, and the one in our tests does.
  They are now read from memory before the write, and from the file after it.
- **A slow node went back to work as soon as the others seemed too few.** A node starved to 0.15 cores did so after 1.9 s, with both peers well, and needed 2.7 s to leave again.
  We take it that it heard them late. The others must now seem too few for 2 s. One starved to 0.02 cores still came back, so a verdict also stands
  while a node waits 200 ms for its processor and hears too few peers.
- **Two peers were enough to blame a node's link.** Of five nodes with two throttled, a healthy third also shed its clients, since it had a delay with both.
  It now takes more peers than can be slow at once.
- **Every verdict doubled the respite.** Those three verdicts made it 20 s, so the next real fault went unanswered for 4.6 s. That is the failed run of five nodes above.
  A node that is still slow 2 s after giving up its work now ends the respite.
- **The ratio alone would tell overload from a slow node.** With all three nodes starved, two of them once saw about 500 ms against the others' 80, and both shed their clients.
  No node is now judged while most wait 50 ms for their processors. The leader, which runs short first, may still hand over once as an overload begins.
- **Syncs of the rollback marker counted as the disk's.** They are in memory, and halved the mean, so a disk that was 80 ms slower was judged slow and then well again.

## What is left

- A starved node is the slowest to notice its own state, and to get its refusals out. Its sites had the longest waits in every run.
- Reads that a node has begun are not given up when it sheds its clients. A reader asks another node after a second.
- A slow node's own repair still fills its link. It is what keeps the third copies coming, but it is not paced.
- When all three nodes were starved to half a core on a shared machine, sites went 8 s without a receipt, with and without this work.
- With zones, a partition stays with a slow owner. The other zones serve it meanwhile.
- The lab's throttle shares a link fairly and loses no packets. Nothing here has been run on separate machines.
