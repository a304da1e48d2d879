# L-10. An erasure or a restore ends recomputation early

State: a limit.

**Found by** a reading of the known issues.

**How it showed.** A second after a version was replaced, its labels can no longer be recomputed. The window is 30 minutes.

**Cause.** An erasure must destroy content, and a backup leaves out that of replaced uploads.

**Why an erasure has no fix.** To recompute a version takes the very content that the erasure is to destroy. Its list stays, and a request for its labels is refused, not answered wrongly.

**Why a restore has no whole fix.** A version that was published after the backup lists uploads that only the lost disks had. The backups of releases 0.1 and 0.2 also lack the replaced uploads of earlier versions.

**What was left.** A new backup could carry every upload that was replaced within the window. That was not built. It would serve only a restore that is finished within 30 minutes of the backup's start.
And it would add half an hour of uploads to every backup: at the headline's 25,000 a second of 7 KB, up to 315 GB before packing, which takes longer to write and restore than the window lasts on a disk of under 350 MB/s.

**Test.** `TestAVersionCanBeRecomputedThroughoutItsWindow` is expected to fail. It does not cover exports that fail under way.
