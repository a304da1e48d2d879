# Never delete what could not be read

A node takes only a checksum mismatch for damage, and sets damaged files aside; after any other error it changes nothing and tries again.
Damage that it finds while running is mended in place, from memory or from a peer, so that the node never gives up its vote for it.

[damage.md](../docs/troubleshooting.md#damaged-files) says what a node does. This is why.

## The problem

Outside testing found that each store treated a failed read as bad data. The first three rows are its reproductions, which we ran again on the old code.

| store | one error | cost |
| --- | --- | --- |
| the log | a read fails at a start | the segment was deleted: 0 of 100 entries were left |
| the payloads | reads fail for one turn of the background loop | the segment was deleted: 1,484 of 4,000 payloads were left |
| the state | Pebble cannot open it, as when an older binary meets a newer format | it was set aside on every node at once, and the cluster stopped |
| the log | no file descriptor for a new segment | the node stopped, and said that its disk had failed |

The reasoning had been that a peer has another copy. That holds for a bad sector, but not for an error with a common cause: a storage network
that drops out, a limit on descriptors, or a rollback of the binary reaches every node in the same minute. Our tests failed every write in turn, and no read.

Looking for the same mistake elsewhere, we found six more:

- A segment of the log with an unknown format in its name was passed over, so the node took its disk for empty.
- The scan of a payload file that was open at a crash took unreadable parts for zeros, and then wrote an index without them.
- A rollback marker that could not be read counted as absent, and was then written over.
- `create --backup` took a directory that it could not list for empty, and went on to remove it.
- A state whose marker file was gone was deleted.
- Pebble takes a bad record anywhere in its manifest for a torn end, goes back to an earlier list of tables, and deletes the later ones.
  We now check the manifest first: a bad record with a good one after it is damage.

The Python spool and the backup commands already stop with the error, and delete nothing.

## A payload that cannot be read

| option | why not |
| --- | --- |
| Retry a few times, then call it missing | Any number of tries can be outlasted, and "missing" is evidence towards declaring an upload lost. |
| Return the error and remember nothing | A sector that never reads again would count as a copy for ever. |
| Stop the node | One bad sector in 18 GB would take a node out, and a common cause would take all of them. |
| **Keep it as a faulty copy** | Chosen. It counts as missing for repair and for `status`, and as present for deletion and for the inquiry into lost uploads. |

No timer decides that an error is permanent, because nothing needs to: the faulty copy is let go only once another has been synced.
The price is that an upload whose only copy never reads again keeps its shard without labels until it is replaced or expires, or an operator acts.

At a start we do stop, after 30 s of trying, if a file without an index cannot be read. Nothing else says what it holds, so the node could not answer
truthfully whether it lacks a payload.

## A bad sector in the log, at a start

At first a node did not start while any part of its log was unreadable. Torture (seed 710059) showed the price: one bad sector and a power cut of all three nodes
stopped the cluster, because rebooted nodes wait to hear from every voter. The old code would have gone on, by taking the sector for damage.

We considered letting such a node tell the others that its disk is lost, while it leaves its files alone. That is not safe. If a second node has been rolled back, the
two others would elect a leader without receipts that the unreadable disk still holds, and a passing error would have caused it.

So a start now reads around the sector, and goes on if the records after it prove that nothing in it is needed. That is so for spare segments and for entries that the state has.
If the sector is needed, the node still does not start, and the cluster still waits. `status` cannot know that before something reads the sector.

## A damaged state

The node used to set the state aside and start again with no vote. If it found rot while another node's disk was being replaced, two of three
nodes had no vote, and the cluster stopped for good, although every log but one was intact. We first guessed that this also happened when the
wiped node's own snapshot came across the rot. It does not: by then that node has been readmitted, and can vote. So a scrub alone would have made things worse in one
way, by finding damage at moments when nobody had.

| option | why not |
| --- | --- |
| Add a scrub, and keep the restart | A node that finds damage beside a lost disk still stops the cluster. |
| Restart only once every other node is in sync | Two damaged nodes can both see that at once. And the rebuild is a long time without a vote. |
| Have the leader push a snapshot, as Raft does | It is older than what the node has applied by the time that it arrives, and a machine never goes back. |
| **Stop applying, and ask a peer for a snapshot at or after that entry** | Chosen. Raft is not involved, so the log and the vote are untouched. |

The node takes the snapshot only once its own log has committed that entry, so the state is one that it would have reached by itself. A damaged leader first
hands over, since it can give no snapshot. In one run of the test below, with 1,200 uploads on a shared 32-core machine, the damage was found at 0 s, the lead had passed
at 1.0 s, and both nodes were whole at 1.2 s. We have not timed it with a state of gigabytes, where it costs what any snapshot does.

The log needed less. All of it is in memory, so one write that replaces it cures any damage.

`Restore` could also return an error after it had switched databases, if the old one would not be removed. The node then saved the old state's
changes into the new one. Now the new rows are loaded before the switch, and nothing after the switch is an error.

Pebble does not say reliably whether an error came from the system or from a checksum, so the state's file system remembers every failed read, and
an error counts as damage only if there was none. We first looked only at reads that failed during the call. Torture (seed 710034) found that Pebble hands an error from its
background work to the next caller, so a start that should have been tried again gave up. Now any failed read since the database was opened counts.

We also thought it enough to begin the whole start again after an error. But with 3% of reads failing (seed 589410503), two nodes tried for 20 s and never got through,
since a start needs every one of its reads to succeed. So each read that a start depends on is now tried five times first.

## The scrub

It read through the page cache, and so read 0 bytes from the disk for a file that was cached. Evicting each file before reading it would have fixed that, but would
have emptied the cache of the payloads that readers use, four times a day. Direct reads leave the cache alone, and have a second use: when the disk is wrong and the
cache is right, the payload is written again from the cache, with no peer.

## Set-aside files are never deleted

We considered a limit, with the oldest going first. But on a lone node a damaged state is all that there is, and it is also the largest thing that can be set aside. Any
limit that is worth having would delete exactly that. So the space is reported, and has an alert.

## Tests

```sh
go test ./internal/payload ./internal/fsm/state ./internal/ledger/logstore     # each read of a start failed in turn, and each step of a restore
go test ./internal/payload/replicate -run 'Rot|ScrubMends|Outlives|ErrorsAtEvery'   # real processes
logitx torture --only 'random|unreadable|rot'
```

The first 64 random schedules with the new faults found the first two defects above that name a seed. After those fixes, 40 more passed, and so did 52
from a build that gave every schedule 4 to 12 faults of reading and a quick scrub, 12 of them with zones. The third defect showed in one of three runs of a build that
also challenges `status` while only some reads fail. With its fix, that seed passed six runs of six, and `unreadable/3` and `rot/3` three each. All ran on a shared 32-core machine.

We have not tried a real failing disk: the errors are injected above the kernel. The exception is the shortage of descriptors, which we also tried with `ulimit -n`.
