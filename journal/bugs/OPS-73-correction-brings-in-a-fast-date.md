# OPS-73. A correction brought the wrong date of its list into an override

State: fixed.

**Found by.** An independent check of the fix of [REST-50](REST-50-override-past-its-list.md), which had caused it.

**How it showed.** A fast clock that nothing outvoted had dated the list. The survivor was past that list, in which a reader had been set `revoked`. The generation fell from 32 to 4, and a stale upload counted.

**Cause.** The node's own list took over that date, so no time seemed lost.

**Fix.** It has the date of the node's state, as an override without a correction does.

**Test.** `TestAnOverridesOwnListHasTheDateOfItsState`, which covers the dating alone. The check's case was run again on real nodes.
