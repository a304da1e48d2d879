# A clean reboot beside a dead node

A node that is told that its machine is going down erases its rollback marker and leaves it with one other voter, which returns it
to one later process. That process may vote once the marker matches its disk and a majority has confirmed that the node has not been back in between.

[docs/design/fence.md](../docs/design/fence.md#depositing-the-marker) has the protocol. The figures here are our own, from a shared 32-core machine.

## The problem

The rollback marker is in memory by default, so every reboot lost it. A node without it needs a leader that the others elect without it,
or an answer from every voter. With one node of three dead it can have neither, and outside testing found that one ordinary reboot then
stopped the cluster every time, until the dead node returned. `node remove` could not end the wait, since it needs the ledger.
A marker on a second device avoided all this, but it had no flag, the operations guide did not mention it, and no test had tried it.

## The second device

We did this first, since it also covers crashes and power cuts. Two things turned up:

- The marker's contents were synced, but not its name. A power cut soon after the first start could take it away. That costs a wait, not data.
- Nothing stopped a marker on the data's own file system, where any snapshot covers both. One of our own tests did just that. It is now refused.

`logitx dev` has no such flag. Its nodes share one machine and all start together, so a roll call always completes.

## Options without a second device

All but the last two were weighed by reasoning alone.

| option | verdict |
| --- | --- |
| Write "shut down cleanly" to the data disk | Unsafe. An image taken during the reboot says the same, whenever it is restored. |
| Have the leader remove a dead node by itself | Commits would no longer need a majority of all the nodes. |
| Deposit the marker at every stop | A plain restart needs no peer today. It would then depend on the holder, and two restarts beside a dead node would wait. |
| Commit the marker to the ledger | A node that lags would still take an old marker for the newest, after the node had come back beside the third. |
| Give the marker to every peer | Unsafe with three nodes: each peer returns it once, unknown to the other. Spin finds it (`TWO_HOLDERS`). |
| One holder, which returns it once | Our starting point. It is not enough, as the next section says. |
| **One holder, and a majority confirms** | Chosen. |

The holder keeps the deposit only in memory. Keeping it beside its own marker would carry it over a restart of the holder's process,
but every claim would then have to be recorded there before the holder answers a roll call. We left that out.

## Our wrong guesses

- **"Once" is not enough.** A leader can readmit the node without the holder ever hearing it. With five nodes the holder need not even have
  the ticket in its log. The deposit is then unspent, and matches an image from the reboot. Making the node wait for its holder would stop
  a case that serves today. So the node asks a majority whether they know of a ticket. We found this by argument, and Spin agrees.
- **A returned marker first made the node sound,** as its own marker does after a plain restart. The simulation's rule that a node which comes
  to be in sync holds every earlier payload failed within the first few seeds. No receipt was at risk, but `status --wait` after a reboot would have
  promised less than it did before. We kept the rule, and the node is now only voting. That also made the deposit a single stamp.
- **Two signals in a row are not seen in order by a context.** With SIGUSR2 and then SIGTERM on a busy machine, a node once stopped without
  a deposit, because the goroutine that noted the first signal had not yet run. The signal is now read from its channel, and the unit waits for the node to end.
- **Random faults did not find a missing safeguard.** In 3,000 seeds each, neither a marker that was not erased nor one that was not compared led to a lost entry.
  The harm needs five or six faults in one order. The random runs now also draw that order, with variations, and each safeguard has a script.

## How the node knows

`systemctl is-system-running` also says "stopping" in a soft reboot, in which the kernel keeps running and a deposit may be needless. So the unit looks for a queued
reboot, power-off, halt or kexec, and sends SIGUSR2 only then. A signal suits every other init system too, and leaves no file behind if the shutdown is called off.

We ran the unit under systemd 252 in an emulated machine, as one node of three with another dead. `systemctl restart` kept the marker.
Starting `reboot.target` deposited it, the machine really rebooted, and the node had the marker back 0.1 s after it began to listen and answered 1.7 s later.

## The checks

**Spin** (`internal/ledger/fence/check-model.sh`, 15 minutes of CPU with the older models). An image is taken at each deposit, and may be restored at any later time.

| nodes | bounds | states | result |
| --- | --- | --- | --- |
| 3 | a follower deposits; 3 terms, 2 reboots | 2.4 million | no error |
| 3 | a follower deposits, and any node may lose power; 2 terms, 3 reboots | 32.2 million | no error |
| 3 | the same, but the first leader deposits | 29.7 million | no error |
| 3 | any two deposit, with any holder; 2 terms | 29.5 million | no error |
| 5 | one deposits and one may stand; with tickets, and with roll calls | 1.4 and 4.4 million | no error |
| 5 | with tickets, and a node that confirms may forget too | 12.7 million | no error |
| 5 | two deposit with one holder, and either is put back; no other way back | 1.9 million | no error |
| 3 and 5 | without each of eight safeguards | 11,097 to 8.6 million | each is found |

Three larger searches found no error before they reached their 6 GB: three deposits among three nodes, and twice two deposits with tickets among five.
Two more ran out of their 100 s. The model has no changes of voters, and lets each node deposit once.

**The simulation** runs the real replica. Among its faults are clean reboots, alone, in pairs or called off, and restored images.
2,000 seeds without zones and 2,000 with them had no failure: 45 simulated hours and 40,606 leaders. Nor had 200 seeds of each script of reboots beside dead
nodes or a dead zone, two of which lose a fifth of the messages (`go test ./test/simulation -run 'CleanReboot|RebootsCleanly' -seeds 2000`).
We then took each safeguard out of the real code by hand. The tests are in `test/simulation` unless it says otherwise.

| taken out | a test that fails |
| --- | --- |
| erasing the node's own marker | `TestAMarkerIsErasedEvenIfTheRebootIsCalledOff` |
| a single holder | `TestOnlyOneNodeHoldsAMarker` |
| returning it to one process only | `TestAMarkerIsReturnedToOneProcessOnly` |
| ignoring a marker that was sent to an earlier process | `TestAMarkerThatWasHeldUpOnItsWayIsIgnored` |
| comparing it with the disk | `TestAnOlderImageDoesNotMatchTheMarker` |
| looking for a committed ticket; for a pending one | `TestAHolderThatLoggedALaterTicketDoesNotConfirm` |
| a majority of confirmations | `TestAHolderOfFiveIsNotEnough` |
| confirming only when voting | `TestANodeThatCannotShowItsOwnDiskDoesNotConfirm` |
| refusing across a change of voters, which [has since been narrowed](bugs/LEDGER-15-reboot-during-a-change-of-voters.md) | `TestNoMarkerIsConfirmedAcrossAChangeOfVoters` |
| no offers from a node that is shutting down | `TestCleanRebootsBesideDeadNodes`: five nodes wait, though nothing is lost |
| refusing when the asker's own ticket is committed | only `fence.TestWhatAVoterConfirms`. We know of no loss without it, but the argument for safety uses it |

**Torture.** Each of the twelve scenarios with a clean reboot or a marker on a device passed, on 3 and 5 nodes and with zones (`logitx torture --only 'reboot/|device/'`).
On the final protocol that was 39 runs, and 24 random schedules passed too.
With both the single return and the search for tickets taken out, `reboot/image/3` failed as it should, with receipts lost and issued twice.
`TestACleanRebootBesideADeadNodeIsNoOutage` runs `logitx serve` itself. On 4ee6a8a it gave up after two minutes without a receipt.

## What stays

A crash or a power cut beside a dead node still waits unless the marker is on a device. That cannot be cured: the node that returns is, to every
running node, the same as one that was restored from a backup. A clean reboot waits too if its holder restarts or dies meanwhile.
