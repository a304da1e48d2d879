# L-31. In overload, a site that sends little waits too

State: fixed.

**Found by** [the runs of a flood](../light-sites-in-a-flood.md).

**How it showed.** 634 sites offer three times what the disks take. The uploads of 50 light sites then have a p99 of 0.9 to 2.2 s until they are readable on disks of 20 MB/s.
On disks of 5 MB/s it is 4.6 to 6.5 s, and in one run of six some were not readable by the end.

**Cause.** A light site skips the line for room, but not the uploads that have room already. Each node admits at least 4 MiB, and twice that while many wait, however slow the disks are.
All of it goes to every disk, so three nodes queue 12 to 24 MiB there. At 4 MB/s the receipts came in bursts, a second or more apart.

**Tried.** We let both amounts follow the rate, down to 512 KiB. These are single runs of 10 s on modelled disks.

| disks, MB/s | light sites' p99, s | with the change | longest gap, s | with the change |
| --- | --- | --- | --- | --- |
| 20 | 0.9 | 1.6 | 1.5 | 1.5 |
| 4 | never | 4.2 | 6.4 | 8.3 |

It helps light sites only on the slowest disks, and lengthens the others' waits there. So it was left out.

**Test.** `TestOverloadHoldsUpNoLightSite`, an expected failure. A busy site that starts during a flood has no test, and was not run again.

**In [virtual time](../virtual-time.md).** The test is now `TestVirtualOverloadHoldsUpNoLightSite`, and has a ceiling of 11 s.

**Fix.** [One controller](../one-controller.md) lets the limit fall to 128 KiB on a slow disk, and the nodes even out their shares.
The light sites' p99 fell from 4.43 to 0.63 s, and to 0.62 s beside a flood of clients that ignore windows. The test is now an ordinary one. A busy site that starts during a flood still has no test on whole nodes.
