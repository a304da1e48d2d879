# Restored disks, and power cuts beside a dead node

## The problem

The rollback marker was a node's only evidence about its disk. That left three bugs, which were all filed as impossible to fix:

- A disk that was restored with its marker lost a receipt ([KNOWN-B5](bugs/KNOWN-B5-restored-with-its-marker.md)).
- A founder that was restored from before the cluster grew served alone ([KNOWN-B4](bugs/KNOWN-B4-sole-voter-answers-from-an-old-disk.md)).
- After a power cut beside a dead node, two good nodes waited for good ([OUT-3](bugs/OUT-3-power-cut-beside-a-dead-node.md)). The only way on was an override.

A review pointed out that the argument for "impossible" needs a restore that leaves no trace, and that the tests themselves copied files, which leaves one.
It also found that three nodes which had all returned waited for as long as one link was down. [docs/design/fence.md](../docs/design/fence.md) has the rules that came of it.

## The default

An earlier experiment let every node resume on the evidence alone. Two real nodes of three then gave a receipt 3.9 s after their start. In 1,000 simulated runs with restores that the anchor could not see,
none broke a rule, where simply trusting a rebooted disk broke 23. But a scripted case lost a receipt that the full roll call keeps: an image is made of B while C is away, and is restored while A is down.
We kept the full roll call as the default, because safety comes first, and made the experiment's rule a setting, `trust_disk`.

| after a power cut of all, in the simulation | longest wait for answers, of 6 seeds |
| --- | --- |
| 3 or 5 nodes, all back, links down | 2.5 s; before, without end |
| 2 of 3, with `trust_disk` | 3.7 s |
| 3 of 5, with `trust_disk` | 5.8 s |

## The anchor

| option | why not, or why |
| --- | --- |
| The inode | In the earlier experiment it missed three of four ways of restoring, since inodes are used again. Some file systems also change it at a mount. |
| The inode and the time of change, in the name of a second file | That experiment's choice. `chown` and hard links raise a false alarm, which stops a sole node. It takes six syncs a second, and a slow backup can miss both files, since their names change. |
| The time of birth, inside a file with a fixed name | Chosen. Only a new file changes it. A rename replaces the file in one step, so a crash raises no alarm. It takes one sync a second, which no answer waits for. Its effect on throughput was not measured. |

Where there is no time of birth, there is no anchor. A fallback to the time of change would have brought back the false alarms.

We thought of a second anchor beside the marker. A marker that is in place proves even copied files current, so a move to a larger disk would then need nothing.
But copying back only the file `witness` would have passed. So a move costs a readmission, and on a sole node a vouch.

The anchor was at first renewed only each second. A test with real processes cut the power sooner than that after a return, and the next start asked about a deposit that had long been void. It is now also renewed when the node's trust changes.

## Recollections

The earlier experiment kept them in the log's records, which the release before cannot read. They are now in the anchor, and a crash loses up to a second of them.

- **A recollection is compared with the end of the log, and not with the commit index.** A node that has caught up through a roll call may rightly have a lower commit index than it once had.
- **It makes the node doubtful, and not lost.** Two rolled-back nodes of three can recover through a roll call, and two lost ones cannot.
- **It counts only from a peer that has compared the logs.** If the fork has already happened, fencing a node of the majority would leave three nodes with no majority among them.
- **A peer's votes wait for its report.** Otherwise a restored node that believes its marker can elect a leader in the first 100 ms. A node now answers a new process at once, so this costs a round trip at a start.
- **A wrong guess.** To forget a recollection from a fork that was given up, a node took the lower figure of any sound peer that echoed it. The simulation lost a receipt at its second seed: the echo was of a report from before the two had met.
- **Another.** A node whose state was missing for one start seemed to have a short log, and stayed marked as behind once the state was back. A lost node now takes no such note.

The review also suggested dropping the messages of a peer that is behind. A peer of the release before would never learn why, so we left that out.

## Stale deposits

A deposit is safe because no process gets past its fence unknown to the holder. Both new ways break that.

**A roll call through another node** must claim the deposit, and its question can overtake a deposit that is held up on the direct link. So the holder then takes a deposit only from a process that echoes a later beat.

**An excused holder** keeps its deposit, which later passes an image from the shutdown. The restored node and the holder then have exactly the bytes of a clean reboot beside a dead node, so no rule between them can help.

| option | why not, or why |
| --- | --- |
| Remove deposits | A clean reboot beside a dead node would then need an operator by default. |
| Let deposits expire | A vouch would have to wait for longer than any reboot, and a holder of the release before would not comply. |
| Refuse the vouch | After an orderly shutdown of all nodes, the holder may be the very node that is dead. |
| Note the holder on the disk, and ask the operator whether it has stopped | Chosen. A disk with no note counts every voter as a holder. A node with `trust_disk` makes no deposit. |

An operator who says so falsely lost a receipt in one of about 600 random runs, and always in the script `TestAFalseWordAboutTheHolderCanCostAReceipt`. Even then a deposit passes no copied files.
The release before leaves the anchor alone, so after a deposit that it made the note named no holder, and an independent check lost a receipt that way.
Every process begins a new segment of the log. So the anchor names the newest, and a log with another counts every voter as a holder.

## Vouching

A true word could simply make the node a voting one, as a marker does. It only excuses silent voters from the roll call, so that a false word still heeds the logs of all that answer.
Copied files are evidence against a disk, but a move must not leave a sole node with only an override. So `--moved` is a second, explicit statement.

The audit log cannot take a line until the cluster serves. The line waits in the anchor, so it outlives a crash, and is logged as a plain note, which the release before applies too.

`trust_disk` is a key in the node's file, which the release before refuses. It is left out while false, and `node add` refuses the flag until the upgrade is finalized.

## A damaged end of the log

A start took any broken end for a torn write, and the full roll call made that safe. An independent check zeroed a node's last sector, or flipped a bit in each of its last four records.
A true vouch, or `trust_disk` alone, then lost a receipt: "not restored" does not mean "lost nothing".

| what a start finds | verdict | why |
| --- | --- | --- |
| Two broken records after the last whole one, in one segment | Lost. | A record is synced before the next is begun. |
| Fewer records than the anchor has noted | Doubtful, and no word counts. | The anchor has the record's number, not an index, so a lost vote shows too, and entries that a leader has replaced do not. It is noted only after this process's own sync, since what a start reads may be in the cache alone. |
| One broken record, or zeros | Doubtful. `trust_disk` does not count, and a vouch needs `--torn`. | A power cut leaves the same bytes, so to refuse would turn an ordinary torn write into an override. |

A reused segment always ends with old bytes, so "any bytes after the last record" would have switched `trust_disk` off on every node that has run for long.
Zeros beyond the size that the broken record states would show a second record, but a torn header can state any size, so we draw nothing from that.

The same check found two vouches that were refused for good: beside a dead node whose promotion was not committed, and beside one that had gone deaf and went on echoing an old beat.

## Checks

Each of eight safeguards was taken out by itself, and a script of the simulation then failed. Four of those scripts had to be written or sharpened first.
With the anchor taken out, the 46th random run lost a receipt.

Of 1,500 new seeds with an operator, who vouched 3,900 times, one failed (625011299). A node raised the alarm, and was right: one fault had put back its marker with copies of its files,
and a second then put an image beside that marker. Nothing was lost, but that is outside the fault model, so a second restore that matches such a marker is now a copy too. 500 more seeds with zones, and 1,681 vouches, all passed.

| Spin, with an operator who vouches | states | errors |
| --- | --- | --- |
| 3 nodes, 3 reboots; the leader forgets, or a follower | 4.8 and 4.7 million | 0 |
| 3 nodes, 3 terms | 3.8 million | 0 |
| 5 nodes, 2 reboots | 23.8 million | 0 |
| 3 nodes with a deposit, 2 reboots | 4.2 million | 0 |
| the same, with 3 reboots of the node that deposits | 1.6 million | 0 |
| a false word; an excused holder | 497; 40,112 | 1 each |

With a deposit and 3 reboots of any node, the search ran out of 6 GB at 33 million states, with no error until then.
