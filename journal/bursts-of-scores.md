# Bursts of scores

At a run's start and at each generation, every site of `small.toml` stops its uploads for a score. [Those bursts decide its p99](resting-sums.md#what-decides-the-p99-now).
**This entry traces a burst, and changes nothing. A wider window after a score halved the slow uploads in virtual time, showed no gain with real processes, and was taken out.**

## Where a burst's time goes

`small.toml` ran at its full rate in [virtual time](virtual-time.md), with timers in the nodes and the generator, a prefill of 8 and no readers. Computing takes no time there, so this is what the links, the disks and the rules cost.
The times are medians in milliseconds, for the uploads that were due in the first 0.1 s of each burst.

| step | steady | a later generation | the first burst |
| --- | --- | --- | --- |
| a score's command through the ledger | 110 | 156 | 278 to 291 |
| an upload, from being sent to its receipt | 175 | 248 to 307 | 433 to 453 |
| from being due to the receipt | 225 | 384 | 662 to 686 |
| the slowest twentieth of the uploads that were due in the next 0.6 s, waiting for the site's window | 95 | 95 | up to 530 to 610 |

- **The first burst is the worst by far.** Its 7.6 MB of predictions cross two connections whose TCP windows are small, and then the payloads cross others. The disks do almost nothing for 0.4 s.
- **The window added a second wait.** A site makes 17 uploads during that score, and its first window is 16. All that it made in the next 0.45 s stayed at the site until the first receipts came.
  Meanwhile the nodes used 14 MB of limits of 27 to 57 MB, and the sites that had been scored first sent newer uploads ahead.
- **The scheduler's share for fits is not a cause.** In real time, at half the rate on a busy machine, the median wait for a permit was under 1 ms, and the 95th percentile at most 23 ms. A new score passes no barrier.
- **The first score also pays for a handshake,** which took 150 ms in that run, and nothing in virtual time.
- **Assignments are not a cause.** In both workloads a site asks before the clock starts, and could not work through its assignment before the run ends. One cost a node about 2 ms with 3,540 sites.

## A design that lost: a wider window after a score

The node's window covers what a site makes during one receipt. So 2d343c4a let the uploads that a site had made while it waited for a score go beside it, in the generator and in the Python client, and 8783f8b5 took that out.
Each answer took one such place back. No upload left before its score, so each got the same calibration. More in flight means more to send again after a failure, so the addition had these bounds:

- It was at most the node's window, which is one or two at a crowded node, and the two together were at most 64.
- It was at most what the score had shown the link to carry in a second. The Python client knows no more of a link that it has not used yet.
- A backlog from before the score added nothing, and neither did a score that took a second or more. A failure ended the addition.

These are runs of the first 2.5 s in virtual time, three of each. A minute's p99 is its 13,200th longest wait, so each of three like bursts would have 4,400 above it. The waits are for receipts, and every fourth shard was sampled.

| | 4,400th longest wait, ms | uploads over 0.6 s | over 0.7 s |
| --- | --- | --- | --- |
| before | 679, 689, 684 | 8,196, 8,216, 7,904 | 3,620, 4,004, 3,804 |
| after | 560, 589, 615 | 3,300, 4,112, 4,924 | 1,296, 1,708, 2,408 |
| after, without the bound from the link | 586, 539, 623 | 3,844, 2,648, 5,060 | 1,688, 1,148, 2,568 |

These are the first 8 s of `small.toml` with real processes, on sixteen cores of a busy machine, in pairs with one seed each. The runs were ended before the checker.

| p99 until readable, ms | the old rule ran first | the new rule ran first | mean |
| --- | --- | --- | --- |
| before | 1,181, 1,211, 1,075 | 1,438, 1,423, 1,170 | 1,250 |
| after | 1,205, 1,304, 1,530 | 1,156, 1,087, 1,250 | 1,255 |

The second run of a pair was the slower one in five pairs of six, whichever rule it had. The nodes used 82 to 88% of their two cores. In the runs that were looked at, the new rule filled the in-flight limits at once, so the wait moved from the sites into the nodes.
A quiet machine leaves the nodes more time to spare, and the design has not been timed on one.

*Wrong method:* to choose a design in virtual time alone. With real processes the first scores took 0.36 to 0.51 s in place of 0.29 s, and later bursts are known to be worse there too.

## What was tried beside it

Each is one run in virtual time, where the unchanged build had 700 ms. None was committed.

| trial | 4,400th longest wait, ms | why it was not kept |
| --- | --- | --- |
| A first window of 32, or of 64 with the next row's change | 605, 592 | It does nothing for later generations, and every site of a flood would have it. |
| A window that does not shrink with a limit that is not in use | 674 | It is within the noise. |
| The same, and four times what a site holds in place of twice | 686 | The word comes only with an answer, which is too late. |
| Eight connections for payloads in place of three | 671 | It is within the noise. |

## What is left

The disks lose 0.4 s in the first burst and about 0.15 s in a later one, and no order of the uploads can make that up. Only [sending uploads beside the score](resting-sums.md#what-decides-the-p99-now) would, and it is still not built.
A node would have to hold an upload's record until the score is applied, and refuse it if the score fails or has gone to another node.

`province.toml` has no slow links or disks, so its burst can only be processor time. It was profiled once, with all 3,540 sites at 0.15 of the rate, on eight cores that were overloaded, so its waits show nothing.

| part | core-seconds, on nine nodes | remark |
| --- | --- | --- |
| handshakes, the set-up's included | 21.9 | A site whose score meets a second of silence connects to another node. |
| answering scores | 2.6 | 0.6 was `UploadedPositives`, which a repeated request runs twice. It may visit every shard under the state's lock. |
| decoding and applying them | 1.6 | That is about 50 µs at each node, or 0.18 s of each applier for one burst. A third is checksums. |
