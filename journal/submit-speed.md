# A full pass, the agent's reading, and verify

All figures are from three cores of a busy machine, whose disk took 0.4 to 1.6 ms for a synced write. Releases ran in turn.

## A full pass

The aim was a pass five times quicker than release 0.3's, with no upload less safe. `submit_many` meets it at the median, and `submit` alone misses it.

A profile of 1,000 shards of 500 x 14, offline, gave these times for one `submit`. A running sender added about 1.2 ms.

| step | ms |
| --- | --- |
| the commit, in which SQLite syncs the journal three times, the folder and the file | 1.3 |
| connecting, reading the schema, the statements and closing | 0.6 |
| checking, rounding and packing | 0.35 |
| locks and the rest | 0.35 |

| option | result |
| --- | --- |
| Many shards in a commit | Chosen, as `submit_many`. It commits after its first shard and then every 0.1 s, so a slow generator's shards do not wait for the pass to end. |
| Keeping the connection | Chosen. It saves about 30% of `submit`'s processor time, and is nearly all of the gain in the middle column below. |
| A write-ahead log | Not built. Release 0.3 takes one for a sign of 0.2, and it would bring back [LIB-1](bugs/LIB-1-copied-spool-loses-uploads.md). |
| A file of appended uploads in front of the database | Not built. One sync and the packing come to 0.7 ms, so by arithmetic it gains at most four times offline. A site that went back to 0.3 would not see uploads that were still in that file. It is the only way that we see to make `submit` itself much quicker. |
| Fewer syncs in a commit | Rejected, since a loss of power could then damage the file. |

[LIB-26](bugs/LIB-26-spool-shared-with-0-2.md) came from cached pages, so the kept connection drops its pages after each use.
It is replaced when the file's header has changed or a use has failed. It leaves SQLite's exclusive mode, so that each use looks for the journal of a killed process.

Seconds until the last answer, or until the last call returned when offline, from `python -m lab.submit_rate OLD_PYTHON NEW_PYTHON`:

| pass | 0.3 | `submit` | `submit_many` |
| --- | --- | --- | --- |
| 4,000 shards of 500 x 14, logits | 22.6, 16.3, 18.4 | 15.0, 11.2, 12.1 | 3.2, 3.1, 3.8 |
| 1,000 of those, probabilities | 10.3, 11.1, 4.8 | 9.3, 4.6, 3.3 | 1.2, 1.0, 0.9 |
| 1,000 of those, logits, offline | 3.2, 3.3, 3.0 | 2.7, 3.1, 8.7 | 0.23, 0.27, 0.34 |
| 1,000 shards of 20 x 3, logits | 13.1, 6.3, 9.7 | 5.3, 4.4, 5.3 | 0.53, 0.48, 0.49 |

The run of 8.7 s used 2.2 s of processor time, so it mostly waited. `submit_many` is now bound by the interpreter: 0.25 ms a shard offline, and 0.9 ms with the sender beside it.

## The agent's reading

The profile was flat, and the decoders were not the trouble. With a nearly free backbone, one core read 926 JPEGs of 224 pixels a second, and three cores read 403. For tiny arrays it was 2,242 and 1,174.
The likely cause is that each small call gives up the interpreter, and has to wake another thread and wait for it.
Where threads begin to pay depends on the machine and the files, so the agent times both ways, a shard at a time, if an item takes under 5 ms of processor time.
It also reads a JPEG's last pixel without copying the image, and works out an item's path and key less often. Those were not timed alone.

| items a second, from `python -m lab.read_rate --items 5000` | 0.3 | now |
| --- | --- | --- |
| JPEGs | 447, 380, 549, 640 | 841, 692, 910, 986 |
| tiny arrays | 1,263 | 1,840 |

The outputs are the same, bit for bit. This is still far from a GPU's appetite. More would take processes in place of threads, which was not built.

## Verify

An export without uploads was checked with one request for each shard, at 20 ms each. An auditor may have only one such request open, so they cannot overlap.
Now one cut checks every version that is still the newest, and only the others are asked for singly. The cut is left once it has given 100 more versions in vain than useful ones.
For 2,000 shards of two sites on three nodes, `python -m lab.verify_rate` gave 39.8 and 39.4 s with 0.3, and 0.8 and 0.8 s now. A third pair was cut off by a time limit.
A version that has been replaced since the export still costs 20 ms.
