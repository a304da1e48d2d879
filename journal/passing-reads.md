# A read is passed to an owner

## The problem

A node that did not own a shard copied the shard's whole list for each read, and sent it to an owner to be blended. So did every node with a cold store, for two shards in three.
That is 100 bytes a receipt, and both nodes hashed and compared it. Each call that overlapped another took a connection of its own.
If the owner was a second late, the node fetched every payload, which is seventy times the bytes. On fifteen machines 1,100 such fetches were waiting at one node.

## The options

| option | why not, or why |
| --- | --- |
| Keep sending lists, but only their changes | The owner would keep a list for each peer, and the asker would still follow a shard that it does not own. |
| Ask for the labels of a version number, and take the list from the asker's own state | The owner is nearly always at another version of a busy shard, so each read would be of an earlier one. |
| Redirect the client | Clients of release 0.3 do not follow, and a clinic would pay a handshake over its slow link. |
| **Send the query, and relay the answer** | The labels and the list come from one state, and the owner's own readers share the work. |

The first three were rejected by reasoning, and not built.

## Why versions still only increase

The asker passes its own barrier, and sends the index that it had then applied. The owner answers only from a state that has that entry, in the same incarnation, and while it is in touch with a majority.
Whatever the owner has applied is committed, so every later barrier covers it.

We first meant to send only the shard's newest number, which would seldom make an owner wait. But an erasure changes no number, and must stop the labels of an earlier version at once.

The asker checks the credentials, after its barrier. It sends who the list is for, and whose share of the processors and of the memory the work is charged to.

## Lateness

A late owner means the next owner, and then a refusal. A node fetches payloads only if no owner has taken the read at all: each is down, is catching up, or runs release 0.3.
A connection that falls silent counts as lateness, since a busy peer must not be taken for one that is absent.
An export is the exception. It blends four shards at a time and cannot ask again, so it fetches after the last owner has failed. It compares an owner's list with its own, byte for byte.

Release 0.3 asks for a service that is gone, and then blends for itself. So during an upgrade its reads of other nodes' shards are as dear as they were when an owner was late.

## One connection

Package `network/calls` numbers the calls on one connection to each peer. A caller that gives up says so, and the owner then drops the read from its queue, and does not send its answer.
Frames are not batched. At 500 calls a second to a peer, two are seldom ready at the same moment, and waiting for a second would only add delay.

## A recent version of a crowded shard

A site whose upload has just been replaced asks for the version that listed it. That copied all of the shard's slots, and used a second set of sums, which the first such read made from nothing.
Now the slots that have changed since are looked up, and the kept list and sums are moved back by those. The next read of the newest version moves them on again.

This holds the shard's turn, so it is done only while at most a sixteenth of the receipts have changed. Beyond that the whole rebuild costs at most sixteen times the changes.
The archive is searched once before the turn is taken, so that the readers of the newest version do not wait for the disk.
A reader who asks for an earlier list is still sent all of it, since `since` goes only with the newest version.

## Measurements

All of these ran on a few cores of a busy shared machine, with the data in memory. "Before" is 1a5faed8. No run broke a promise that the checker judges.

**Reads at any node.** Both clients go to a shard's owners, so the usual workloads seldom pass a read. For these runs the generator's readers were made to take the nodes in turn.
Six nodes in three zones had 130 shards of about 300 receipts, and 120 reads a second. The builds ran in turn, and the later one also has other work on blending and on the store.

| build | reads' processor time, s | the nodes' whole time, s | reads' p99, ms |
| --- | --- | --- | --- |
| before | 4.6 · 4.4 · 4.6 | 21.9 · 22.1 · 21.8 | 79 · 80 · 85 |
| passed and relayed | 3.0 · 3.3 · 3.4 | 18.8 · 20.1 · 20.0 | 72 · 89 · 67 |

With nine nodes and 330 reads a second, three cores were too few for either build.

**A recent version.** Of 10,000 receipts, 20 had been replaced since. Its labels took 1.3 to 1.4 ms, against 16 to 17 ms with only that step turned off. Each is the median of 21 reads, in three runs.

**Crowds.** `crowd.toml` ran once for 20 s, and once for 24 s with the leader killed for 8 s. The nodes and the generator had eleven cores together. These runs cannot say which change is the cause.

| run | counted a second | reads a second | p99, ms | longest gap, ms |
| --- | --- | --- | --- | --- |
| no fault | 5,396 | 2,999 | 512 | 606 |
| the leader killed | 5,396 | 2,999 | 435 | 488 |

**An upgrade.** Six nodes of release 0.3 in three zones were replaced one at a time, until five were new. After each step, all six gave the same bytes for each of eight shards.

## Blending less often on a warm store

*Wrong guess:* that sending lists was what held `province.toml` back. It was about 1% of the nodes' time there, since its readers go to owners. The cost was blending from nothing, because few shards' sums fitted.

Once the sums do not all fit, a node now passes the reads of a list of 64 or more to the shard's blender. These runs are of `small.toml` with a tenth of its shards, uploads, readers and memory for sums. Each is one run.

| design | reads' processor time, s | reads' p99, ms |
| --- | --- | --- |
| Each node blends for itself, and keeps its sums twice. | 9.9 | 212 |
| The same, with one copy of the sums of a shard that is seldom read | 7.5 | 225 |
| That, and reads are passed to the blender while the cache is short of room | 7.1 | 301 |
| *Not kept:* no passing, and a list is kept beside all sums, however short | 7.3 | 218 |

So passing gained little in this form, and costs a round trip. Dividing made room, which each node filled again with the others' shards; it pays only if the division lasts.
A comparison at full size on a quiet machine gave no result, because we had allowed its runs too little time.

## What is left

At a fifth of `province.toml`, where all sums fit, a read takes 780 µs, and reads are 13% of the nodes' time.

| part | µs | its floor |
| --- | --- | --- |
| fetching and adding the payloads that have changed, at each of three owners | 215 | a third of that, at one blender |
| voting, twice | 165 | the same, for as long as it is done twice |
| copying, testing and comparing a list that is too short to be kept | 190 | near 0, but keeping such lists gained nothing measurable |
| sending | 85 | 30 |
| the rest | 125 | not known |
