# Flower and NVIDIA FLARE on the same job

A hospital network that did not use logitx would most likely pick one of these. We ran the releases, Flower 1.42.0 and FLARE 2.9.0.
They are built for few large uploads of weights, in rounds, so this is our job and not theirs, and the figures say nothing of theirs.

## The job
Fourteen sites send predictions that were made beforehand, 7,000 bytes a shard, over TLS with a key for each site. An upload counts
when it has been added to its shard's sum. We wrote a server with no rounds for each peer, in [comparisons/peers](../comparisons/peers):
on Flower's Message API; and on FLARE both as tasks and with its Collab API, in which sites call the server.

```sh
comparisons/peers.sh flower memory --batch 4000     # or: flower sqlite, flare tasks, flare collab; --sync; --defaults
comparisons/peers.sh flower sqlite --sites 3 --fault away     # or: --fault kill
logitx bench comparisons/peers/logitx.toml --nodes 3          # and logitx-away.toml, logitx-kill.toml
```

All figures are our own. Servers and sites shared one 32-core VM with other work, whose load average is beside each run.

## Speed
First the batch size, one run of 15 s each, at a load average of 24 to 84:

| uploads a second, with this many shards in a message | 16 | 256 | 1,024 | 4,000 |
| --- | --- | --- | --- | --- |
| Flower, state in memory | 90 | 1,500 | 5,300 | 12,500 |
| Flower, state in SQLite | | | | 4,800 |
| FLARE, tasks | 380 | 4,600 | 15,400 | 23,500 |
| FLARE, Collab | 780 | 7,500 | 16,300 | 28,000 |

Both pay by the message, so their best is the whole reference set at once, 28 MB. That suits a hospital; a clinic's assignment is 100 shards.
Then each at that size, and logitx (`5721f8a`), in turn, three times; 20 s for a peer and 12 s for logitx:

| | uploads a second | load average | servers' CPU-s for 100,000 | when it counts, an upload is |
| --- | --- | --- | --- | --- |
| Flower | 12,400, 12,000, 12,400 | 25, 40, 10 | 10-11 | in one process's memory |
| Flower, with our synced append | 11,200, 10,400, 11,000 | 74, 25, 6 | 11-13 | on one disk |
| FLARE, tasks | 20,000, 20,600, 24,200 | 24, 21, 5 | 7-8 | in one process's memory |
| FLARE, Collab | 25,800, 27,800, 30,000 | 29, 22, 7 | 6-7 | in one process's memory |
| FLARE, Collab, with our synced append | 26,400, 28,800, 29,800 | 75, 15, 5 | 8-9 | on one disk |
| logitx, one node | 49,900, 58,800, 57,200 | 75, 14, 5 | 5 | on one disk, with its own receipt |
| logitx, three nodes | 45,700, 54,000, 52,400 | 70, 12, 8 | 13 | on a majority of disks, with its own receipt |

So at their best batch size, three nodes of logitx count about 1.9 times what FLARE does and 4.2 times what Flower does, and use more
CPU than either to make three copies. The gap is far wider only for small batches. With their polling left at its defaults,
Flower gave 13,000, so our tuning did nothing for it at this size, and FLARE's tasks gave 20,000 (one run each).

The work is not quite the same. The peers keep a plain sum, serve no readers, and do not look for repeats or stale models. logitx does,
and served 2,000 reads a second, but it blends at a read, so an upload that is replaced before then is never added. Its sites were
the Go load generator, each with a bounded number of uploads open, so this is not its peak; the peers' sites were their own Python processes.

## Faults
Two or three sites, and batches of 256. "Acknowledged" is the site's own log line of success; neither peer claims that it means saved.

| | every server process is killed, and started again on the same files | a site is cut off for two minutes, with work in hand |
| --- | --- | --- |
| Flower | With SQLite. The sums are gone and the run ends as failed. Sites went on to log "Sent successfully" for 6 and 5 batches that were never added (two runs). | **The batch is lost, and the site logs "Sent successfully"**; only the server logs an error. Three runs of three. Its next batch was added 9 to 16 s after its return. |
| FLARE, tasks | The sums are gone. Nothing more was added in two minutes, though the job was still listed as running (two runs). | Nothing lost: the batch was added 7 and 8 s after its return. |
| FLARE, Collab | The same. | Nothing lost, but the retry is ours. It took 65 s, of which our call's timeout is 60. |
| logitx, three nodes | The leader, then all three: 120,000 of 120,000 counted once, and it went on by itself (one run). | All 11,900 of the site's uploads counted, those that it made while away too (one run). |

The append that `--sync` adds would let a new job rebuild the sums. Someone would have to write that and submit the job again, and in
Flower a site is told of success before the append. The research notes predicted Flower's silent loss from the source of 1.30, and 1.42 still has it.
They also say that FLARE drops a site after ten silent minutes, which we did not try.

Our first cut accepted connections and closed them at once. Flower takes a broken TLS handshake as final: it discarded the batch, with
an error, and that site added nothing after its return. That is harsher than an absence, so the cut now refuses connections.

## What each does
From the research notes, which read an earlier Flower. Both average weights, ship training code to sites, and have many strategies,
simulators, differential privacy and experiment tracking, and large communities; logitx has none of that. Neither has a second server,
a receipt, a spool on the site's disk, or a list of what a result contains.

Not measured: more than 14 sites, separate machines, slow links, latency, power cuts, and any server that spreads over several processes.
The peers' sums were not checked, only each batch's shape and last row.
