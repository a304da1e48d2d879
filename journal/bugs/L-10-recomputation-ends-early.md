# L-10. An erasure or a restore ends recomputation early

State: open.

**Found by** a reading of the known issues.

**How it showed.** A second after a version was replaced, its labels can no longer be recomputed. The window is 30 minutes.

**Cause.** An erasure must destroy content, and a backup leaves out that of replaced uploads.

**Why an erasure has no fix.** To recompute a version takes the very content that the erasure is to destroy. Its list stays, and a request for its labels is refused, not answered wrongly.

**Why a restore was left.** That part could be fixed, by a backup that also has every upload replaced within the window. It was not built. With the defaults that can double the backup's payloads, for versions whose window ends within 30 minutes of the backup, which is before nearly any restore.

**Test.** `TestAVersionCanBeRecomputedThroughoutItsWindow` is expected to fail. It does not cover exports that fail under way.
