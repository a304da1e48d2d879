# Packed payloads

Nodes store and send each other payloads in a Rice code, which makes real predictions 1.5 times smaller and unpacks in under 2 microseconds.
The digest, the quota and every reader still see the unpacked content.

## The problem

Disks and links are what limit the rate. Real predictions arrive at 5.4 bits a value, or 3.4 at the coarse step, and were then unpacked, copied and stored at 8.
With a node down, each of the others must sync every payload, so smaller payloads are the only way to raise that rate without zones.

The form in which they arrive will not do. Each upload is blended four or five times, and checked by two peers, and DEFLATE takes 17 microseconds each time.

## Which code

The real values are those of eight chest X-ray networks, in 408 shards of 500 x 14. Times are for one upload, the best of 60 passes on a busy 32-core machine with AVX-512.
The rows without times were only counted, not built.

| code | bits a value: real | real, coarse step | the lab's realistic values | microseconds to pack | to unpack |
| --- | --- | --- | --- | --- | --- |
| none | 8 | 8 | 8 | | |
| each class in as many bits as its range needs (frame of reference) | 6.18 | 4.20 | 6.13 | 13 | 1.0 |
| the same for each 32 values | 5.93 | 4.01 | 6.23 | | |
| a few bits for each value, and a byte more for the outliers | 5.58 | 3.76 | 5.85 | | |
| **Rice, with the low bits in planes and the rest in unary** | **5.38** | **3.39** | **5.53** | **9.5** | **1.3** |
| DEFLATE with Huffman codes only, as clients send | 5.35 | 3.37 | 5.38 | 17 | 17 |
| the entropy of the centred values | 5.26 | 3.28 | 5.29 | | |

A frame of reference gives 1.29 times, which is too little: the values are nearly normal, and the rarest sets the width for all. The Rice code is within 3% of the entropy on real values.
It decodes with no branch for each value, because the planes and the unary parts lie apart. Unpacking takes 3 microseconds with AVX2 alone, and 6 to 7 in portable Go, which is also the twin that the kernels are tested against.
Packing happens once for each upload, so it has no kernel. Incompressible content is given up after its first class, for one microsecond, and is stored as it came.

```sh
go test -run '^$' -bench Packing ./internal/payload
```

*Wrong guess:* that a table with an entry for each byte of unary codes would be quick enough, at about 2 microseconds for all. The whole took 4 to 9, most of it in that loop.
With AVX-512 two compressions turn 64 bits into the positions of their ones and the starts of their codes, and one subtraction gives the quotients.

## Keeping it out of everything else

- **The stored form says what it is.** A content begins with its generation, which is never 0, and a packed one with four zero bytes. So no record, index or message needed a new field, and plain content is never copied to tag it.
- **The node that takes an upload packs it, once,** in the buffer that it arrived in. Pushes, repair and compaction move those bytes as they are. A restore packs what a backup holds, or a cluster might not fit the disks that it came from.
- **The digest is of the content,** so an upload is the same however it was sent or stored. A peer unpacks and hashes a push before it acknowledges it, which also means that a mistake in the packer could refuse an upload, but not lose one, on more than one node.
- **Quotas count the content.** How well an upload packs is not in the ledger, so the rules stay deterministic, and the code can change.
- **Any bytes may be unpacked.** Time and memory are bounded by the largest payload. A malformed form does not match its digest, and is refused from a peer or counted as damage on a disk.

## What it gained

These are single runs of `lanternway.toml`, for 45 s on three 8-core VMs whose disks were held to 125 MiB/s and 3,000 operations a second. The build is the same, with packing switched off or on, and no copy was deferred.

| | held, with its p99 | counted when more was offered |
| --- | --- | --- |
| unpacked | 13,900 a second, 0.47 s | 15,100 and 15,500 |
| packed | 19,500 a second, 0.46 s | 21,600 and 21,600 |

That is 1.40 times, where the bytes alone would give 1.44: the ledger's writes do not shrink. The disk was the limit in all of them.
