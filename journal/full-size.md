# Full size

The largest state that three machines are meant to hold is every site on every shard: 2,536,000 live uploads, 18 GB a node.
The aims: under 2 GB of memory a node, the page cache aside; a restart that serves within 10 s; 80% of a small state's
throughput; and a wiped node whole again in twice the time that copying its data takes.

All figures are our own, each from a single run, on 8-core VMs with 32 GB of memory and 24 GB of disk. Memory is the process's
peak resident size; 2 GB is 1,907 MiB. Each run had a fresh cluster from `logitx init`, and was driven by

```sh
logitx bench workloads/full-size.toml --cluster admin.json --scale X --duration D
```

which is the headline's load on that state. None had a violation.

## Memory
The first run (one node, `--scale 0.3 --duration 30s`) peaked at 2,222 MiB. Its heap profile, and that after the first three
changes (`--scale 1 --duration 20s`, 1,861 MiB):

| MiB | before | after | |
| --- | --- | --- | --- |
| slots | 536 | 393 | `append` had left room for sites that do not exist |
| the payload table | 332 | 229 | a map's empty slots are as large as its full ones; now rows are packed behind an index of 8 bytes |
| the blend cache | 366 | 477 | see below |
| the log's tail, Pebble, unsaved rows | 217 | 305 | untouched; the second run was faster |
| garbage | up to 620 | up to 256 | |

The blend cache had to grow. At 175 kB a shard it held 2,200 of the 4,000, and a reader who goes through them all in turn
would find none, at 634 payloads a miss. A kept voice now takes 76 bytes in place of 124, and 512 MiB holds every shard.
**The cliff is still there** for a node with more than that: we did not try an eviction order that resists scans.

That left no room for anything else, so next:

- An export kept every list, which we reckoned at 380 MB, twice over for two exports. It now keeps only pins, and rebuilds each list in
  its turn. The price is that it must end within the horizon. Pins are keyed by five bytes of the digest; a collision only keeps more.
- A fixed allowance for garbage was wrong: it should shrink when a backup or a repair needs the room. The collector now aims at a heap
  of 1,600 MiB, and allows between 8% and 40% of what is live. A fixed `GOMEMLIMIT` would do that too, until a larger state made it
  collect without end.
- The steady state below still ended at 1,819 to 1,909 MiB, just over, with a heap that never passed 1,600. So a moving limit, always above
  what is in use, now makes the runtime give free pages back. The same run then peaked at 1,737 to 1,800 MiB. Its p99 was 88 ms in place of 63 and
  the nodes took 3 to 24% more CPU, but the load's own machine took 51% more, so we cannot say what this costs. All other figures are from before it.

## Three machines, and a fourth for the load
**Throughput.** The disks have room for only 460,000 uploads beyond the 18 GB, so these runs are short. The small state is
`headline.toml`, run the same way. Both at `89e5774`.

| offered a second | for | small: counted, p99 | full: counted, p99 | full: largest node |
| --- | --- | --- | --- | --- |
| 33,000 | 14 s | 32,910, 107 ms | 32,906, 107 ms | 1,647 MiB |
| 40,600 | 11 s | 40,160, 352 ms | 40,440, 290 ms | 1,680 |
| 50,700 | 9 s | 49,972, **1,321 ms** | 50,279, 357 ms | 1,682 |

We do not take the full state to be faster: its nodes had been warmed by the filling, and these machines vary. At an earlier commit
(`ef36f53`) both failed at 40,600, with 35,496 and 32,913 counted, though the small state's run was 30 s long.

Such runs end before much is compacted, before every shard is in the blend cache, and with all 18 GB in the page cache. For a steady state we
kept the 2.5 million uploads and halved their size (`items_per_shard = 250`), so that the disk is as roomy as the operations guide asks.
At 33,000 a second for 180 s the p99 was 63 ms, payloads levelled off at 16 to 19 GiB for 8.3 GiB live, and a node wrote 1.7 bytes for each
payload byte, and 1.9 in the last minute. That is well over the headline's bound of 1.2: uploads that are replaced at random must be copied.

**Faults and chores**, under 2,500 uploads and 2,000 reads a second (`--scale 0.1`), which is what the disks had room for:

| | took | that node's memory |
| --- | --- | --- |
| the leader killed, its page cache dropped, and started: until it answered a read | 3.9 s | 1,817 MiB, minutes later |
| the next leader killed, and started with an empty disk: until it was sound | 35.8 s, of which 5.3 for the snapshot | 1,745 |
| for comparison, 20.5 GB of its files copied over eight plain connections, and synced | 33.3 s | |
| `logitx backup`, 18.1 GB, to the load's machine | 96 s | 1,795 |
| `logitx export`, 614 MiB | 16 s | no node over 1,802 |
| the dashboard's two largest requests, handshakes included | 36 and 21 ms | |

The run with the restart and the wipe had a p99 of 404 ms and a longest gap of 0.94 s. That with the backup and the export had 69 ms, and one gap of
1.6 s, during the backup, whose cause we did not find.

In a rehearsal with three nodes on one disk, a backup to that same disk stopped receipts for 3 s, just when its one sync of 3.9 GB was due.
It now syncs every 16 MiB (`c947e30`); we did not repeat the rehearsal.

## Not measured
- Full-sized uploads at a high rate for minutes, or a wipe at such a rate. The blend cache would be some 160 MiB larger than in the steady state above,
  which could take a node to 2 GB or a little past it.
- A machine whose page cache is smaller than the data. A shard's first read after a start takes 634 scattered reads, one after another.
- A restore at this size: a backup and a data directory did not fit on one disk together.
- Most of the state expiring in one tick, which holds about 200 bytes for each receipt until its row is saved.
