# OPS-64. A node's wrong clock puts the models of a site's two disks in the wrong order

State: open.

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

Each moves the harm to a box with a wrong clock, which is likelier than such a node. The leader's clock can be as wrong as any node's. A majority of the nodes' clocks could decide it, and that was not built.

**Test.** `TestANodeWhoseClockIsAheadCostsNoNewModel` and `TestANodeWhoseClockIsBehindLetsNoOldModelIn` are expected to fail. `TestABoxWhoseClockIsAheadHasItsModelsPutInOrder` and `TestASlowClockDoesNotMakeAModelSeemOld` have the other side.
