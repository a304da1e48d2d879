# Erasure follows from the state

## The problem

Four independent checks found erased uploads on disks: [after the window](bugs/CORE-1-a-late-erasure-erases-nothing.md), [a snapshot](bugs/CORE-5-erased-uploads-stay-after-a-snapshot.md), [a restart](bugs/DATA-4-erased-uploads-stay-after-a-restart.md), and [beside a busier exchange](bugs/DATA-8-a-deletion-frees-no-space.md).
All rested on a count in memory of what the erasure itself had released.

## The options

They were weighed by reading, and only the last was built.

| option | verdict |
| --- | --- |
| Save the count | It mends only the restart. |
| Keep the erased digests in the state | Those whose window has closed are no longer known, and a deletion can have millions. |
| Write each payload's site into its record | It is a new format, old files lack it, and one payload can serve two sites. |
| Rewrite every file with a dead payload from before the latest erasure | It was chosen. It needs one number, which the state had already for sites. |

## The design

An erasure, a start or a snapshot makes every file suspect. A file is cleared if it has nothing from before that time, or nothing unused. Otherwise it is rewritten, and never reused.
A copy keeps its stamp, so the time alone would have a file rewritten again whenever another old payload died. So a new file is suspect only if it was given an old payload that was already unused, as one that an export has pinned.
A reused file can end with bytes of its earlier life, which no index names. Such a file is rewritten too.

Level 2 dates a deletion on its tombstone. Below that, a node takes an undated deletion to have been just now.

## What it costs

- One erasure can rewrite nearly every file, since most have some dead payload. That is held to a fifth of the time, one file at once. It was not measured at full size.
- A restart begins the pass again, for the files that still have payloads from before the erasure. Below level 2, once an exchange has been deleted, that is all of them.
