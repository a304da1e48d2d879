# No command or guide gives up a last copy

A node that the cluster has gone on without gives up its ledger and its state, but never its payloads. A removal waits until the nodes that stay
have shown, after the operator asked, that they hold every upload.

## The problem

An independent check followed our own guides after faults that need an operator. No minority of faults lost anything by itself, but the guides did.

- Six nodes in three zones had diverged. The override's plan counted the copies on the three nodes without a vote, and said that nothing would be lost.
  The override then stopped those nodes, although they agreed with the chosen one, and the guide said to start them empty. Ten of twenty uploads were declared lost.
- `node remove` took out a dead node that had the last copy of an upload, while both other nodes were reporting that they lacked it.
- After an override, one clean reboot of the survivor stopped the cluster, while `status` said that it tolerated one.

Torture had never drawn an override, and the only tests of one had three nodes without zones, where the survivor holds everything.

## After an override

There were two causes, and each alone could lose uploads.

**Every node that was in doubt stopped.** A mismatch between two voters puts all the nodes in doubt, including those that agree with the chosen one. Such a node now
rejoins if it has shown the same state hash as the new leader, at the check that it doubts or a later one. One that could not compare still stops.

**The guide threw payloads away with the ledger.** A node that really differs can have a last copy too. We saw three ways to deal with that:

| option | why or why not |
| --- | --- |
| Count only the copies on nodes that will not stop | The plan would be true, but it would announce losses that need not happen. |
| Have a stopped node go on serving payloads | It must leave its disk untouched, and opening a store changes its files. That would need a second, read-only store. |
| Set aside only `state` and `ledger` (chosen) | A payload is named by its digest, so it is right in any history. It needs no code, and a node that answered the plan is not written off, so nothing is declared lost until it is back. |

The price is that payloads which only the abandoned ledger names are collected once the node has rejoined. No tool read them, and their sites are asked to send them again.

An independent reading then found a third cause. With zones, a node keeps the payloads of a shard that it has handed over only for the payload retention. The plan counted those copies, nothing held them,
and 20 of 30 uploads were declared lost. Counting only the copies that a node must hold would have made the plan true, but would still have destroyed them. So the override has such a node hold the shard again,
and the ordinary last step of a move releases it once the owner has everything.

## Removals

Each node reported an index up to which it held every payload, but moved it only to each new membership. So the leader's test covered neither later uploads nor
later damage. The index now follows the applied entries, and stops when a payload does not arrive or is found damaged. A request carries the commit index at which
it was made, and the leader waits until a majority of those that stay has passed it. The question costs a look at each of the table's 256 parts, twenty times a second.

We first thought of refusing in the command whenever `status` shows an overdue payload. That would miss a copy that went bad in the last three seconds, and a second
administrator's request could overtake it. Members without a vote now wait in the same way, since after an override they are ordinary nodes with full disks.

## Reboots of a sole voter

A sole voter that has lost its rollback marker asks every node that it has a name for, in case its disk is from before the cluster grew. It now leaves out the nodes that
an override has written off, as it left out removed ones. That gives up a little: a survivor that is rolled back to before the others rejoined, while they are all down, takes its
disk for current. The fence never promised that case, since the only voter on that disk has then lost writes, and the node stops as soon as it hears another. The alternative was to make
`status` promise nothing and tell the operator to remove the dead nodes. It would have left the most fragile cluster of all with a trap in it.

`status` had its own idea of who is asked. The voter now reports the names, so there is one rule. While we were there we found that `status` also promised reboots while no node had
every upload, although a rebooted node waits for all of them. It no longer does.

## Overrides in torture

Half of the random schedules now end with [a disaster and an override](../test/lab/torture/README.md#disasters). We considered teaching the checker about histories, so that an override
could fall in the middle of the load. Nearly every rule would then need an exception for what the override may have given up, which would weaken the rules for all other runs.
Playing the disaster last leaves the checker as it is, and leaves every seed its faults. It misses what clients do across a change of history, which the clients' own tests cover.

On eight cores, 48 disasters that were played without other faults all passed, half of them with zones. So did 48 whole schedules on new seeds, of which 16 ended with a disaster.
To see whether they can fail, we had the operator follow the old guide and empty the nodes that stop. Six of twelve divergences with zones then lost between 2 and 2,028 uploads more than their plans said.

## What is left

The plan counts a copy that a node's index lists, without reading it. Damage that nothing has read yet can therefore make an override lose more than it says.
Reading every copy would take longer than an operator will wait, and the scrub bounds the age of such damage to six hours.
