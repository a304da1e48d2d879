# Recovery within the guide's memory

A node with the guide's memory served 7.6 million live uploads in about 2,400 of its 3,213 MB. It was killed whenever it needed a snapshot ([LOAD-201](bugs/LOAD-201-a-snapshot-holds-two-states.md)),
or lacked millions of payloads ([LOAD-205](bugs/LOAD-205-a-repair-lists-everything.md)). Only the chosen designs were built and measured. The others were judged by reading.

## What a request sees while there is no state

| option | verdict |
| --- | --- |
| An empty state, as after a reset | It would refuse at once. But about seventy places look at the state, many with no barrier. An empty one accepts the founding token again, says level 0, and awaits no log backup. |
| The old state without its slots | Accounts and level would be right, and every list wrong. |
| Wait on the state's lock | Chosen. It cannot give a wrong answer, and the node is behind or out of service anyway. The lock is held only to collect and to load, after the rows were flushed and checked. |

Dropping the machine's pointer is not enough. A pointer to an exchange's `Config` keeps the whole exchange, and the quality inspector of a former leader keeps its exchanges. So the old shards are emptied in place.

## Where a gap is kept

| option | verdict |
| --- | --- |
| A map by digest | About 120 bytes for each gap, as before. |
| In the fields that a missing entry does not use | No bytes, but a faulty copy uses those fields and has a gap too. |
| An array and two bitmaps beside each page of 64 rows | Chosen: 17 bytes, and only for pages that have a gap. A healthy node passes over the other pages a word at a time. |

## How a repair is paged

| option | verdict |
| --- | --- |
| One part of the table at a time | A part is a random 256th of every shard, so each payload would cost a peer a seek. |
| The smallest so many after a cursor | It sorts several times the page for each page. |
| Ends of pages from one sample | Chosen. One pass samples the ranks, and each page is then one pass and one sort. |

## Peaks of the heap

Each is one run on four shared cores, with the node in a control group of the guide's size.

| scene | limit, MB | in service, MB | before | after, MB |
| --- | --- | --- | --- | --- |
| A snapshot | 3,213 | 2,383 | killed | 2,859 |
| An empty disk | 3,213 | 2,422 | killed | 2,668 |
| A dead neighbour, at 10.1 million uploads | 3,866 | 2,875 | killed | 3,310 |
| A backup | 3,213 | 2,351 and 2,531 | 3,200 | 2,774, stopped at 72% of its preparation |
| A restore | 3,213 | | not measured | 2,585 |
| A return after all 10.1 million were replaced, under load | 3,866 | 3,080 | not measured | 3,493 |
| An empty disk at 10.1 million, under load | 3,866 | 3,080 | not measured | 3,317 |

Only the last two had uploads going on, about 2,200 a second. The first three were measured before the changes of the next paragraph.

## What the first fix missed

It passed those three scenes, and was still killed in the return under load, minutes into the repair. The collector's trace showed a live heap of about 3,100 MB with steps of 300 MB, and 8% of garbage on top.
A page was then a sixteenth of the whole memory, and a sorted run's list of tiny payloads was larger than the run. Now a page goes by what is left, a run counts its list, and the garbage shrinks near the limit. The three were measured only together.

A node that restarts after a snapshot, before it has deleted its replaced payloads, still has an entry of about 100 bytes for each of them. That was not measured.
