# Only the ledger can say that an upload is lost

A payload that a node cannot fetch stays missing, and keeps that node out of sync, until a command in the ledger declares it lost.
That command needs two answers from every member of the current membership, and the same bytes from a site cancel it.

## The problem

A payload that is damaged on every disk must not keep every returning node fenced. So each node used to give a payload up once
every peer that it knew of had answered a fetch without it, and from then on counted it as present. Outside testing found two faults in that.

- **A node can know of too few peers.** The founder of a grown cluster, once wiped, replays the log from the time when it was the
  only member. It found nobody to ask, gave up every payload, and said that it was in sync. Our test of this saw it say so while it
  lacked 1,000 of 1,000 payloads. In the earlier experiment, which we did not repeat, wiping each node in turn then lost between
  2,600 and 3,900 of 8,000 uploads.
- **Giving up mended nothing.** The receipt stayed in its shard's list, so the shard's labels and every full export failed until it
  expired. Nobody was told which site it belonged to, and a retry got its receipt while its bytes were thrown away.

Neither the simulation nor torture could see the first. The simulation had a stand-in that asked the true members for payloads,
and torture never founded a cluster with one node.

## Options

We built only the last of these. The others were ruled out by argument, and two of the arguments became planted bugs.

| option | why not |
| --- | --- |
| Keep giving up, but only once the node has caught up with the log | It cures the first fault alone. Nodes could still disagree, and a shard's list cannot change without the ledger. |
| Ask every member once, then commit the loss | A payload can move to a member that has answered, from one that loses it before its own answer. A site's retry can also be answered between the last answer and the commit, and then be lost all the same. |
| Have each member commit its own answer | Every member would have to get proposals through, those that are still fenced too, and the answers would all be state. It is no safer. |
| Cancel a round by counting retries, with no list of payloads in the state | Any retry of anything would cancel every round, and a new receipt with the same content would cancel none. |
| **Ask, commit the list, ask again, commit the loss** | Chosen. `internal/payload/inquiry` has the argument. |

Some smaller choices:

- **Any node holds rounds, not only the leader.** With zones, only a partition's owners know that one of its payloads is missing.
  Each node has an inquiry of its own in the state, so three nodes that miss the same payload do not cancel each other.
- **A node holds rounds before it is in sync.** After a power cut, every node may be waiting for the same payload. This also
  removed the rule that a sole voter is in sync whatever it lacks.
- **The ledger numbers an inquiry.** A proposal can be applied twice. If the node chose the number, a late repeat of the opening
  would put back a payload that a retry had struck off.
- **An override writes off the nodes that did not answer it,** and no others. Excusing every node that has yet to rejoin would
  have let a short pause lose uploads that the dry run had found and had not counted.
- **A retry is stored again only if no copy can be read,** here or at a peer. Storing every retry would give a site a way to
  write without limit. Asking only the node's table would miss a copy that has rotted unnoticed.
- **The Python client sends a lost upload again under its revision plus one.** A revision above all of the site's would make a newer
  model's upload for that shard `superseded`. The validation predictions go again too, since a score belongs to a revision.

## What we measured

On a shared 32-core machine that was very busy:

| what | result |
| --- | --- |
| a single node with all of its 12,000 payloads deleted, from its start until it is in sync (two rounds; one run, under the race detector) | 4.1 s |
| both commands of the largest round, 8,192 receipts among 634 sites and 4,000 shards, during which the ledger applies nothing else | 89 ms |
| simulation: grow from one node, and wipe each in turn | 2,000 runs, no violation |
| simulation: the random faults, while copies rot on any number of disks and sites send again | 2,000 runs; 13,288 of the 14,988 payloads that rotted somewhere were declared lost, none wrongly |
| simulation: the random faults as before, with the real accounting | 1,500 runs without zones and 1,500 with, no violation |

```sh
go test -race -v ./internal/payload/replicate -run MoreLosses
go test ./internal/exchange -run xxx -bench DeclareLost -benchtime 10x
go test -v ./test/simulation -run 'Grown|NoDisk' -seeds 2000
go test -v ./test/simulation -run Sabotage
```

The simulation finds each of three planted bugs within a second: the old giving up, a round that counts under any membership, and a
second answer that only repeats the first.

## Wrong guesses

- We expected the simulation to find the old defect as soon as it used the real accounting. It did not, in 3,000 runs. Its repair
  still asked the true members, it applied a backlog in one step, and later uploads kept the node waiting for a fetch that brought
  everything. It now asks the members that the node has applied, and its runs include slow replays and quiet clusters.
- The first version declared a loss 55 ms after a read had found the damage. That is correct, but a copy that is still in a socket's
  buffer is in no member's queue, where the second answer would wait for it. A payload must now have been missing for 2 s.

## What is left

- A copy that can never be read is not a lack, so it keeps a loss from being declared until its disk is replaced.
- The simulation has its own copy of the order of a round's steps, and of the two answers. Those parts of the real node are covered
  by the tests in `internal/payload/replicate`. Its clock never moves, so it never collects a payload.
- If the content of a replaced upload is lost, the labels of the earlier versions that list it are refused as `unavailable`, and
  not as `too_old`, until its payload retention would have ended. The archive has no way to mark it.
