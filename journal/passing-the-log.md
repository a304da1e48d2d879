# Passing the log on, and queueing scores

On fifteen machines, 60,000 uploads a second left cores idle, and yet no rate was sustained. At the start and at each generation all 32,000 sites have a model scored, and their uploads wait for it.
**The leader no longer limits that burst. It is still too long for a p99 of a second:** [the table of where the time goes](where-the-time-goes.md) has the runs, and what limits it now.

## The burst's arithmetic

A score takes 4.7 kB of the log, nearly all of it the predictions that later judge the site's uploads. So a burst is 150 MB.

| resource | work in one burst | least time |
| --- | --- | --- |
| the leader's link, at the 500 MB/s that these machines reached | 14 copies, or 2.1 GB | 4.2 s |
| the same, with the log passed on | 6 copies, and some direct bytes for the other eight | 2.1 s |
| each node's disk, at 125 MiB/s | 150 MB of log; 210 MB of state can follow later | 1.1 s |
| each node's applier | 32,000 scores of 41 to 46 µs, once every site has its eight scores | 1.3 to 1.5 s |

Suppose that sites are scored at an even pace over T seconds, that the others' uploads are not delayed, and that a wait otherwise takes 0.2 s. Then (T − 0.8)² / 2T seconds' worth of uploads wait over a second.
One burst a minute allows 0.6, so **T must be under 2.5 s**. If the scored sites' uploads stand in the log behind the others' scores, T must be about 1.4 s.

## The designs

| design | what it would gain | verdict |
| --- | --- | --- |
| Leave most clinics' predictions out. | A burst of 8 MB. | No. The warnings about faulty sites need them. |
| Record the score first, and propose the predictions over the next half minute. | The same, until then. | No. A node that died meanwhile would lose them, and those sites would be checked more weakly until their next model. |
| The same, but the client keeps its request open until the predictions are in the log, and sends it again otherwise. | The same, and nothing is lost. | **The one to build next.** Both clients and the spool would need a state between "scored" and "done". |
| Save the predictions as a payload, on one node of each zone. | A fifth of the bytes at each node. | Not built. [Every rule for payloads](packed-predictions.md#the-designs) would need a case for them. |
| Spread the generator's scores over the generation. | All of it. | No. It would change the workload, and not the system. |
| **A zone's voter passes the entries on.** | Half of the leader's bytes. | Built. |
| **Scores wait at their node, and not in the log.** | The looser bound on T. | Built. |

### How entries are passed on

The leader sends a learner the append with a hash in place of its entries, and the voter sends the entries. Two simpler forms were rejected on paper:

- If the voter forwarded whole appends, they would overtake or trail the direct ones at each change of route, and each time cost a rejection and a second copy. The learner would also have to take one node's word for another's.
- If the learner fetched the entries, each append of 64 kB would cost a round trip.

Only a burst is passed on. The log of 60,000 uploads a second is 4 MB/s, and stays direct, so in steady running a slow voter cannot hold up its zone. In the simulation, a voter that dies in a burst costs its learners 0.2 s.

*Found on the way:* Raft sends one append for each proposed batch, and keeps the rest until the peer next answers. A leader's batches were up to 1 MB, and a learner answers only four times a second. Batches are now one append long, in clusters of any size.

## What each gained

Both went onto the machines together, so their gains are not separated. The leader's peak fell from 500 to 280 MB/s. In the simulation, the leader sends a far learner 1.2 MB of a burst of 8.4 MB.
The first run with them had a longer tail than before, of 10 s at 40,000 uploads a second where 30,000 had had 5 s. Late pulses had made sites send their scores to a second node, which was mended next.

*Wrong guess:* that the leader's link was the only wall. Behind it stood the applier on machines that lose half of their cores to neighbours.

| change to the applier | `BenchmarkBurstOfScores`, µs a score, in turn on a busy machine |
| --- | --- |
| before | 46.0, 43.5, 45.7 |
| tallies of half the size with a search that has no branch, and one row of progress for a run of scores | 40.1, 38.8, 43.1 |

Large batches are also decoded side by side, which was a sixth of the applier's time in a burst, and has not been timed by itself.
The largest parts left are the checksums of the judges' tallies, and the hash of the site's profile with its eight scores. Both are checks, so they stay.
