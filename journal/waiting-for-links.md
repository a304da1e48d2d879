# Where a body waits for its link

A node has 96 MiB for bodies and answers. 620 clinics can each be in the middle of a frame of a megabyte, and for a minute a slow link looks like a dead one.
So no way of dividing that memory serves them all ([REC-7](bugs/REC-7-half-sent-uploads-take-all-buffers.md)).

| option | result |
| --- | --- |
| Reserve a frame when its header arrives (release 0.2) | 250 dead links stopped all uploads and reads for 62 s. |
| Give frames a share, and cut off a sender that is silent for 2 s | Built, and undone. Steady senders [cut each other off](bugs/REC-16-slow-senders-cut-each-other-off.md) and [kept a hospital out](bugs/REC-17-slow-senders-keep-a-fast-one-out.md). |
| Charge only the bytes that have arrived | Not built. Links that die near a frame's end hold as much, and a crowd that runs out together is refused after sending most of its frames. |
| Leave one frame and one answer of each site uncharged | Not built. That is 2 GB for 634 sites, and 60 GB for 20,000. |
| Let the excess wait on the disk, as web servers do | Chosen. It needs no verdict on any link. |

These runs had three nodes on six cores, and frames of 50 classes. No request was refused in any.

| crowd | items in a shard | the crowd's last receipt | a fast site's longest wait |
| --- | --- | --- | --- |
| 250 dead links; 2,000 | 16,000 | | 0.1 s; 0.2 s |
| 150 at 256 kbit/s; 600, chunked | 16,000 | 20 s, for a frame of 18 s | 0.1 s |
| 600 at 48 kbit/s | 4,000 | 26 s, for a frame of 24 s | 0.1 s |
| 600 at full speed | 16,000 | 7 s | not measured |

Beside 250 slow readers, a student read all labels in 0.7 s.

All spills share one file, because a file for each would let callers take the descriptors that the stores need. Its space is freed when the last spill ends.
A shrinking disk admits no new spill, so that happens when the space is needed.
