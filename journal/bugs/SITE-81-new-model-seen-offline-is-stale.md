# SITE-81. A new model that the agent first sees offline is stale for good

State: partly fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. A box had been off for longer than the staleness bound, was given a newly trained model, and took one turn before its link was up.
The model was never uploaded, and `status` said to replace it with a newly trained one.

**Cause.** The agent dated the files with the generation of its last contact, and never changed a date.

**Fix.** It also notes when it saw them. A generation lasts at least a period, so at the next contact the time since then gives the earliest generation that can have been current, and the date is raised to that.
Taking the generation of that contact would have made a model look new after weeks offline. Within one process the time is measured by the box's uptime, since a clock with no battery is set when the link returns.

An independent tester broke the first form of this. After a restart it went by the box's clock alone, so one that had stood still while the box was off made a model of 32 generations look new, and that counted.
The agent now takes the longer of that time and the one until the `Date` of the cluster's answer. If the answer has none, the date is not raised.

A second tester showed that a clock which was ahead, and then stood still, hid as much time as it had been ahead. Noting the clock's lead at each contact, and taking it off the time at which the files were seen, was tried and taken back.
An independent tester showed that a new model was then stale for good if the clock had been put right in between. That is commoner, and the agent cannot tell the two apart.

**What remains, and why no fix is possible.** Suppose that a clock jumps ahead after the last contact. Take two boxes that last had contact on day 0, and connect again on day 22.

1. The first has a right clock. It sees a new model on day 22, is restarted, and connects.
2. The second sees one on day 12, while its clock says day 22. It is then off for ten days, in which its clock stands still, and connects.

Their records, their clocks, their uptimes and the cluster's answers are all the same, and yet one model is new and the other ten days old. Any rule gives both the same date.
Never raising a date after a restart would refuse the first box's model for good, which is this bug again, and on boxes with nothing wrong. The second box's model gets the date that it would have had if it had been copied there on day 22,
and the agent can never know how old a file was before that.

**Cost.** If the date is raised, the model is a new revision, and its shards are spooled again. The date still errs on the old side: where generations last far longer than their period, or where the agent restarts and the box's clock was behind.
Only a clock that was ahead when the files were seen, and then stood still or was put back, can make a model look younger, by at most its lead.

**Test.** Those of python/tests/test_agent_offline_dates.py.
`test_a_clock_that_ran_ahead_and_then_stood_still_does_not_make_the_model_new` shows what remains, and is expected to fail.

**Tried on the real system.** An independent tester saw the first case get all its receipts. A clock that stands still while the box is off made an old model new, which was then mended. A second tester saw an old model stay stale with the clock stopped, behind or ahead.
