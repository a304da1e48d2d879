# What `status` says the cluster can survive

`status` grades each node by what the node can show of its disk, its payloads and its links, and works out from those grades how
many stops, lost disks and reboots the cluster tolerates. Torture inflicts whatever is claimed, so a false claim fails a schedule.

All figures are our own, from a shared 32-core machine with a load average between 30 and 130, unless they are marked otherwise.

## The problem

The old summary counted a node if the ledger called it sound and its disk had room. A follower applies what the others commit without
waiting for its own disk, so the ledger calls it sound even when that disk is frozen. Outside testing (not repeated) found `status --wait`
promising "the loss of any 1" a minute after `fsfreeze`, half a minute after a node's files were deleted, and beside 8,000 missing
payloads. An operator who follows the guide for a rolling restart acts on exactly that sentence.

## Choices

**Three numbers, not one.** A node that lacks some payloads can still vote and store, so another node may be stopped, but no disk should
be given up. A dead node changes what a *reboot* costs: without it, the rebooted node cannot be readmitted. One number would have had to
be the smallest of these, and would have hidden the reboot. `survives` remains, as the smaller of stops and lost disks.

**Err on the safe side.** If one of three nodes lacks a payload, the other two still hold it, and one disk could in fact be lost.
We claim no lost disk all the same, because the payload would then have one copy, on a cluster that has just shown that it is not
repairing itself. Nodes do not compare which payloads they lack, so two that lack any are taken to lack the same one.

**In flight, or overdue.** A record often arrives before its payload, so under load some are always missing. Those are safe, since a
majority synced them moments ago. The old test was a repair lag of 5 s, counted only while the node was sound. A node that started with
its payloads deleted therefore looked complete for 5 s, which is long enough for a script to wipe the next one. Now a payload is in flight
only if it went missing after the node began to answer, less than 3 s ago, and not by damage.

**Watch the file system, not each store.** We considered three ways to find a hung disk:

| option | why, or why not |
| --- | --- |
| Each store reports its oldest outstanding sync. | It needs four mechanisms, one of them inside Pebble, and says nothing of an idle disk or of deleted files. |
| Each request for `status` syncs a file and waits for that. | It would be exact at the moment of asking. But the answer is due in 900 ms, so one slow sync would withdraw the claim, and polling would load the disk. We did not build it. |
| One wrapper around the file system, and a probe every second. | Chosen. It sees every store and the rollback marker, and it knows which files ought to exist. It adds 0.3 to 0.4 µs to each write or sync (`go test ./internal/disk/diskwatch -bench Timing`), and nothing to each upload. |

The price is that `status` can be up to 3 s behind. With a real `fsfreeze` of an ext4 image under a quiet three-node cluster, the claim
was withdrawn after 2.0 s, and came back 5.1 s after the thaw. A sync that takes 2 s only withdraws the claim, and one must take 5 s before
the node counts as out. Otherwise one slow moment of a shared disk would make `status` say "not serving" of a cluster that serves.

The node's log was on the frozen disk in that trial, on purpose. Some lines are logged under the lock that `status` needs, so `serve`
stops waiting for a log that has not taken a line within 250 ms.

**A node whose files vanish stops.** It could have stayed up and reported the loss. But it would then go on confirming writes to files
that have no name, and only an operator could have healed it. A start already knows how to deal with whatever is left. We end the process
at once, without closing the stores, since closing writes into a directory that may by then hold an older copy. If the files of *every* node are
deleted, this gives up the chance of a backup from the open files. We accept that, because the receipts issued meanwhile would be false.

**Tell a quiet member who the members are.** A wiped node whose file named only former members waited for ever. The leader reached it, but
left the membership out of its reports, because the node's last report had shown that it knew. The wiped node could have answered strangers
instead, but sending the membership to any member that has gone quiet needs no new message, and covers old disks too. It is safe because that
membership is committed, and the node still has to be readmitted by a leader.

## Can the rule fail?

We hid from `status` all that the old one did not look at (disks, links and overdue payloads), and played each scenario once.

| scenario | with the old knowledge | now |
| --- | --- | --- |
| `claims/hung-disk/3`, `/5`, and with zones | no receipts after the claimed stops | passes |
| `claims/broken-link/3` | no receipts after the leader lost power | passes |
| `claims/missing-payloads/3` | 372 of 400 shards had no labels after the wipe | passes |
| the same with zones | 399 of 400 had none, and 2,417 uploads were declared lost | passes |

## Wrong guesses

- We expected a challenge at a random moment to test something most of the time. It did in 5 of 32 schedules, because three nodes with a fault in
  force rightly claim nothing. With a second stop at the next claim, 48 schedules tested 18 claims, 8 of them beside other faults.
- We expected growing from one node under load, and then wiping each node, to find the loss that outside testing had found. On the code
  that still had the defect, both runs passed. Payloads are fetched oldest first, so a founder that waits only for the later ones gets the
  earlier ones too. In a quiet cluster, 1 of 2 runs lost 1,519 uploads, and that scenario is now played as well.

## Not covered

- Damage that nothing has read yet, including a disk on which only some reads fail.
- A read that hangs on one file while the probe's own succeeds. Reads are not timed.
- An idle disk that is mounted below the data directory.
- Whether sites can reach the nodes. `logitx doctor` tests that.
