# The cost of more nodes

## The problem
An upload is stored three times however many nodes there are. But on a quiet 32-core machine, 15 s of `province.toml` cost nine nodes 322 to 326 CPU-seconds,
and three nodes 226 to 260 (1a5faed8, three runs each). On fifteen machines an ordinary day took 22 cores, and every node made 700 to 1,500 writes a second.

Profiles of nine and of three nodes at the same rate showed where the difference was. Applying the records is paid once by each node, and is the price of [one ledger](zones.md). The rest was paid for each batch and not for each upload:

- Every node cut its ninth of the uploads into three batches, as often as a node without zones makes one.
- For each of the leader's batches, a node without a vote got an append, the news of its commit and the news of its settlement. It answered two of those, and synced twice.
- Every node took in every calling site's activity, as JSON, twice a second.

## What was built
| change | why it is safe |
| --- | --- |
| Uploads gather for as long again for each group of owners, up to 50 ms. | It is only a pause. |
| On a busy ledger, proposals and barriers gather for 6 ms for each node of a zone. | The same. |
| The leader joins its appends for a node without a vote, and sends them when entries are settled. | Such a node can use an entry no sooner. To Raft this is a slow link. |
| Such a node syncs its log every 250 ms, and at once for anything but commands. | It acknowledges nothing sooner, so to the fence this is a slow disk. |
| Activity is shared less often while thousands of sites call. | Nothing depends on it. |

The last record's number and the rollback marker follow each sync as before, so the fence's model is unchanged. Both delays are in package `replica`, where the simulation plays them.
One thing did need a change. A node without a vote now usually dies with entries applied that are not on its disk, so at its start it collects no payloads until it has heard from a leader how far the log goes.

Together, on the quiet machine and in turn, with `TMPDIR=/dev/shm logitx bench workloads/province.toml --duration 15s`:

| | CPU-seconds of all nodes | p50, ms | p99, ms |
| --- | --- | --- | --- |
| before (b4e66657) | 364, 315, 315 | 2,307, 58, 49 | 5,332, 1,789, 1,566 |
| after (747bc5b3) | 301, 295, 292 | 96, 84, 81 | 1,836, 1,291, 1,028 |

At a tenth of the rate and with no readers, on a busy machine, one run each took 99 and 70 CPU-seconds. The price is 30 ms on the median receipt.

## What went wrong
- **The longer gathering in the ledger was at first unconditional.** A lone reader then passed a barrier every 18 ms, and the benchmark's last pass over the shards took seconds longer. It now follows the rate of entries.

## Not built
- **Smaller shares for voters.** In the profiles a voter that does not lead cost a tenth more than a node without a vote, which is within the tolerance of [the balancing](balancing-zones.md). The lead moves, so no fixed share fits it. A leader that falls behind is relieved like any slow node.
- **Passing the log on through each zone's voter.** It would save the leader two thirds of 59 bytes an upload for each node, and make every node of a zone wait for its voter's failure to be noticed.
