# Reclaiming space

## The problem
The headline workload writes 175 MB/s to each node, and all of it is dead within 35 s. A real network writes a thousandth of that and
keeps it for hours. Disk and memory must level off in both, and copying may add at most a fifth to the bytes written.

## When a payload is dead
It has no reference and no pin, and both its stamp and the end of its window are below a cut-off that the ledger ordered and this node
has applied. No local clock takes part. A recount withdraws the cut-off before it touches any reference.

## When a segment is copied
Uploads that arrive together expire together, so a segment that is nearly dead is usually about to be wholly dead. The usual rule,
"compact below half", would copy the survivors just before they expire. So the default is to wait:

| still needed | |
| --- | --- |
| nothing | dropped |
| up to 1/16 | copied at once |
| up to 1/4, or 1/2 once the store is larger than the free space | copied after a further half of its age, at least 30 s |
| up to 3/4 | copied only when the disk is nearly full |
| any, in a file with a damaged record | copied, so that the next start cannot prefer the bad copy |

One segment is copied at a time, through the same queue as uploads. An open segment is sealed early once half of it is unreferenced,
or a trickle would take hours to fill one. A tenth of the disk, at most 2 GiB, is left to the ledger, since nothing expires without it;
compaction may borrow half of that.

All figures here are our own. From `go test -v -run LevelOff ./internal/payload`, as multiples of what is referenced:

| | disk | table | each byte is written |
| --- | --- | --- | --- |
| expiry within seconds (the window and the cut-off alone make 4.5) | 5.4 | 5.2 | 1.00 times |
| one in 30 outlives the rest | 3.6 | 1.9 | 1.09 |
| replacement at random | 3.0 | 1.2 | 1.11 |
| a trickle | 3.5 | 3.5 | 1.00 |

Space is what this policy spends: on a roomy disk, long-lived data that is replaced at random takes three times its size.

With three node processes, `logitx bench` on the headline workload with `horizon = "30s"` and `prefill = 2`, `--scale 0.3 --duration 170s`:
a node's payloads stayed between 2.0 and 2.3 GB from 40 s on, and it wrote 1.10 bytes for each payload byte, the ledger's included.
At 5 uploads a second they stayed at 2-3 MB. The process's memory was still creeping at the end of the first run (1.2 GB at 100 s, 1.4
at 170 s). The heap profile put 44 MB in the payload table, and 100 MB in the highest revision of each site and shard, which is kept for
ever and was still filling towards its 2.5 million pairs.

## Writing over dead files
`go test -run '^$' -bench Churn -cpu 8 ./internal/payload`, two rounds on a 32-core VM with ext4 and Linux 6.18. Bytes written are the
kernel's count for the process.

| | CPU a payload, at 25,000 a second | bytes written | three processes flat out, each |
| --- | --- | --- | --- |
| a new file every time | 16.4, 15.4 µs | 1.02 | 89,000, 89,000 a second |
| reuse a dead file and its cached pages | 14.1, 12.2 | **1.42, 1.36** | 93,000, 114,000 |
| **reuse it, and drop its cached pages** | 13.1, 14.0 | 1.02 | 109,000, 99,000 |

We expected the cached pages to be the gain, and the store's own count said 1.02 for all three. Only the kernel's count showed the
middle row's cost. Our explanation is that cached pages come in runs shaped by the earlier writes, and that a run which two syncs touch is
counted twice. That design was replaced in `bd47a41`; the first row is the same code with reuse switched off.

## What went wrong
A reused file was first judged by its whole length, not by the records in it. A few survivors copied into a large spare then looked
sparse, and were copied into the next spare, for ever. The random-history test hung on it. The length now counts only on a nearly full
disk, where there are no spares (`616141f`).
