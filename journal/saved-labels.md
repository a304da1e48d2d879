# Labels that outlast a restart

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
The other savings start from the sums in memory, so that one also compares its labels with theirs, and drops them if they differ.

## Why sums as well as labels

On an ordinary day each shard changes every 25 s, so labels alone would be out of date before a node had rebooted. Sums are 290 kB a shard with eight pools of clinics, and 1.1 GB in all.
They are saved again once a sixty-fourth of the list has changed, at 8 MB/s at most, in a quarter of the saver's time, and not while the node is busy.

## The first measurements

One node on an 8-core VM held the 2,536,000 uploads of `full-size.toml`. We killed it, dropped the page cache, and limited its disk to 125 MiB/s and 3,000 IOPS. The times begin when it was ready, 5 to 11 s after its start.
The reader asked for 64 shards at a time, with eight requests at once. Each figure is **one run**, at `6915255`, and the labels were not compared with a recomputation.

| meanwhile | all labels | `logitx export` |
| --- | --- | --- |
| nothing is uploaded | 1.8 s | 8.7 s |
| 160 uploads a second go on, before and after | **60 of the 63 requests in 99 s,** when we stopped it | **2,027 of the 4,000 shards in 100 s,** when we stopped it |

Sums were then 515 kB, and saved half as often. **So the aim of 30 s was met only for shards that have not changed since they were saved.** Under an ordinary day's uploads reading is about eight times quicker than the estimate and exporting four times, and both are still far too slow.
We did not find out where that time goes. Reading the sums must take 16 s, and each change since costs two random reads. The next things to try are to count those reads, and to let a cold node ask a warm peer, as one that lacks payloads does.

Filling took at most seven minutes with the payloads in the page cache. On a disk with 6 GB free only a quarter of the sums were saved, since they stop at three times the node's reserve.

## While uploads go on

We counted the disk's reads. Its 3,000 operations a second were the limit in every run, and most went to payloads. There were two causes.

1. **Stale sums.** Each upload that was replaced since the saving costs two reads. Totals are now saved with only the bytes that they use, so the same rate of writing keeps them half as stale.
2. **Payloads that had been swept.** `full-size.toml` keeps a replaced payload for 3 s, where the default is 30 minutes. One that could not be subtracted made every pool with a change start again, at 80 reads each.
   Now only its own pool does. And a segment that is more than half needed is no longer swept while the disk has room: that freed only rows of the table, as the bytes stayed on the disk.

Each series is one node on an 8-core VM, with 2,536,000 uploads and 160 more a second. The values were realistic, 12 GB in all, since incompressible ones left the VM's disk too little room for sums.
For each run we killed the node and dropped the page cache, with the disk limited as before. The times begin when it was ready, 5 to 7 s after its start. Runs were three to ten minutes apart, so the saver too mostly had a cold cache.
The labels were not compared with a recomputation. Every run is here, in order, but for one in which our script did not repeat the requests that were refused as overloaded.

| build | half of the uploads on a Zipf curve, as in `full-size.toml` | all spread evenly |
| --- | --- | --- |
| before | | read 25 s, export **32 s** |
| smaller sums | read **42 s,** export **89 s** | export 21 s |
| only its own pool | read **45 s,** export **52 s** | read **31 s.** Then, once the first segments had been swept, **12 of 63 requests in 120 s** |
| no such sweeps for two minutes after a start | read 17 s, export 18 s | read **57 s,** export **75 s** |
| **no such sweeps at all** | read 17, 18 and 17 s; export 18, 18 and 19 s | read 18 s, export 22 s, read **48 s** |

*Wrong guess:* that only the sweep after a start mattered. Sweeps on the running node took what the saver had to subtract, and it fell behind. That design is the commit "payload: after a start, put off sweeps that would free no space", and the next change to the sweeps removed it.

**So the aim of 30 s is met while the disk has room for sums.** Before the last run the free space had fallen below 6 GiB, where a node stops saving them, and we take that to be why it was slow.

We did not build the asking of a warm peer. It would do nothing after a power cut of all nodes, and the sums now suffice. It is still the only way for a disk with no room for them.
Nor did we append the changed payloads to the sums, which would save at most the reads that are left. Both saved forms stay: labels alone are read in 2 s when nothing has changed, and fit where sums do not.

**Not measured:** a node that has run for so long that many segments are less than half needed. Those are still swept, so with a retention of seconds some pools will start again. The oldest node here had run for 77 minutes.

## What an independent reading found

It found no way to a wrong label, and four faults, each of which now has a test. A withdrawn hospital's values stayed in the sums. Under a quota the files kept their room while the log had none.
One file that hung held up its shard for good. And after the files had been deleted, a quiet shard was never saved again.
