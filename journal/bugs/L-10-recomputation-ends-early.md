# L-10. An erasure or a restore ends recomputation early

State: open.

**Found by** a reading of the known issues.

**How it showed.** A second after a version was replaced, its labels can no longer be recomputed. The window is 30 minutes.

**Cause.** An erasure must destroy content, and a backup leaves out that of replaced uploads.

**Fix.** None was tried.

**Test.** `TestAVersionCanBeRecomputedThroughoutItsWindow` is expected to fail. It does not cover exports that fail under way.
