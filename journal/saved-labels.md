# Labels that outlast a restart

**This has been removed,** because a file could be wrong when it was written, and was then served: see [KNOWN-C1](bugs/KNOWN-C1-kept-labels-change.md). The rest of this page describes it as it was.

With its spare time, a node saves the labels and the sums of every shard that has 128 sites or more. After a restart it serves those labels if the shard's list is the same,
and otherwise moves the sums by what has changed.

## The problem

At full size a shard is 634 payloads, scattered over 18 GB. With a cold page cache and 3,000 reads a second, all 4,000 shards come to about 14 minutes, for 56 MB of labels.
That is an estimate from an earlier experiment, in which an export had not ended after 240 s. We did not repeat it.

## Why a saved file cannot be stale

A version number would be the obvious key, and is the wrong one: a restore, an override or another cluster's disk can give the same number to other uploads.

- **Labels** are saved with a SHA-256 of all that they depend on: the rule's name, the shape, the half-life, and each upload's digest, weights and calibration. They are used only for a list with that hash.
- **Sums** name the uploads that are in them, in the same terms. The blend compares those with the list that is wanted, subtracts and adds the difference, and so gives that list's labels whatever the file came from.
- Both have a checksum, and nothing is synced. Version numbers only say whether a file is worth reading.

A bit that flips in memory while a file is made is not caught. It stays in the labels until the shard changes, and in the sums until they are made from nothing, as one saving in sixteen is.

## Why sums as well as labels

On an ordinary day each shard changes every 25 s, so labels alone would be out of date before a node had rebooted. Sums are 515 kB a shard with eight pools of clinics, and 2 GB in all.
They are saved again once a thirty-second of the list has changed, at 8 MB/s at most, in a quarter of the saver's time, and not while the node is busy.

## Measurements

One node on an 8-core VM held the 2,536,000 uploads of `full-size.toml`. We killed it, dropped the page cache, and limited its disk to 125 MiB/s and 3,000 IOPS. The times begin when it was ready, 5 to 11 s after its start.
The reader asked for 64 shards at a time, with eight requests at once. Each figure is **one run**, at `6915255`, and the labels were not compared with a recomputation.

| meanwhile | all labels | `logitx export` |
| --- | --- | --- |
| nothing is uploaded | 1.8 s | 8.7 s |
| 160 uploads a second go on, before and after | **60 of the 63 requests in 99 s,** when we stopped it | **2,027 of the 4,000 shards in 100 s,** when we stopped it |

**So the aim of 30 s is met only for shards that have not changed since they were saved.** Under an ordinary day's uploads reading is about eight times quicker than the estimate and exporting four times, and both are still far too slow.
We did not find out where that time goes. Reading the sums must take 16 s, and each change since costs two random reads. The next things to try are to count those reads, and to let a cold node ask a warm peer, as one that lacks payloads does.

Filling took at most seven minutes with the payloads in the page cache. On a disk with 6 GB free only a quarter of the sums were saved, since they stop at three times the node's reserve.

## What an independent reading found

It found no way to a wrong label, and four faults, each of which now has a test. A withdrawn hospital's values stayed in the sums. Under a quota the files kept their room while the log had none.
One file that hung held up its shard for good. And after the files had been deleted, a quiet shard was never saved again.
