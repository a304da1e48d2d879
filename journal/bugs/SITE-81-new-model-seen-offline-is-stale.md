# SITE-81. A new model that the agent first sees offline is stale for good

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. A box had been off for longer than the staleness bound, was given a newly trained model, and took one turn before its link was up.
The model was never uploaded, and `status` said to replace it with a newly trained one.

**Cause.** The agent dated the files with the generation of its last contact, and never changed a date.

**Fix.** It also notes when it saw them. A generation lasts at least a period, so at the next contact the time since then gives the earliest generation that can have been current, and the date is raised to that.
Taking the generation of that contact would have made a model look new after weeks offline. Within one process the time is measured by the box's uptime, since a clock with no battery is set when the link returns.

An independent tester broke the first form of this. After a restart it went by the box's clock alone, so one that had stood still while the box was off made a model of 32 generations look new, and that counted.
The agent now takes the longer of that time and the one until the `Date` of the cluster's answer. If the answer has none, the date is not raised.

A second tester showed that a clock which was ahead, and then stood still, hid as much time as it had been ahead. Noting the clock's lead at each contact, and taking it off the time at which the files were seen, was tried and taken back.
An independent tester showed that a new model was then stale for good if the clock had been put right in between. That is commoner, and the agent cannot tell the two apart.

**Why no clock will do.** Suppose that a clock jumps ahead after the last contact. Take two boxes that last had contact on day 0, and connect again on day 22.

1. The first has a right clock. It sees a new model on day 22, is restarted, and connects.
2. The second sees one on day 12, while its clock says day 22. It is then off for ten days, in which its clock stands still, and connects.

Their records, their clocks, their uptimes and the cluster's answers are all the same, and yet one model is new and the other ten days old. Any rule gives both the same date.
So the agent no longer asks any clock that can be set. It measures by the box's uptime, which on Linux outlasts the process, and never raises a date across a restart of the box.
The first box's owner can say `run --once --new-model`, which gives the generation of the first contact afterwards. That works only for such a model.

**Cost.** If the date is raised, the model is a new revision, and its shards are spooled again. A new model that is first seen offline, before a restart, may need that command.

**Test.** Those of python/tests/test_agent_offline_dates.py.
`test_a_clock_that_ran_ahead_and_then_stood_still_does_not_make_the_model_new` has the second box.

**Tried on the real system.** An independent tester saw the first case get all its receipts. A clock that stands still while the box is off made an old model new, which was then mended. A second tester saw an old model stay stale with the clock stopped, behind or ahead.
