# The fence

[docs/design/fence.md](../docs/design/fence.md) has the protocol. This is how it came to be so. Figures are our own.

## The problem
A node that returns with an old or empty disk votes like a good one. The research notes show that no protocol can both
serve with any majority and never lose a receipt, and sketch one that waits instead: a witness, a nonce committed by the
leader, a roll call, and a new replica id for a disk that has lost something. They mark it unproved. We kept the first three and changed the rest.

## Options for a node that has forgotten
Weighed by reasoning; only the last was built.

| | |
| --- | --- |
| A new id for every start without a witness | One path, and no stale match index. But a node that merely rebooted gives up its seat until it has caught up. If another's disk dies meanwhile, the cluster is stuck for good with one disk lost. |
| A new id only if the log is behind what the leader counted (the research notes) | Two paths, and a joint change of membership in the middle of a fault, which a power cut can interrupt at three places. The leader must also remember the term of an entry that it may have trimmed. |
| **The same id, and the leader forgets** | Chosen. |

The usual rule, never to reuse an id, guards against forgotten votes and acknowledgements. A ticket committed without the node
defeats both, and an empty disk is only the oldest backup. What remains is that Raft never lowers its match index. The leader
takes the node out of its own configuration and puts it back, with a phantom in the seat meanwhile, all through the
library's public calls. So a lost disk changes no voter, and a rejoin can be interrupted anywhere. A machine at a *new address*
does get a new id, as the old one may still be running.

A third way back, after a clean reboot, came later and has [an entry of its own](clean-reboot.md).

## Other changes to the sketch
- **The roll call has two rounds.** With one, five nodes can lose a committed entry to two rollbacks. We found that by
  argument, and Spin then found it too. No random run was asked to.
- **Stamps are random, not counted.** A count on a restored disk can catch up with the witness's.
- **Payload syncs have a stamp of their own,** in a file that need not be synced. The alternative was a new epoch and a check
  of all payloads at every start. Beside a dead node, a plain restart would then give no receipts until it had fetched all that it had missed.
- **A node known to be lost takes no part in a roll call,** though it safely could within the bound. Beyond the bound, the cluster
  then waits instead of losing receipts without a word.
- **Requests for votes wait for the sync of their term.** The library's asynchronous mode sends them at once, and two other
  votes can elect a node in a term that a crash makes it forget.

## The checks
**A simulation of the real replica,** with Raft, on 1 to 5 nodes: kills, power cuts, pauses, one-way cuts, messages that
outlive both ends, slow disks, wipes, rollbacks, snapshots and changes of membership. It checks every commit against every
other, every read, the copies of every payload, and that all becomes sound unaided. The disk, the witness, the payload store and the machine are
stand-ins; tests on real sockets cover the host. 50,000 seeds had no failure: 461 simulated hours, 332,228 leaders, 11 minutes
on 8 cores (`go test ./test/simulation -run Random -seeds 50000`, at f719a60).

`make test` shows that it finds the loss with no fence, with reboots trusted, with a skipped sync, with payloads left
out of the witness, and with no wait for payloads. We also broke the code by hand in eight ways:

| taken out | found by |
| --- | --- |
| the leader's forgetting; the best log; the lowest term to follow | random runs |
| lost nodes kept out of the roll call | a script |
| votes wait for their term; a new voter's limit on acknowledgements; learning of a commit by hearsay; a sole voter's first read | nothing, in 1,200 seeds. Each now has a script that fails without it |

So random faults are weak at windows of a few milliseconds, which is why there is a model too.

**A model in Spin** (`internal/ledger/fence/check-model.sh`, 4.5 minutes of CPU) tries every order within small bounds:

| | states | |
| --- | --- | --- |
| 3 nodes, 3 terms, 3 reboots of any, the leader or a follower forgets | 27.1 and 25.1 million | no error |
| 5 nodes, 2 terms, two forget; roll call only, one candidate | 1.7 and 1.6 million | no error |
| the same; tickets only, any candidate | 247,143 and 375,635 | no error |
| without the fence, the best log, the lowest term, the ticket's commit, or the second round | | each is found |

Five nodes with both ways back at once did not finish in the 4 minutes and 6 GB that we gave it. The model has no
changes of membership, and neither check has the override.

## What they found
- **Seed 495 of the first thousand lost entries.** A cluster grew from one node to three, all lost power, and the first
  came back with a disk from when it was alone. Its roll call of itself was complete. The bound must hold for the voters on the
  *restored* disk too, and we had not seen that. A sole voter now listens first, and asks every node that it has a name for;
  `logitx node add` names the newcomer in the other nodes' files, which no rollback of the data touches.
- Delays at a slow disk and in elections: see [the engine](engine.md).

What they could not find: the real machine, after a snapshot, said that it had its payloads when it had not. The simulation's
stand-in was right, so only `logitx torture` showed it.

## On five separate machines
Five 2-core VMs ran `workloads/failover.toml` without its events, at 8 uploads a second a site, for 170 s, while they really lost power (one, then all five, later two
together; the witness deleted each time), were split two against three both ways and one way, and one was destroyed and replaced by a new machine. `logitx check` passed:
429,516 receipts, no miss, 64,805 versions recomputed. The longest gap, 7.2 s, began when all five lost power, for 3 s. The new machine was sound 3 s after its start.
That was an early build. [The independent check](independent-check.md) repeated the like at 3a01cb1 or before, and no later code has lost power on separate machines.

## A leader that keeps being stopped
The independent check paused a leader for 0.3 to 0.7 s at a time, with 20 ms between. Its heartbeats kept it the lead, and there was no receipt for 3.9 s.
Such a leader now hands over once [its table of health](slow-nodes.md) finds it short of processor time.
