# The time of what users call

All runs had three cores of a busy VM (load average 25 to 165), which the three nodes shared with the client. The nodes' data was in memory, and the client's files were on the disk.
Builds took turns. "Before" is 9666c9b1. In `python/`, `lab.calls`, `lab.commands` and `lab.agent_rate` give the figures. Predictions, images and weights were made up.

## A hospital's 4,000 shards

The aim was 3 s from the first `submit` to the end of `flush`, with a sync in each `submit`. It is missed by 0.3 to 0.6 s.

| build | seconds | the client's processor seconds |
| --- | --- | --- |
| 14aac4f5 | 12.9, 4.9, 6.3 | 10.1, 4.0, 5.4 |
| before | 6.7, 7.5, 10.5 | 5.8, 6.5, 9.1 |
| the sender lingers after a request that was not full | 3.6, 4.3, 4.8 | 2.9, 3.4, 3.8 |
| and no masks are built where nothing is left out | 3.6, 3.4, 3.3 | 2.7, 2.6, 2.6 |
| 4,000 bare writes and syncs | 0.7, 0.7, 0.9 | 0.2 |

The sender lingered only when it was idle, which it never was beside a busy program. It made about 860 requests, each with two synced transactions, and now makes 75.

In a tight loop an upload takes 28 µs to convert, 59 to pack and 75 in SQLite. With the syncs, that makes a floor of about 1.4 s. With the spool in memory the whole pass takes 1.8 s.
The rest comes with the syncs: a commit writes eight pages, and code that runs between syncs took two to five times as long as in the loop, probably because its core had gone idle.
Dropping an index, and more or fewer checkpoints, gained nothing that the noise let us see. So the spool's format is unchanged. A call that takes many shards could share a sync, and was not built.

## Reading, and other shapes

These are seconds for 4,000 shards of 500 x 14. The floors are from profiles of these runs.

| call | 14aac4f5 | before, one run | now | floor |
| --- | --- | --- | --- | --- |
| `import logitx` | 0.21, 0.21, 0.16 | | 0.19, 0.24, 0.19 | 0.14 to 0.21 for its libraries |
| `labels`, first | 1.3, 1.3, 1.3 | 1.2 | 1.5, 1.1, 1.2 | 0.7 to fetch, store, inflate and fill 112 MB |
| `labels`, again | 0.54, 0.56, 0.57 | 0.62 | 0.49, 0.47, 0.44 | 0.4 to inflate and fill |
| `dataset`, after `labels` | 0.73, 0.80, 0.78 | 2.1 | 2.3, 1.7, 2.1 | 0.9 if it stored them once |
| `dataset`, again | 0.66, 0.70, 0.78 | 0.94 | 0.69, 0.52, 0.57 | 0.3 to fill |
| `Dataset.digest` | | 0.25 | 0.12, 0.13, 0.11 | |
| `Dataset.save` | | 9.8 | 1.3, 1.1, 1.1 | |

The first `dataset` is slower than in 14aac4f5, which reused the rounded labels. It now fetches exact ones, and writes their 56 MB both to the cache and to the kept versions. That was not mended.
`save` now deflates at level 1, as the agent does, and its file is 16% larger.

| one run each, 14aac4f5 / now | `submit` and `flush` | `labels` | `dataset` |
| --- | --- | --- | --- |
| 8 shards of 500 x 14 | 0.08 / 0.10 | 0.04 / 0.05 | 0.01 / 0.04 |
| 1,000 of 20 x 3 | 1.36 / 1.10 | 0.17 / 0.17 | 0.05 / 0.17 |
| 30 of 5,000 x 40 | 0.32 / 0.22 | 0.24 / 0.20 | 0.10 / 0.37 |

## The operator's commands

These are seconds, one run each, with all files in memory. The exchange has 4,000 shards and five sites.

| command | 14aac4f5 | before | now |
| --- | --- | --- | --- |
| `export`, 118 MB | 1.3 | 1.1 | unchanged |
| `export --uploads`, 258 MB | 2.3 | 2.0 | unchanged |
| `backup`, 142 MB | 1.1 | 1.4 | unchanged |
| `restore`, and one node's `create --backup` | 0.4 + 0.7 | 0.4 + 0.5 | unchanged |
| `manifest build`, 5,000 JPEGs of 87 kB | 0.28 | 0.25 | 0.23 |
| `manifest build`, 100,000 of 1 kB | 1.4 | 1.6 | 0.58 |
| `manifest pack`, the 5,000 | 4.2 | 4.4 | 2.1 |
| `manifest pack`, the 100,000 | 4.0 | 4.2 | 1.4 |

The first four run at 100 MB/s or more, and a standard disk takes 131, so they were left alone. `build` allocated a buffer for each file. `pack` has `build` as its floor, and spends the rest in deflate.
On six kinds of file, klauspost's level 7 gave the standard library's sizes within 0.2%, in 32 to 80% of its processor time. Level 5 took as little as half of that again, but every clinic would download up to 2% more.

## The agent

These are images a second, for ResNet-18's convolutions on grey JPEGs of 1,024 pixels.

| bare loop | 14aac4f5 | before | now |
| --- | --- | --- | --- |
| 120, 113, 120 | not run, 62, 69 | 94, 109, 101 | 107, 95, 106 |

That is 84 to 89% of the loop, against an aim of 90%, and the gain is within the noise of these runs. It shows in 20 short turns within one process: an image took 4.2 ms of processor time to load in the bare loop,
5.7 in the agent, and 4.5 in a trial of the table that now turns its bytes into floats. Resizing in strips that fit the cache took 5.4, and was dropped.
The agent also parsed all of its spool's answers every two seconds of a pass, at 15 µs each. It now reads only its present model's. That gain was not timed, nor was a whole turn that learns.

With 2 million files in memory, the first prediction came after 2.6, 2.6 and 2.7 s. That of 14aac4f5 came after 42 s, in one run on one core.

The code before and now gave the same bytes or errors for 6,000 random uploads, as many datasets, and 7,000 combinations of an image's format and settings.

## The peers on three cores

This is the job of [peers.md](peers.md), with all data in memory, so a sync costs nothing. logitx was 025ee8c8. It and PostgreSQL ran for 8 s, and the others for 15.

| system | uploads a second | servers' processor seconds for 100,000 |
| --- | --- | --- |
| FLARE, Collab, 4,000 shards a message | 28,500, 28,300, 28,300 | 5 |
| Flower, the same | 4,000, 0, 4,300 | 7 to 9 |
| PostgreSQL 15, three copies, no TLS or readers, not tuned for these cores | 12,800, 12,700, 14,800 | |
| logitx, three nodes, 2,000 reads a second | 12,300, 18,000, 9,900 | 13 to 24 |
| logitx, three nodes, no readers | 23,700, 27,900, 20,500 | 9 to 12 |
| logitx, one node, 2,000 reads a second | 35,500, 28,700, 23,400 | 5 to 8 |

On so few cores three nodes count 0.35 to 0.64 times what FLARE does, against an aim of 2.5. They make three copies and serve readers, and the processors are the limit.
FLARE's one process is as fast here as on 32 cores, so the aim means about 71,000 a second, and needs more cores.

Flower's figures say little. Its batches seem to come in bursts here, and one run saw none. `run.py` now goes on until it has seen three batches a site.
