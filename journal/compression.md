# Compression, and filling a satellite link from Python

**The problem.** A full pass is 28 million values. As float32 that is 58 minutes of a 256 kbit/s link, and as bytes 15.
The aim was at most 6 bits a value at the default step and 4 at a coarse one, with every header counted.

All figures are my own, on the predictions of eight real networks for 25,500 chest X-rays (408 shards of 500 x 14), on
a busy 32-core machine. The commands run in `python/`.

## Which code

`python -m lab.packing PREDICTIONS.npz`, in bits a value:

| | step 1/8 | step 1/2 | µs a shard, step 1/8 |
| --- | --- | --- | --- |
| DEFLATE | 5.94 | 4.18 | 109 |
| Huffman only | 5.87 | 3.91 | 68 |
| a Huffman code for each class | 5.53 | 3.58 | 178 |
| each class centred, DEFLATE | 5.50 | 4.00 | 142 |
| centred, xz | 5.30 | 3.55 | 937 |
| centred on the mean, Huffman only | 5.35 | 5.17 | 81 |
| **centred on a whole step, Huffman only** | **5.35** | **3.37** | 81 |

- Predictions have no repeats, so DEFLATE's search only does harm: it takes chance matches that cost more than they save.
- Classes differ mostly in their mean. Taking it out lets one code fit them all, and beats 14 tables in every shard.
- The trap is the last but one row. At step 1/2 values are multiples of 4; a centre that is not puts each class on its own
  lattice, and nearly all of the gain is lost. The format leaves centres to the sender, so the client rounds them.
- The entropy of the centred values (measured apart) is 5.24 and 3.27 bits, so an arithmetic coder would gain 3% at most.
  Using the correlation between classes might. It was not tried: it would need a second format on every node.

## Which coarse step

Macro AUROC, from the same command:

| step | bits | the mean of the eight models | one model alone, on average |
| --- | --- | --- | --- |
| unrounded | | 0.7306 | 0.7003 |
| 1/8 | 5.35 | 0.7306 | 0.7001 |
| 1/4 | 4.36 | 0.7304 | 0.6993 |
| **1/2** | 3.37 | 0.7302 | 0.6967 |
| 1 | 2.44 | 0.7285 | 0.6865 |

Rounding errors average out in the blend, so 1/2 costs the consensus almost nothing. It costs a model alone nine times
as much, which is why predictions for the audit set always go at 1/8.

## Keeping the link busy

httpx cannot read an answer while it is sending, so the one long request that the API allows is not open to it, and a
proxy that holds bodies back would defeat that anyway. The client keeps several ordinary requests open instead, each
sized to last about six round trips. For 400 shards at 256 kbit/s and 600 ms, whose bytes alone take 59.5 s:

| requests open (`LANES`) | 1 | 2 | **3** | 6 |
| --- | --- | --- | --- | --- |
| seconds | 75.8 | 68.2 | 66.2 | 67.0 |

## A full pass

`python -m lab.full_pass PREDICTIONS.npz`: the real client, three nodes, 4,000 shards (the 408 repeat; each is
compressed alone). Bytes are all that the client wrote to its sockets: TLS with its handshakes, HTTP and frames. The
time runs from opening the site to the last receipt, and also pays for packet headers.

| options | bits a value | time | float32 would take |
| --- | --- | --- | --- |
| none: 256 kbit/s, 600 ms | **5.43** | **10 min 23 s** | 58 min 20 s |
| `--step 0.5` | **3.44** | **6 min 36 s** | |
| `--loss 0.005` | 5.43 | 10 min 28 s | |
| `--kbit 10000 --rtt 80ms` | 5.42 | 17.0 s | 90 s |
| `--kbit 32 --shards 100` | 5.72 | 138 s | 700 s |

The loss is the lab link's model of it, not a real TCP's. At 32 kbit/s about 5% more is sent than on the other links; I
did not look into why. All 4,000 shards' labels come down in 10 min 50 s at 256 kbit/s, at 5.69 bits a value.

**What went wrong.** On a fast link, `submit` first took 5.9 ms online, against 1.1 ms offline. The sender woke for every
upload, and made two synced writes and a request for each. It now lingers 50 ms unless somebody waits in `flush`: 1.4 ms.

**Left.** Labels take a request for each shard, and httpx spends 3 to 4 ms on one. So 4,000 shards take 15 s on a link
with no limit, and 46 s at 10 Mbit/s and 80 ms, where the bytes need 16. A route for many shards would mend it.
