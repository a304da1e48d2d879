# OPS-33. An override dropped its list of revocations, and said that it stayed in force

State: fixed at level 2.

**Found by.** An independent check of the operator's tools.

**How it showed.** The survivor had gone down as leader, with acts in its log that never counted. After the override, erased uploads counted again.

**Cause.** The list was checked against the applied state, and merged after the end of the log. That end made the list look older than the state, or made it not fit.

**Fix.** The list names its last act by its exact time. If the list is ahead of the applied state, and the end of the log has acts but not that one, the override gives up all entries that are in doubt, and says so.
To void only the acts would leave commands that rest on them. To merge regardless has no answer for a class that only the dead branch had.

**Cost.** Receipts from the survivor's last moment may be given up with them, and sites send those uploads again. An older list has no such time, so the clocks decide. There is a new field in the list, and a new format of command.

**Test.** `TestAnOverrideAppliesItsListThoughTheLogEndsInAnActThatNeverCounted` and `TestAnOverrideKeepsTheEndOfItsLogUnlessThatMayContradictTheList`.
