# The main job, and the number that measures it

## The job
A site hands in one shard's predictions (500 items by 14 classes, 7 kB), gets a durable receipt, and any reader at any node can
fetch a version of that shard which lists the receipt. That is a **counted upload**.

The number is counted uploads a second while the slowest 1% wait at most a second, on `workloads/headline.toml`: three nodes,
syncs and TLS on, 634 sites, half of the uploads on a Zipf curve, 2,000 full reads a second, every answer checked.

## Why this number
| instead | would hide |
| --- | --- |
| receipts a second | a system that stores quickly and publishes late, or never |
| the rate of a closed loop | a queue: clients that wait send less, so latency looks fine. Here the wait runs from when the upload was due |
| the mean wait | the hot shard and the slow group, so the 1% must hold for each of those alone |
| a read at the node that gave the receipt | followers that lag |

## The target
An ordinary day is about 160 uploads a second. The load that matters is the end of a regional outage, when 80 clinics at
256 kbit/s and 120 at 10 Mbit/s each have a full pass waiting: about 22,000 a second. So the target is **25,000 a second on three
nodes**, and the stretch is 110,000 for a national network. (This arithmetic is from the research notes, as are their yardsticks
on one 32-core machine: the disk syncs about 62,000 uploads a second three times over, and PostgreSQL stores 31,000.)

## The first version
Later versions are measured against the first commit at which the whole job worked and survived `kill -9`.
On a busy 32-core machine, `logitx bench workloads/headline.toml --scale 0.2` counted 304,320 of 304,320 uploads with a p99 of
61 ms, and 63,823 versions were recomputed with no violation.

That commit is `0fb81e2`. On a 32-core machine with nothing else on it, `logitx bench workloads/headline.toml --find-max` gave it
**20,538 a second** (scale 0.81, p99 800 ms; one search). Its 24 s probes held up to 34,218, so a short run flatters. At 22,800 it kept the
limit in one full run of three. [docs/performance.md](earlier-benchmarks.md#one-machine) has every run, beside a later commit's.
