# OUT-2. A site was told that its model was not scored, and the score was then recorded all the same

State: fixed.

**How it showed.** Once in 20,773 scores, with commits that took 3 s, a hospital's fourth model of a generation was answered "inherits" just before the next generation. Later receipts had that model's own calibration.

**Cause.** A node proposes a command again when it does not know its outcome. The first copy of `RecordScore` found no room, and the second, after the turn of the generation, found some.
That is the likely cause of the one sighting, and the test shows that it happens.

**Fix.** The state counts each site's fits that were declined, and the command names the count under which it was made. Declining raises the count, so every further copy is void.
Naming the generation instead would have missed room that comes from a raised quota, and would never score a model while commits take longer than a generation.
A node whose command was void, or that finds room again before it answers, fits the model again.

**Cost.** The command and the site's row each have a new field.

**Test.** `TestAScoreThatWasDeclinedIsNotRecordedByASecondCopy`. Four older tests that build this command now name the count, as a node does.

An independent check read the fix and found nothing.
