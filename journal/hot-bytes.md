# Fewer bytes and fewer passes

Sites send the rows that nodes store, a blend unpacks each payload once, and the heap has huge pages. On real predictions the rows are also 13% shorter than before, on the link and on the disk.
Together these took 12% off the processor time of `small.toml`, and 7% off the headline's. **The goals were 200 microseconds an upload on the first, and half on the second. These changes alone reach neither.**

## The problem

A profile of `small.toml` had 12 microseconds an upload in DEFLATE, 7 in packing the same values again, and 7 in a second unpacking whose only use was a checksum. Writes alone took 87 to 92% of a standard disk at the target.
The rest of the profile was flat, and that of the headline, whose values do not pack, was flat throughout.

## All together

These are the commits of this entry alone on top of 92dcf004, in turn with it on a quiet 32-core machine (Zen, with AVX-512). Each run was 15 s at scale 0.8, with the data in memory, and the checker found nothing.
The candidate still had the larger allowance of garbage, which was taken out afterwards. It is worth about 8 microseconds on the headline.

| | before | after |
| --- | --- | --- |
| headline, 20,250 a second: microseconds an upload | 539, 411, 391 | 368, 384, 381 |
| its p99, ms | 75, 55, 49 | 44, 46, 48 |
| small, 17,600 offered: microseconds an upload | 343, 337, 330 | 309, 289, 295 |
| its p99, ms | 4,809, 5,318, 3,030 | 945, 837, 840 |

With the same day's work on the store, the queues and the clients, one run of `small.toml` on shared cores took 244 microseconds at 19,800 a second, with a p99 of 1.0 s.
So short a run overstates the time, since 634 handshakes and as many scores are spread over few uploads.

On the quiet machine, the headline also ran for 18 s at its full 25,300 a second, with all of that work (6ae5d2e1) in turn with release 0.3. It took 21% less, where the goal was 50%.

| | release 0.3 | 6ae5d2e1 |
| --- | --- | --- |
| microseconds an upload | 443, 351, 344 | 283, 276, 272 |
| p99, ms | 75, 53, 51 | 147, 146, 147 |

The changes of this entry did not lengthen the wait, as the first table shows.

Without AVX-512 there is one pair of runs, on shared cores: `small.toml` for 10 s at 13,200 a second. An upload took 439 microseconds for 471, and the p99 was 0.84 s for 1.98. That build had rows, one unpacking and huge pages, but not yet the two kernels for such processors.

## Each change by itself

| change | gain | how it was measured |
| --- | --- | --- |
| Rows from sites | 19 microseconds of `small.toml`, less 2.5 to unpack and vet them | the functions that left the profile |
| Unpacking once | 7 of `small.toml`; none on the headline | the same |
| Terms in rows | 13% of the bytes of real predictions, 17% at the coarse step; none of the lab's | counted on 408 shards of eight networks |
| Huge pages | 15 of the headline, in a noise of 20, for at most 19 MB a node | the table below |
| SHA-256 in pairs | 2.7 microseconds a hash for 4.0, in small batches and without AVX-512. Each upload is hashed three times | `BenchmarkSum` |
| Quotients without AVX-512 | 3.9 microseconds an unpacking for 5.4. With AVX-512 it takes 1.4. Each upload is unpacked about seven times | real values, with `GODEBUG=cpu.avx512f=off` |
| Checksums that leave their input on the stack | at most 3; a tenth of all allocations came from that | the profile before it; not timed alone |

## Unpacking once

The table keeps the CRC that a content had just before it matched its digest. A blend tests what it has unpacked against that, before and after use. The second unpacking had the same purpose: a checksum that cannot share a flipped bit with the content.
A payload with no such CRC, as after a restart, is hashed, which the first read did before too. The node that took an upload no longer hashes it again at its first blend.

## Rows from sites

- **A node asks for them only at level 3,** with a header on its response. From then on no node can go back to 0.3, which cannot read terms. Below that level a node takes rows and packs them anew.
- **A refusal of rows as `malformed` is never final** for the Python client. So it does not matter what stands at the node's address by then.
- **The spool keeps packed values.** Earlier releases may share it, and an earlier node may be the one to take them. Rows are made at sending, in about 115 microseconds an upload in a request of 200, 160 in one of 51, and 700 in a request of one. The spool's checksum is tested first, so that no damage gets a new one.
- **Making rows takes at most a twentieth of a core,** which is enough for a link of about 10 Mbit/s. The table below says why.
- **A slow link never gets more bytes,** since the client compares the two forms of each upload. The lab's sites on slow links keep to packed values, because the lab's rows are always longer.
- **Canonical means that the header and the values fix every other bit.** To fix the header too would have cost a packing for each upload, and would have frozen the encoder. The test costs 0.5 microseconds.

A pass of 2,040 real shards through `submit_many`, on loopback and on crowded cores, is limited by the site's own interpreter. Each line's runs were in turn with runs that sent no rows.

| | seconds to the last receipt | with no rows | bytes on a node's disk, against about 4,970 |
| --- | --- | --- | --- |
| rows for every upload | 3.0, 3.6, 3.3 | 1.9, 1.8, 2.1 | 4,370 |
| with fewer calls that let go of the interpreter | 3.0, 4.3, 3.8 | 2.3, 1.9, 2.7 | 4,360 |
| and one lane at a time | 3.9, 3.4, 3.4 | 2.0, 2.5, 2.3 | 4,380 |
| **within a twentieth of a core** | 2.7, 2.5, 2.3, 2.5 | 2.6, 2.0, 2.3, 2.0 | 4,820 |

*Wrong guess:* that the cost was in handing the interpreter over. The requests had only a dozen uploads each, so rows took 300 microseconds an upload, to save a node 20. A site that is this fast now sends most of its pass packed, and so saves the disks little.

## A tighter form

These are bytes for an upload of 500 x 14. All but the first two rows and the chosen one were counted, and not built.

| code | real | real, coarse step | values like the lab's |
| --- | --- | --- | --- |
| DEFLATE with Huffman codes | 4,681 | 2,935 | 4,708 |
| Rice, as it was | 4,702 | 2,988 | 4,821 |
| with the best centre and width | 4,686 | 2,944 | 4,813 |
| with two bits for each of the first three quotients | 4,656 | 2,930 | 4,759 |
| with an ideal code for each row's quotients | 4,631 | 2,904 | 4,763 |
| less one earlier class, whole or halved | 4,309 | 2,647 | 4,821 |
| less a multiple of one earlier class | 4,263 | 2,616 | |
| of two | 4,125 | 2,501 | |
| **of three** | **4,051** | **2,437** | |
| of all | 3,891 | 2,354 | |

*Wrong guess:* that a better code for the quotients was the way. No such code gains over 3%, because the Rice code was already near the entropy of a single class. But a model's classes come from the same features, and move together.
Three terms add 0.5 microseconds to an unpacking. All of them would save 4% more, and cost about twice as much for 14 classes, and far more for many.
The client's frames went from 4,730 bytes to 4,105, and at the coarse step from 2,998 to 2,500. By arithmetic, a disk that was 87 to 92% busy would be 76 to 81% busy.

**No workload shows this gain,** since the lab draws each class independently. Its values were left as they are, so that old and new runs can be compared.
The search for terms is the site's work. A restore at level 3 has to repeat it, since a backup has contents, and it then packs in 50 microseconds for 6.

## Huge pages and garbage

The headline ran for 12 s at 15,200 a second, on eleven shared cores.

| | microseconds an upload | p99, ms | GB for three nodes |
| --- | --- | --- | --- |
| as it was | 386, 371 | 115, 238 | 2.04, 2.03 |
| garbage of 100% for 40% | 356, 377 | 63, 78 | 2.19, 2.16 |
| huge pages | 350, 371 | 66, 96 | 2.04, 2.06 |
| both | 334, 358 | 53, 55 | 2.15, 2.14 |

Both were built in 8effa214. **The garbage lost,** and 2c9ee34d took it out: a flooded node then took 448 MB, where 400 are allowed. With huge pages alone that flood takes 318 MB, and with neither 299.
Go has no setting for huge pages, and maps its heap just before it uses it. So a node grows its heap at the start, marks it, and frees it. That matters only where the system's mode is `madvise`.
What a fault costs when memory is too fragmented to have a huge page has not been measured. `GODEBUG=disablethp=1` or a `GOMEMLIMIT` keeps small pages.

## What was not built

| idea | most that it could gain | why not |
| --- | --- | --- |
| One run of each kernel for both twins | 7 microseconds of the headline and 2.5 of `small.toml`, which is half of the kernel's time in the profile | A slip of the processor would reach both twins. The defences were to stay as strong as they are. |
| Sums outside the heap | Part of the collector's 10 microseconds | Sums have no pointers, so they cost the collector nothing but room. Their use was to allow more garbage, and that lost. |
| Fewer threads while a node is idle | Up to 55 microseconds of waking threads, on the headline | It saves only cores that have nothing else to do, and a burst would find too few. |
| One system call for a whole answer | About 4 microseconds of the headline | It needs a buffer below TLS on the public port, whose memory floods would have to be limited too. |

## The roofline of what is left

This is a profile of the headline at 15,200 a second on shared cores, before these changes, with 445 microseconds in all. The floors are estimates, from the times of the kernels on this processor, and from the bytes that must cross the kernel.

| part | microseconds | floor | what it would take |
| --- | --- | --- | --- |
| Reads: fetching, blending twice, lists, answers | 116 | 40 | Fewer blends of each payload, which now has 6.4. No function has over 15. |
| Waking threads, and the runtime's monitor | 55 | 0 | Larger writes from sites, and busier nodes |
| Sites' sockets, TLS and answers | 51 | 6 | Several uploads in each write |
| Copies to peers, with their hashes | 40 | 19 | Two copies fewer of each byte |
| Writing payloads and mapping them | 35 | 13 | Files that are written over, in place of new pages |
| Applying and saving the state, and Raft | 47 | | Fewer misses of the cache |
| Batches, and the first hash | 19 | 3 | |
| The inspector | 13 | | |
| Garbage | 12 | | |
| The rest, with handshakes | 57 | | |

The kernels are within a factor of two of their floors, and are under a fifth of the whole. Half of the time can only go by doing things less often: fewer writes to sockets, and fewer blends.
