# KNOWN-B3. An override loses an upload that its plan called safe

State: fixed.

**How it showed.** Two nodes of three were switched off with good copies, and one copy on the survivor had rotted unread. The plan said that the content of all
live uploads was on the nodes that answer. After the override that upload was declared lost. A true plan would have said to bring the others back first.

**Cause.** The survey trusted the survivor's index. A peer read only 64 of the 8,192 copies that it was asked about at a time, and a copy that could not be read counted as a good one.

**Fix.** The survivor reads each copy that it counts, and asks its peers about 64 at a time, or fewer if their disks are too slow for that. A member now says when it cannot read a copy, and the plan
counts such an upload as one that may be lost. The survey has no time limit of its own, and `--timeout` does not cover it. It ends when the caller goes away, so an abandoned `--confirm` does nothing.
It is refused if the ledger has gained uploads while it ran.
The reads go through the page cache. A copy that is good there and bad on the disk counts, and is left to the scrub, which writes it again from the cache.

**Cost.** The plan reads every live upload, and `--confirm` reads them again. By arithmetic that is about 14 minutes each at full size, at 3,000 reads a second. The peers' service `payloads/inquiry` went from format 1 to 2.

**Test.** `TestAnOverrideLosesNoMoreThanItsPlanSaysWhenACopyHasRotted`, `TestAnOverridesPlanCountsNoCopyThatAPeerHasNotRead` and `TestAnOverridesPlanDoesNotCountOnACopyThatCannotBeRead`.

**An independent attack** ran a survey of 125 s through the API, and found nothing.
