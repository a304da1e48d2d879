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
