# The blend

This entry is about the first rule, a weighted mean. Pools of clinics still keep their sums in the way described here.
[consensus-rule.md](consensus-rule.md#what-it-costs) has the present cache and its measurements.

## The problem
Every node must give the same bytes for a version, about 700 times a second. The hottest shard has 634 voices and thousands of versions
a second; most shards have a few dozen voices, nearly all of which change between two reads.

## Exact sums that can be undone
The rule ([docs/reference/consensus.md](../docs/reference/consensus.md)) is two integer sums and one division, so a voice can be subtracted exactly.
Weights double with every half-life and would soon overflow, so the sums are kept with the oldest voice's power of two divided out. Moving
to another version is: subtract what left, shift to the new base, add what came. In that order the shift is exact, and the sums always
describe part of a real version, so the document's 64-bit bound holds for any number of generations. Voices outside that bound are
refused, not blended wrongly. A twin in big integers, with its tables computed from their formulas, checks all of it.

The cache compares voices, never version numbers. That costs a pass over the list, and in return no restore, override or late caller can
make it wrong. It starts from nothing when that means fewer payloads, or when one that it must subtract has been reclaimed.

## Measurements
Our own, from `go test -run '^$' -bench . ./internal/consensus/blend` on a 32-core VM (Sapphire Rapids), for 14 classes of 500 items.

| | |
| --- | --- |
| add one upload, in plain Go | 6.1 µs |
| the same with AVX-512, the table held in eight registers | 2.6 µs |
| divide the sums into labels | 38 µs |
| 634 voices from nothing | 2,190 µs |
| the same by difference, after 20 replacements | 230 µs |

Other processors use the plain loop, which is also the assembly's twin in the tests. AVX2 was not tried: it has no look-up that wide.

## A wrong guess
The first cache kept sums for every shard. A heap profile under the headline workload (`--scale 0.3`) showed 215 MB of them, a third of
the heap, although a cold shard is read at a node every 12 s and by then starts from nothing anyway. Since `0bb3169` a shard keeps its sums only if
its last change was small, or it has 256 voices or more. The others keep their labels and borrow sums from a pool. A shard that turns warm
pays for one more blend from nothing.
