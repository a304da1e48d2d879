# Shards that cannot be stored

With zones, a node keeps a separate line of batches for each set of owners, so a shard whose owners have failed holds up no other shard.
When too many of a set's owners have stored nothing for a second, the node refuses its uploads at once, and goes on saving a few of them in the background.

## The problem

Outside testing ran 6 nodes in 3 zones, with one owner of the odd shards dead and another catching up or stalled. One site retried one upload
of an odd shard. Of 400 uploads to healthy shards, 353 took over a second, with a median of 4.5 s (an earlier experiment, not repeated).
Only owners that were silent or full had been recognised. An upload waited behind a blocked one in four places:

1. A batch was saved as a whole, for up to 8 s.
2. Batches were proposed in one order, so the later ones waited too.
3. The answers of one request are written in order, and a node reads only 512 frames ahead of them.
4. An upload that waits holds some of the node's room for uploads, which all sites share.

## Options

Only the last was built. The others were weighed by reasoning.

| Option | Why not, or why |
| --- | --- |
| Recognise more kinds of failed owner, from heartbeats | A stalled disk sends heartbeats, and the next kind of failure would be missed again. |
| Split a batch once some of it has been saved | Every healthy upload pays the time that we wait before splitting, and a site's later revision can overtake its earlier one. |
| Answer frames out of order | It cures only the third place, and clients rely on the order. |
| Refuse after a second, and forget the upload | An owner whose syncs take longer than that would never give a receipt, where it used to give one slowly. |
| **A line for each set of owners; refuse at once while a set is blocked, and keep saving 2 MiB of what was refused** | The first two places vanish with no timer at all. The copies tell us when the owners are back, and a retry finds the receipt that a slow owner made possible. |

A cluster without zones has one set, which is never blocked: there is nothing else for its uploads to hold up.

## Measured

One request of 1,100 frames that alternate between blocked and healthy shards, on a shared 32-core machine. Single runs of
`go test -v ./internal/payload/replicate -run CannotBeStored`:

| One owner is dead, and another is | Before | After: the first request | After: later requests |
| --- | --- | --- | --- |
| stalled | 24.0 s, and healthy shards were refused too | 1.06 s | 40 to 51 ms |
| catching up | 24.0 s, and healthy shards were refused too | 1.05 s | 39 to 45 ms |

These are from the first rule for noticing, described below. With the present one, on a much busier machine, the first request took 1.1 to 1.5 s and the later ones 59 to 150 ms.

## Slow is not stalled

At first a set was blocked whenever one save took over a second. A torture schedule on 9 nodes with narrow links, on a machine with a load average
above 200, then had a gap of 4.3 s before any fault had begun. Its record shows saves slowing down, then refusals, and then over 500 abandoned attempts
in each half second, as clients left one node for the next and sent everything again. We cannot tell how much of that gap was the machine's, but the refusals
can only have made it worse. Now an owner is stalled only if it has synced nothing at all for that node in the last second, at two looks in a row.
`TestOwnersBehindCrowdedLinksAreWaitedFor` fails with the first rule.

## The client had the same fault

The Python client sends its oldest upload first, and after any refusal goes back to one frame at a time. So one blocked shard kept a site's
whole spool waiting for as long as the owners were down. A refusal that concerns only some shards now names the shard, and the client
holds such shards back, sends the rest, and tries one of them now and then. The Go client, which only the lab uses for uploads, still leaves
a node at any such refusal.

## What it costs

- In the second that it takes to notice, frames behind a blocked one in the same request still wait, and so can others if the blocked ones use up the room.
- Owners whose every sync takes over a second can now cause refusals, which clients retry, where they used to cause only waiting.
- A node proposes one record for each set of owners that has uploads, not one for all. The ledger still syncs them together.
