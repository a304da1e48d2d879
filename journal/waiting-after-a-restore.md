# What waits after a restore with no list

**The problem.** Without a list of revocations from level 2, a restored cluster cannot know how far the generation had got, nor what had been appended.
It answered as if nothing had happened. So a stale upload got a receipt (L-8), an old agent lost its model's date (SITE-96), and predictions counted for other classes and items (L-56, L-58).
Each has a twin with the same backup and the same requests, in which that answer is right. So no rule can answer both at once, and the doubtful request has to wait for a fact.

**The wrong guess** had been that a wait could never end, since no proof comes if the generation had stood still. But the absence of a later proof is a fact too, once the sites have been heard.

## The generation

An upload waits if it would be stale at the highest generation that the lost time allows.

| what ends the wait | outcome |
| --- | --- |
| Any later proof | Not built. A clinic that left soon after the backup would end it. |
| A later proof, and any half of the hospitals | Built first. In the test, one hospital that knew nothing and one that knew little ended it, and a stale upload counted. |
| Every site, and nothing else | Exact, but hundreds of clinics are always away. |
| **Every site; or half of the hospitals, each with a later generation; or time; or the operator** | Chosen. |

The time runs from the first site's call, because a new cluster may be out of the sites' reach for hours. It is one period, between 1 and 11 minutes: a running client pauses for at most a minute, and an idle one asks every ten.
The generation stands still meanwhile, and then lasts a whole period. Otherwise an upload at the bound would become stale by waiting.

The refusal is `unavailable` with the shard's number, and not `leap`. At `leap`, `flush` raises an error, whereas this wait ends by itself. With the number, a client goes on with its other shards.

In two tests of an agent with no proof and an absent hospital, the agent got its receipts after the minute: they took 78 s each.
There is no wait if the backup's generation could not have ended by the time of the restore.

## Classes, shards and validation sets

Only the operator knows whether what is appended is what was undone, so time ends nothing here. `exchange set --confirm-repeated` does, and so does an update of the client, wherever names or a manifest tell the two apart.

To hold back only the models from before the append was weighed. But a client of release 0.2 keeps an undone class's name for good, so its new models are for that class too.
To let an unpinned shard's uploads count, and end them at a later pin, would have needed no step of the operator's. It publishes wrong labels until that pin, and for ever if none comes.

## What it costs, and what remains

- An exchange whose generation had stood still takes no upload for up to 11 minutes, if the backup is older than the staleness bound and some site is away.
- An operator who repeats an append must now confirm it, for earlier clients, for those that send no `Logitx-History`, and for shards that no manifest lists.
- If only sites that come after the wait know of the last generations, a stale upload counts until they come.
- An override does not wait for the generation. Its node is mostly seconds behind, and can show only when its last act was, which may be weeks ago. So most overrides would be followed by a needless outage.
- A list from level 2 is taken at its word, however old it is.
- A site is heard once in an incarnation. One that shows a later proof in a later call takes the generation there, but does not count among the hospitals that end the wait. On a real node, two hospitals of four did so: the stale upload was refused, and fresh ones went on waiting. That only lets the wait run its time, and to count them would change the rules of level 2.
