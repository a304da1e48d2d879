# A storm on a store that is larger than memory

Receipts now keep most of their rate on such a store. **Reads do not, so a storm of 15 s still takes about a minute to be counted.**

## How it was measured

The lab's disk can now limit its operations, and keep a list of the pages that a machine's cache would hold. `small-full.toml` is a tenth of the full store on a whole standard disk.
These runs cut it further, to 150 shards of 634 sites with no scores: 95,100 live uploads, two fifths of them in the cache. Each figure is one run.

## The floor

An upload itself reads nothing from the disk. But a version's labels are exact, so the payload that it replaces must be read to be taken out of the sums.
A storm of 330,000 uploads, three fifths of which replace a payload that is not in memory, needs 66 s of a disk of 3,000 operations a second, at each node.
Reading all 12 GB in order takes 92 s. That agrees with the 70 s of an earlier experiment, and no order of the same reads can mend it.

## What we tried

| change | what was measured | without | with |
| --- | --- | --- | --- |
| at most 16 slow reads wait at the disk | receipts a second, of 11,000 offered for 8 s | 4,870 | 8,750 |
| reading 32 kB around a cold record while uploads are few | seconds until a storm of 5 s had been read | 39 | 32 |

The first stays (`payload/cold.go`). Without it every step of a sync waited behind all the readers.

The second is in the history as "payload: read a cold record's neighbours with it", and the next commit removes it. The prefill writes each site's uploads side by side, which favours it,
and the p99 of receipts rose from 1.9 to 2.5 s. These runs also began with no sums, so each shard was first read whole.

## What would reach 15 s

- Memory for the 12 GB, or a disk of about 13,000 operations a second with twice the bytes.
- Letting each node keep the sums of a third of the shards, and give the others its labels, as zones do. Each node's 4 GB would then fit its cache. We did not build that.
