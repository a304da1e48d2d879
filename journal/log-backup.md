# Back up the log, and restore by replaying it

[The design page](../docs/design/log-backup.md) has the rules. This page says why.

## The problem

A restore rebuilt lost history from a backup, a list of revocations, the operator's memory and what sites sent again. It needed a rule
for every field, and each rule left a remainder: L-8, L-44, L-56, OPS-25, OPS-35, OPS-50, OPS-53, OPS-55, REC-21, REST-13, REST-14 and REST-31.
`State.Apply` is already exact for all of them. To save only the administrator's commands would not do, because generations, erasures
and mutes depend on which receipts existed. So every command is saved, at 56 bytes an upload, and no payload, which has some kilobytes.

## Declaring the losses

A replayed state has receipts whose payloads were never saved. The case below is the worst: the log has replaced all 2.5 million uploads of
its full backup. Three nodes shared four cores.

| option | outcome |
| --- | --- |
| The nodes' ordinary inquiry | 171,445 losses in the first 150 s, so about 36 minutes for all. Each round takes 8,192 payloads and goes through every slot, and the repair asks the peers for all the rest in between. The audit log had 15,000 new lines by then. |
| End the receipts in the replay | Not built. A loss makes a version, and the lost cluster may have given that number to another. |
| Mark them in the backup, and end them in the command that begins the new incarnation | Chosen. Healthy 35 s after the start, of which 5 s load the state. The rules alone take 8 s of one core. The audit log gets a line for each site. |

The marks are a bit for each live receipt, 312 kB in all, and are gone before the first tick hashes the state. The first option's code is
the inquiry, which stays for lost disks. An inquiry could also open in a provisional incarnation, which level 3 forbids.

A replay of those 2.5 million uploads takes 24 s: 11 s for the log, of which 7 s are the rules, and the rest to load and write the state.
It is not on any receipt's path, and copying real payloads takes longer, so it was left at that.

## Confirming an act

The node could simply answer "in force, but not yet saved" until the follower has the act. For the commands, that failed on paper in two ways.

- `admin rotate` repeats its request with a token that the first try has ended. It gets `bad_token`, finds that the new token works, and would have reported success.
- `admin recover` would have left the new token in a side file. With the follower down, nobody could then have run `--unfollow`.

Mending each command would have left the next one wrong. So the commands' client asks the node not to wait, notes the acts that are unsaved, and
waits once, after the command has done its own work. Other programs get the plain answer, which is safe without their knowing anything.

## The folder

| choice | why |
| --- | --- |
| Each batch is its own age file | An age stream cannot be synced before its end. This costs about 200 bytes a batch. |
| Heads are in the clear | The follower has no secret key, and must resume after a kill. |
| The log is followed while the full backup is taken | A node keeps 64 MiB of log, which lasts 45 s at 25,000 uploads a second. A full backup takes longer. |
| Nodes hold no log for a follower | A dead follower would cost every node up to 512 MiB of memory, and a longer restart. A gap costs one full backup. |
| Each record says whether it may have confirmed acts | Otherwise a replay could not tell a chain that has lost its full backup from one that never had one, and would quietly use an older chain. |
| A restart begins a new segment | Nothing then follows a torn end, and no synced byte is written twice. |

## What the seeded restores found

`TestARestoreFromALogThatIsCutAnywhereUndoesNoConfirmedActAndGivesTheSameLabels` draws every kind of command, cuts the log at any byte, and
has the sites send again in any order.

- It fails without the fix of [REST-101](bugs/REST-101-a-lost-upload-returns-with-no-weight.md).
- In 28 of its first 300 seeds, an upload from after the cut revived a score that had lapsed before it (REST-31). That rule exists for restores that know nothing
  of the lost uploads. A replay now notes which scores had lapsed at its end, and those stay lapsed.
- Five other failures were the test's own. It expected a shard's old half-life, which any new version gives up.
