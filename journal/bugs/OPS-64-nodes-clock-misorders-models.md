# OPS-64. A node's wrong clock puts the models of a site's two disks in the wrong order

State: fixed at level 3, but for a refusal.

**Found by** an independent check of the operator's tools.

**How it showed.** A site sent a model through a node whose clock was an hour ahead. Its box was put back to an image, and made a new model before it connected. That was refused as `superseded`.
With a node that is an hour behind, an image's old model replaces later work, with no word. That was shown only on the rules.

**Cause.** [A model's time](KNOWN-B11-unsent-model-of-an-old-image.md) is corrected by the clock of the node that takes it. A node that is ahead sees just what it does of a box that is behind, and conversely.

**Tried.** Three other rules, with clocks that are an hour off and models that are a minute apart.

| rule | node ahead | node behind | what it breaks |
| --- | --- | --- | --- |
| **today** | refusal | loss | |
| The latest time is the later of the two clocks' | refusal | right | A box that is ahead has its new work refused. |
| The latest time is the site's | right | right | That too, and the later work of a box with no clock seems old. |
| Both times are the site's | right | right | The later work of a box with no clock seems old. |

Each moves the harm to a box with a wrong clock, which is likelier than such a node. The leader's clock can be as wrong as any node's.

**Fix.** If the site's clock and the node's differ by over 30 s, the node goes by [the median of the nodes' clocks](OPS-60-one-nodes-clock-dates-a-backup.md). The check's case then gave receipts. A smaller error remains, and so does one that no other node outvotes.

**Cost.** While sites with wrong clocks ask, a node polls the others every 10 s. Such a request waits for a silent node, for up to 0.9 s, only if too few others agree with this one.

**Test.** `TestANodeWhoseClockIsAheadCostsNoNewModel` and `TestANodeWhoseClockIsBehindLetsNoOldModelIn` have a wrong clock that nothing outvotes, and were expected to fail. `TestOneWrongClockMisdatesNoModel` shows the fix. `TestABoxWhoseClockIsAheadHasItsModelsPutInOrder` and `TestASlowClockDoesNotMakeAModelSeemOld` have the other side.

## Closing

A model is newer only if the site's own times and the corrected ones both say so, so no node's clock lets an old model in. A node that is ahead can still cost a new model a refusal, which says how to submit it again. That is a limit: such a node sees what a right one does of a box whose clock has been set. `TestANodeWhoseClockIsBehindLetsNoOldModelIn` now passes, and `TestANodeWhoseClockIsAheadCostsANewModelARefusal` asserts the limit.
