# Upgrades: a level in the ledger, and fixtures that the old release wrote

## The problem

Every change of format had stranded every cluster and backup: the state's format rose seven times in three days. Worse, two commits with equal
format numbers could not run side by side. In an earlier experiment, three nodes of 1063c5e5 gave an exchange its first validation set, and one was then
upgraded to 14aac4f5. It diverged within seconds, and stayed so with the old build back. Commit 0a1235c0 had made an existing command set a hashed field.
The pinned hashes did not notice, since they pin the encoding and not what commands do. Nodes replay their logs at every start, so an act from before the upgrade was enough.

## What was chosen

The ledger holds a level, and every changed rule depends on it. [docs/design/agreement.md](../docs/design/agreement.md#levels) has the protocol.

| question | options | choice, and why |
| --- | --- | --- |
| How does a node learn the others' releases? | In the reports that replicas send ten times a second, or by the poll that `status` uses. | The poll. A report can be from a process that has since been replaced, so it would need rules about age. A poll is answered after the request began, and 14aac4f5 ignores the new fields. The ledger's messages did not change at all. |
| Where does the founding level come from? | The build that runs `create`, or the node's file. | The file. The first version took the build's, so founders that were created by two releases would have had different first entries. The log hash leaves out the data of term 1, so only the state's hash would have shown that. |
| What does a void finalization do? | Nothing, as other void commands. | It is remembered. 14aac4f5 stops when it decodes the command, before it could find it void, so going back is over either way. All checks therefore come before the proposal, and `upgrade status` tells the truth afterwards. |
| Should nodes first promise on their disks not to go back? | That closes the milliseconds between a node's answer and the commit. | Not built. A finalization that failed halfway would leave some nodes unable to go back at level 0. A node that is taken back in that moment only stops, and the command names it. |

14aac4f5 stops at the command with a panic that says to run the later release. If it has an empty disk and is sent a snapshot, it refuses that for as long as it runs, and `status` says why.

## The fixtures

Hand-written expectations would repeat the mistake, so the old release makes them. Each kind catches something that the others miss.

| fixture | why |
| --- | --- |
| A disk of three nodes' history: lost uploads, a late validation set, scores, expiry, erasure, a staged import, an override | The new build replays it to the entry of a backup that the old one took, and must have the very same rows. |
| The disk of a restored cluster | A node flushes its rows only when it trims its log, so a small disk has none otherwise. It also has `BeginHistory`. |
| A disk with few voices, and one exchange with 20 hospitals | Means, trimming and groups of hospitals occur in no version of the others. |
| The old node's answers for each disk, with the labels of every version | Labels are not part of the state, so no hash covers them. |
| Six random logs of 1,000 commands, with the hash after each | A real cluster would need full disks to record `RecordTurnedAway`, and luck to have entries in doubt. |

Three planted bugs are caught: undoing the change of 0a1235c0, changing the decay by a sixteenth, and giving old versions the vote of level 1.

The first fixtures were weaker than they looked. A version that is asked for by its number comes without labels by default, so only the newest versions' labels
were compared, and none after finalizing. The planted change of the decay was caught all the same. Coverage showed the gap: no test had reached the plain mean or trimming.

The archives have no private keys: the tests issue certificates for the old cluster's id, so nothing expires.

The rolling test restarts nodes eleven times, by SIGTERM, SIGKILL and a clean reboot. On three cores that took 16 to 18 s, with about 1,900 receipts and no violation.

## Backups of 33f31e5

Their rows needed little: a seal for each archived row, and the sum in the head. The labels were the difficulty. That release did not trim
the clinics, so where few voices are skilled the same list gave other labels, and a number must keep its meaning.

| option | why not |
| --- | --- |
| Give each shard a new version at the restore. | Every version adds or ends a receipt. Loading, rebuilding earlier versions and the checker all rely on that. |
| Refuse the labels that would differ. | A shard's newest version could not be read until its next upload, and exports would fail. |
| Refuse such a backup. | It is the only way forward for that cluster. |

So the state remembers the number below which versions are not trimmed. That is a saved field, so such a cluster starts at level 1. The same switch verifies that release's exports.
The first fixture had four good hospitals, was never trimmed, and would have passed with no switch at all. It now has an exchange of four clinics in two regions,
and a test shows that the two rules differ on it.

## Pinning level 1

Release 0.2 had no fixtures, so nothing held its rules. Three fixes to restores changed them unnoticed, and would have split a cluster during its upgrade.

Commit 16fe8aef has now written the same kinds of fixture, and also a list of revocations and an agent's folder. Its 16 random logs have 16,000 commands of every kind, and run 73% of the statements of `internal/exchange`. Most of the rest only reads.
They pin each command's outcome as well as the hashes. Half of them begin with a restored state whose list is still to be applied, so the old way of applying lists is held too.
Three changes to level 1 were planted, one of them only in the words of a refusal, and all were caught. `make planted-bugs` keeps them.

Three guesses were wrong:

- The saved rows are not a function of the log alone. The head notes how large the archive was at the first save, so the replay saves where the old release did.
- Release 0.2 saves its rows when it stops, so its disk has no log beyond them. The test deletes the rows, and replays the whole log.
- That release knows when its files are copies, so the tests vouch for a move, as an operator would.

The agent's folder has two models, but no hold. There is none from release 0.1.

## Pinning level 2

Commit e5761b12 wrote the fixtures of level 2, with the same script as for level 1. Its random logs go through two restores or overrides each, with a list, an older or corrected one, or none, and sites then send again what was undone.

To see what they hold, we turned off each of the 53 tests for level 2 in `internal/exchange`, one at a time. The first logs caught 30. More seeds caught others and lost some, so one written log now has the rare cases, and 38 are caught.
Of the other 15, 13 write lists, prepare a restore or check a request before it is proposed, and one has the same refusal behind it. The last thins predictions of over 32 MiB at an append, and is not pinned.
Eight planted changes of other kinds, such as a wait of 61 s in place of 60, are all caught; two of them only since the written log.

The tests of these fixtures pass with the clock 1,200 days ahead, and 200 days behind. The archive has 2.8 MB.

Commit 80eb5a67 later wrote that archive again. Its random logs were drawn once more in a clone of that commit, and came out the same byte for byte.
The disks cannot be made twice alike. But that release's own `verify` accepts the backups and exports, and the recorded answers have no field of a later one.

## Pinning level 3

Commit e1fc4b99 wrote the same kinds of fixture, in 2.1 MB. It added a log backup with the result of its replay, uploads in every encoding and stored form, and the memberships in which a zone's vote moves.

We turned off each of the 27 tests for level 3 in `internal/exchange`, and the logs caught 22. Two of the others only choose the words of a warning, and three prepare a command before it is proposed.
That looked complete, and was not: most rules of level 3 depend on a new field, and never ask for the level. Of 35 changes that we planted in such rules, the first logs missed 13. Written logs now catch 12 of those, and the disk's answers catch the last.
Five more were planted in formats, the replay and the quorums, and all were caught.

Not pinned are the messages between nodes, which the next release must test against this one's program, and what a leader only proposes, such as the audit's mutes and the plans that balance a zone.

## The upgrade from 0.3

`make check-upgrade` takes 100 s with three nodes and 285 to 390 s with six in zones, on two cores of a noisy machine, so it is not part of `make test`. Release 0.3 fills an exchange with scores, an audit, two kinds of mute and an erasure. Every node is then asked for 679 answers after each step: an installation, a wiped disk, going back, and finalizing while the leader is killed. None differed.
With zones, the simulated sites got 19,885 receipts meanwhile, and the Python clients and agents of both releases 1,116.

The first version killed the leader at a random moment, by which the command had already ended. The kill now comes later at each try, until the level has risen.

Release 0.4 has every command, flag and public Python name of 0.3. The commands of 0.3's README and guides that need no installed service were run against it, and so were the programs of its Python guide and the eight tests of its example scripts. A restore now needs `logitx open`, as the changelog says.
An agent of 0.3 worked in an exchange with groups, a sensitivity and pinned features, and its folder went to the new agent and back.

Not checked were the Debian package's upgrade, systemd and containers, five nodes, a store that is larger than memory, and the guides' commands that change the members.
