# A read costs what has changed

A node follows each crowded shard from its changes, and all readers share the version that results. A reader that holds an earlier list is sent only the receipts that came and went, with a digest of the whole list.

## The problem

Every read copied the shard's whole list under the state's lock, encoded it for the blend, hashed it, compared it with the last one, encoded it again, and sent it.
With 9,000 sites that is over half a megabyte, of which a few lines are new. Nothing bounded how many reads did this at once, so `crowd.toml` stopped receipts.

## What was built

**The state finds its own changes.** A slot holds a site's latest receipt, with the versions in which it began and ended, and is never dropped.
So the changes since *any* version can be read from the current slots. Each page of 64 slots remembers when it last changed, and a search skips the others.
That costs an upload two comparisons. We had expected to need a log of changes, with a limit on how old a base may be. There is no such limit, and every node gives the same answer.

**A shared list is an array of blocks of 64 places,** each already in its binary form. The next version copies the array and the blocks that changed.
The Go client rebuilds its lists with the same type.

**A change names the site's place,** which is its number in the order of enrolment. A list is in that order, but did not say the numbers.
The alternative was a script of "keep 40, drop 1, insert this", which needs the base list at the node.

**The digest is the exclusive or of a SHA-256 for each place and receipt,** so both ends keep it up to date at the cost of the changes.
A hash of the whole list would cost what the whole list costs. An exclusive or can be forged by whoever chooses the lines. That is the node, which a reader trusts for the whole answer anyway.

**Restores.** Version numbers are never used twice, but a reader may hold a version that a restore has undone. So a base from an earlier history gets the whole list,
unless it is the newest version itself. The digest catches what is left, such as a list from another cluster.

**The blend runs from the same changes** (`blend.Running`). It counts each seat's uploads instead of going through the list to form the voices.

**Reads take turns,** on half of the cores. A turn ends after 25 ms even if the read has not, since one shard that waits for a peer must not stop the others.
A request for the labels of many shards takes one turn for all of them, as it takes one barrier.

## Two thresholds

They come from reasoning about sizes. We did not search for better ones.

| receipts | at the node | on the wire | why |
| --- | --- | --- | --- |
| under 256 | copied for each read | whole | The list is about the size of the labels, and hashing it would cost more than sending it. |
| 256 to 1,023 | copied and hashed for each read | changes | A clinic's link gains. Followers for 4,000 shards of 634 sites would not fit in memory, and would push each other out. |
| 1,024 or more | followed | changes | |

## What went wrong on the way

Both of these were seen in profiles from a shared 32-core machine that was heavily overloaded, which is how they came to show. The figures say only where the time went.

- **The first read of a shard.** Until a reader had a list, each of its concurrent reads fetched the whole one. That slowed them, so more of them overlapped.
  The load generator spent 18 s of CPU in rebuilding lists and 19 s in recording them, for under 5,000 reads. A read now waits up to 300 ms for the first read of its shard.
- **Earlier versions.** When an upload has been replaced before it is read back, the load generator asks for the labels of its own version. Those were blended from nothing,
  from 9,000 payloads, and took 19 of a node's 40 s of CPU. The slower the node, the more uploads were replaced first, so it did not recover.
  A crowded shard's earlier versions now use the blend's cache, which its followers have left free, and reads by number have turns of their own.

## The checker still sees every whole list

The recorder is given the rebuilt list, and writes down all of its entries for each read, as before. It looks up only the lines of blocks that it has not seen,
and sorts by setting bits. `TestARebuiltListIsRecordedAsIfItHadComeWhole` compares the two ways, also on lists that no node should send.

## Measurements

Three nodes and the load shared one quiet 32-core machine, with their data in memory (`TMPDIR=/dev/shm`). Each row is one run, and every run is here.
"Before" is `ee3331f` and "after" is `1ed0294`. No run that finished broke a promise that the checker judges.

| workload | build | counted a second | missed | reads a second | p50 | p99 | longest gap | nodes' CPU | generator's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `crowd.toml`, 12 s | before | no result: we stopped it after 55 s | | | | | | | |
| `crowd.toml`, all 60 s | after | 5,398 | 0 | 2,999 | 25 ms | **4.1 s** | **6.0 s** | 406 s | 313 s |
| `crowd.toml`, 12 s, `--whole-lists` | after | no result: we stopped it after 50 s | | | | | | | |
| `crowd-20k.toml`, 20 s | after | 6,778 of 12,000 | 0 | 337 | 20 s | **never** | **27 s** | 521 s | 333 s |
| `headline.toml`, 12 s | before | 25,327 | 0 | 1,999 | 26 ms | 41 ms | 59 ms | 113 s | 48 s |
| `headline.toml`, 12 s | after | 25,326 | 0 | 1,999 | 26 ms | 40 ms | 49 ms | 105 s | 43 s |
| `headline.toml`, 12 s, `--whole-lists` | after | 25,327 | 0 | 1,999 | 26 ms | 39 ms | 46 ms | 105 s | 44 s |

**The aim was missed: neither crowd is sustained.** `crowd.toml` now gets every upload and every read through, at a median of 25 ms. But its longest gap began 1.9 s into the run
and lasted 6 s, which is over the 3 s that we promise. The headline is no worse. Its lists are short, so it gains nothing from changes, and one run cannot show that the 7% less CPU is real.

We believe that the cold start is the cause, since all caches are empty when the clock starts and 3,000 reads a second begin at once. The evidence is one profile of the first 6 s, on a busy machine:

- The generator spent 14 s of CPU in rebuilding lists, far more than 11 readers need for one whole list of each of 24 shards. So the wait of 300 ms for a shard's first read runs out, and the herd follows after all.
- It spent 24 s in TLS handshakes, and one node spent 6 s. Sites that hear nothing dial other nodes, and each read that overlaps another needs a connection of its own.
- One process could not keep all the sites connected, with a limit of 20,000 open files. Some of them therefore dial for each upload, and with 20,000 sites most do. That run says little about the nodes.

Next, let only one waiting read go ahead each time that the wait runs out, ration the sending of whole lists, and measure with the load on machines of its own.
That turns keep receipts going under too many reads is **not shown**: the only test of it is of `admission.Reads` alone, and the run with whole lists did not finish in the time that we gave it.

## Not done

- **Whole lists are no more compact,** and the first list that a reader gets with `since=0` is 5 bytes a receipt longer. Variable-length integers would take about 20 of a line's 70 bytes.
  The weights are another 28, and differ from site to site. A reader now pays this once for each shard.
- **An earlier version's list still costs the whole shard,** and its slots are copied under the state's lock. In a small run with 9,000 sites, that was over half of the time for which a node held the lock for reading.
- **A node that does not hold a shard's payloads** sends the whole list to one that does, for each read. The Go client avoids such nodes. Since then the Python client has come to do so too, for its reads.
- **Sending is not rationed,** only building an answer. A reader that insists on whole lists is bounded by its share of the memory for answers.
- The Python client keeps its lists in memory, so a new process starts with a whole one.

## Later: one cache for shards of every size

There were two caches, and from 1,024 sites on a shard's labels lived only in the second, beside sums and a list that are hundreds of times their size. A student who went through more shards than fitted had each one blended again.
That work reserved no memory and outlasted its turn, so receipts waited. Now one cache keeps every shard's labels, and evicts sums and lists first. `blend.Running` is the only code that updates sums;
for a caller that has only a whole list, it finds the changes itself. Blends of 1,024 payloads or more share half of the processors.

*Our mistake:* each read borrowed the memory for a whole list before it waited for its shard. A flood of 6,400 readers then took a node to 439 MB, against a limit of 400. It now borrows only when it has work to do, and the flood peaks at 250 MB.

Two things made the load generator dearer than it had to be. When the wait for a shard's first read ran out, every waiting read fetched the whole list; now one does.
And with too few descriptors, a sixth of the sites made a handshake for every upload while the others kept a connection for their rare repeats; now those are given up first.

Every run is here. The runs on VMs shared their hosts with much other work, and their records were not joined and checked.

| workload | where | build | p50 | p99 | longest gap |
| --- | --- | --- | --- | --- | --- |
| `crowd.toml`, 30 s | a quiet 32-core machine, data in memory | `7dfb006`, with [the poller](processor-time.md#waking-once-for-many-callers-built-and-removed) | 37 ms | **1.05 s** | 2.3 s |
| `crowd.toml`, 60 s | the same, with a busier host | `e671d58`, without it | 30 ms | **14 s** | **12 s** |
| `crowd-20k.toml`, 60 s | three 8-core VMs, and three for the load | `6915255`, with the poller | **40 s** | **never** | **49 s** |
| `crowd-20k-links.toml`, with and without its pause | the same | the same | no result: neither run had drained in time | | |
| `crowd-20k.toml`, 40 s | three 8-core VMs, and nine for the load | `64ec5d2`, with the poller | **never** | **never** | **17 s** |
| the same | the same | the same without the poller | 63 ms | **1.1 s,** and 1.3 s for reads | 0.8 s |

The figures are those of the worst load machine. In the last run all 12,000 uploads a second were counted, and the longest gap came in the first two seconds, while every cache was cold.
**So `crowd-20k.toml` is close to the limit but has not been sustained,** and the variant with links has not been run without the poller.

With the poller, half of `crowd.toml` on 10 cores also collapsed. A reader's changes are those since the last answer that it has *received*, so the longer reads take, the more each one carries and rebuilds, and the longer they take.
Sites that hear nothing then dial other nodes, and handshakes become a quarter of the generator's time and an eighth of the nodes'. Neither loop has been broken, and the second row shows that a run can fall into a long stall without the poller too.
