# Backups and exports

Both must be of one instant while uploads go on, and may take far longer than replaced uploads are kept.
All figures are my own, from a busy 32-core machine, with the nodes' data in memory.

## One instant, without holding up the ledger

An export could be done by the client alone: `GET X/shards` gives every number at one instant, and each version can
then be fetched. That breaks as soon as it takes longer than the window. So a node serves it, as one stream.

The node takes only the numbers under the lock, since copying 2.5 million receipts there would stop every upload
meanwhile. It then rebuilds each list, from the archive if the shard has moved on, and pins its payloads. The gap is
safe because a replaced payload stays for the window and 10 s more. If a node is slower than that, the export fails and
starts again; it is never wrong. Each list is rebuilt once more when its turn comes, since keeping them all took too much
memory ([full-size.md](full-size.md)), so an export must end within the horizon. A backup is a Pebble snapshot of the state, and the payloads that are live in it.

The other way was to stop collecting while a backup runs. At the target that keeps 175 MB more each second. Pins keep
at most the backup itself, and are let go shard by shard.

A pin here keeps nothing that is not here. The independent check saw a slow export break off at a node whose disk was full: it had never stored some payloads, and
its peers had freed them. A backup would have come out incomplete. So a shard of which the node lacks anything is now pinned at its other holders too, until the end.

Three nodes, `workloads/failover.toml` without its events at `--scale 0.4` (2,500 counted uploads/s, a 3 s window):

| | |
| --- | --- |
| `logitx backup`: 20,216 uploads, 150 MB | 1.4 s |
| `logitx export`: 4,000 shards; with `--uploads` | 1.1 s; 3.0 s |
| `logitx verify`, all shards | 2.2 s |
| `logitx create --backup` | 0.8 s a node |
| the uploads' p99 over that run | 49 ms, none missed |
| a backup whose reader stopped for 50 s | whole; restored, and `verify` passed |
| the same, with the pins taken out | 18,732 of 20,247 uploads missing |

`TestASlowReaderGetsWhatWasReplacedMeanwhile` keeps the last two rows true. Nothing near 18 GB has been tried.
The times are from before [API-7](bugs/API-7-export-outlasts-its-token.md), whose fix makes a backup about half as fast.

Checking an export that has no uploads asks for one version at a time, and took 39 s here, by when most were past
this 3 s window. An export that must stay checkable needs `--uploads`.

## Slow readers

A node served two exports at a time, since each pins a whole exchange. So two readers on slow links could keep everyone else
out for hours. The options were weighed, not measured:

| | why not |
| --- | --- |
| one export for each reader, or a place for the administrator | two slow readers still shut out all other readers |
| a least pace for everyone | a student on a satellite link could never export |
| a newcomer displaces a slow export | hours of its work are lost, perhaps again and again |
| spool the export to the disk | needs a bound of its own, and competes with uploads for the disk |
| a third place, lost by a reader that proves slow while two others are | chosen |

The two go on as before, and a third slow one is sent away within seconds, to try the next node. A reader that keeps coming
back only to stall can still get in the way, and has to be revoked. `TestSlowReadersLeaveRoomForAnExport` has the case.

## Numbering a new history

The first rule was that a restore adds one to the backup's history, with versions above `history * 2^40`. Restore the
same backup twice, as after a first attempt that went wrong, and both get the same history and reuse each other's
receipt ids.

| | why not |
| --- | --- |
| the operator gives the number | nobody knows it in a disaster, and a mistake is silent |
| count restores in `authority.json` | that file comes back from a copy in the same disaster |
| a random number | 13 bits fit under 2^53, and it must rise |
| the second at which it is declared | chosen |

Versions now lie above `history * 2^22`. No shard gains four million versions a second, so whatever an earlier history
issued is below the floor of a later one, and 2^53 is 68 years away. The price is that one machine's clock must be
right, once. A clock that is before the backup, or before its history, is refused. One that is set back to between the
backup and an earlier restore of it cannot be noticed.

All founders must agree on the number, which is why a restore has two steps, like `init` and `create`.

## Two things that the design had missed

- The restored state is in no entry of the log. With the usual first entries, a node that later lost its disk would
  replay the log and end up with an empty exchange. So a restored log begins *after* the state, which forces a snapshot.
- Sites keep their credentials only if the new cluster has the old authority. But nodes knew each other by the authority
  and a name alone, so a survivor of the old cluster, with its longer log, could have joined the new one. The cluster's
  id is now part of the handshake between nodes.

`TestABackupUnderLoadRestoresAsANewHistory` has both cases.

## Left out

Backups are full, and not encrypted; a tool such as restic does both better. They leave out replaced uploads, so after
a restore earlier versions have lists and no labels. `verify` shares the arithmetic of package `blend` with the nodes,
though not its cache: it catches a node that is wrong or lies, and the lab's checker catches a wrong rule.
