# No wall clock orders or refuses a backup

**The problem.** Dates decided which of a backup and a list was newer, whether a backup was noted, how far a generation could return, and whether a restore could begin.
Taking the median of the nodes' clocks ([OPS-60](bugs/OPS-60-one-nodes-clock-dates-a-backup.md)) mended one wrong clock of three. It left a single node, a tied vote, and every backup that had been misdated already.
More voting could not end that, so the clocks lost their say.

| question | was decided by | is decided by |
| --- | --- | --- |
| Is the list newer than the backup? | their dates | their incarnations and the lengths of their audit logs. A backup's head now has that length. For an older backup, `create` finds out |
| Which backup is the last? | the highest date | the order of the reports in the ledger |
| How old is it? | a node's wall clock | the greater of that and the ledger's clock since the report |
| How far may a true proof take the generation? | at most ten generations for each lost second | as far as the lost time has room for, at one site's word, and any distance with three sites |
| What is the new incarnation's number? | the clock, or else a refusal | the clock, or else a random step above every number that is known, with a warning |

## What was weighed

- **To order the reports by the audit log too.** The report would need a new field, which a node of release 0.3 refuses and its command does not send. The ledger's own order needs none. A late report of an older backup then makes the age too high, which errs towards an alarm.
- **To add a backup's age at its report to the ledger's count.** That would catch a slow clock sooner, by as long as a backup takes. But one fast clock at the report would raise a false alarm at every node.
- **To number an incarnation above the backup's date as well.** If the date is the wrong one, that puts the number ahead of every right clock. Two restores from the same files are then ordered at random, where the clock would have ordered them.
- **A fixed step.** Two clusters from the same files would share a number. The nodes may take a second step at their first start, so `authority.json` notes room for it.

With no upper bound on a proof, three sites that hold a backup's key can take a restored exchange to any generation. One still cannot, and a backup is a secret.

## Two clocks stay

Only a clock separates two restores that know nothing of each other (KNOWN-B12). And no place in the ledger orders the models of two disks of one site that never heard of each other.
There a model now counts as newer only if the site's own times and the nodes' corrected ones both say so ([OPS-64](bugs/OPS-64-nodes-clock-misorders-models.md)). A wrong clock at a node then causes a refusal with a remedy, and never a loss.
The cost is one more such refusal: that of a box whose clock was ahead, and is set back between two models of one generation that come from different disks.
