# How the state lies on disk

## The problem
Every node saves every record, whatever share of the payloads it holds. On fifteen machines that was 560 bytes for each upload in the
cluster, a quarter of each disk, in runs of a minute. It was worse in longer ones: the archive was in order of shard within an era of 42 hours, so every
flush fell across all of it, and Pebble kept writing it again.

All figures are our own. `go test ./internal/fsm/state -bench Save -benchtime 150x` plays 300 s of the headline's pattern at 100,000
uploads a second, on a simulated clock, and waits for the store to settle after each save. Each row is one run, several at a time on eight shared cores.

| | flushed, bytes an upload | compacted | compactions' CPU, s | slowest load, s | a list: recent, early, ms |
| --- | --- | --- | --- | --- | --- |
| before (`6632f25`) | 252 | 987 | 173 | 2.6 | 0.8, 0.9 |
| smaller rows, deeper piles of flushes, files cut by kind; no volumes | 187 | 269 | 69 | 3.1 | 1.2, 1.3 |
| the same with volumes, but files cut anywhere | 187 | 192 | 50 | 3.0 | 0.6, 3.4 |
| **all of it** (`9243847`) | **187** | **46** | 20 | 3.3 | 0.4, 7.9 |

- **Volumes.** The archive's key now begins with a number that changes every million rows, so new rows never fall among old ones.
- **Files cut by kind.** We had expected the order of keys to be enough. But a file that holds the last slots and the first rows of the archive drags both into each compaction.
- **Deeper piles.** Each compaction writes every slot again, so it waits for 16 flushes in place of 4. Only a start reads the slots.
- **Smaller rows.** Three version numbers of 8 bytes became one and two differences, and 28 bytes of weights became 10 where there is no audit set.
  Alone this gained a quarter, and volumes alone little more (compacted in 90 s: 577, 415, 318 bytes).

**The price** is a seek in each volume between now and the row that is sought. The early list above goes back 26 volumes. A week of an ordinary
day's load is about a hundred. A retry of an upload that was just replaced, which is the usual one, stops in the first.
With every site on every shard, the slowest load was 3.6 s against 4.1 before.

The format's number is now 2. A data directory or a backup in format 1 is refused by that number; there is no converter.

## What was not built, or not kept
- **Rows in blob files**, Pebble's separation of values: it is still marked experimental, and a start would read the slots from hundreds of files.
- **Files of our own**, with slots as a journal and a rolling image. We reckoned it at about 170 bytes, for a second storage engine to keep safe.
- **Volumes of 200,000 rows** wrote no less than those of a million.
- **Encoding the rows before sorting them** saved 15% of a save's time, for 25 MB more garbage each time. Sorting single words and reading ahead saved 39% (`83cecd8`).

The benchmark counts a flush too high unless it is read from level 0 alone: Pebble's total adds the bytes that came in. That misled us for a while.
Archive files stay in level 0 until there are 500, and may then be written once more; no run was long enough to show that.

## At full size
On three 8-core VMs at `c756985`, with `full-size.toml --scale 0.1 --duration 100s`, once: the largest node took 1,673 MiB, and the state 158 MB of disk.
A follower that was killed, and lost its page cache, answered 4.4 s after its start. That run's p99 was 1,028 ms, and 75 ms for receipts alone;
we take the slow reads to be that node's, which had to fetch every shard from its disk, but did not check.
