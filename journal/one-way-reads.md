# A read goes one way

## The problem

A read was spread over the files of `node`, and it looped. `move` chose among five cases, and called itself after a flipped bit, as `blendFrom` did.
It could enter the cache again under another key, and take a second lock on its shard. Eight functions had to remember to release the permit.
Seven asked whether the store was cold enough for the list to be divided, and one read could get different answers.

The next changes keep a blender's payloads in memory, sort the disk by shard, and pass reads to a shard's owner. Each would have had to follow all those paths.
So the path was straightened first, on the condition that answers, refusals, fairness and the defences against flipped bits stay as they were.

## What changed

| before | now |
| --- | --- |
| `move` and `blendFrom` called themselves. | Each makes a plain second attempt. The first attempt throws away what was kept, so a third could never happen. |
| Eight functions released the permit as they ended. | `lease.run` does. The stages only say when they compute and when they wait. |
| Seven functions of a read asked whether its list was divided. | `taskOf` asks once for each whole list, and the task carries the answer. |
| The newest version and the given lists each had code to ask a peer and then blend. | Both go through `labelsOf`. |
| One type held two budgets and two orders of eviction. | There is a cache of labels and one of sums. |

[The store's page](../docs/design/store.md) lists what the rest of a node needs from the store, and the package's comment has the invariants of a read.

The package did not shrink. It grew from about 2,340 lines to 2,600 without its tests, in types, comments and the heads of new files. No mechanism could go without a change in behaviour.

One thing differs. A read that is under way at the moment when the store turns cold, or warm, now keeps the answer that it began with. That decides only where one list is blended, and whether its sums are kept.

## What was left, and why

**A divided shard still has two turns.** One lets the node's readers share a result, and is held while a peer is asked. The other guards the sums, which peers' jobs use too. These options were rejected by reasoning, and not built.

| option | what it would change |
| --- | --- |
| One turn for both | Two nodes that ask each other would each hold the turn that the other's job needs, until a timeout of 3 or 8 s. |
| Give up the first turn before asking a peer, or before taking the second | Every waiting reader would copy the whole list, and send or hash it. |
| A peer's job takes the sums if they are free, and otherwise does without | A collision would read the whole list from a cold disk, which is 634 seeks at the usual size. |

So `turn.go` states the order of the two, and `TestVirtualANodeBlendsForAPeerWhileItsOwnReaderOfTheShardWaits` holds them apart.
The second turn is a second entry into the cache, as is the look for a sweep's sums. Both can go once a read is passed whole to the node that has the sums, and there is no sweep.

**The two caches share one lock and one index.** Followed sums are trusted to be those of the version beside them, so both must be taken and stored in one step. A shard that loses its labels also loses its sums.

**A read holds no permit after it has waited for a turn.** It would be simpler if every wait ended with a permit. But a reader who finds the work done would then keep the turn while it queued for a processor, and all others would queue behind it.

**Whether the store is cold is still asked at the disk.** A blend asks before it begins from nothing, and before each batch, so that the blends that are under way after a reboot begin to preload as soon as the seeks are noticed.
`divides` is also asked of the list that was kept before, whose sums may date from a warm store, and by the blending ahead, which plans by counts and has no list.

## Costs

`go test ./internal/node -run EachKindOfRead -v -reads 51` reads a shard of 300 sites, 14 classes and 500 items, on one node with its disk in memory.
The same test ran on release 0.3 (80eb5a67), in turn with this code. The machine was shared and overloaded, so the times are noisy.

| read | permits | allocations: 0.3; now | µs in 0.3 | µs now |
| --- | --- | --- | --- | --- |
| cached labels | 1 | 20; 11 | 32 (29 to 40) | 31 (26 to 37) |
| a list alone | 1 | 22; 13 | 136 (129 to 151) | 134 (114 to 149) |
| labels from nothing | 5 | 112; 102 | 3,535 (3,212 to 3,832) | 3,352 (2,910 to 3,861) |
| an earlier version | 7 | 166; 157 | 3,448 (3,161 to 3,733) | 3,394 (3,119 to 3,800) |
| followed labels | 1 | 49; 39 | 396 (359 to 434) | 385 (332 to 428) |
| a followed list | 1 | 32; 22 | 87 (81 to 93) | 93 (78 to 101) |
| an earlier long list | 3 | 110; 101 | 879 (773 to 944) | 861 (747 to 985) |
| a divided shard | 1 | 64; 55 | 738 (703 to 849) | 746 (601 to 808) |

Each time is the median of eight runs' medians, with their range, and is by the wall clock. The allocations are the fewest that any read made.
An earlier sitting of five runs, in which 0.3 always went first, had this code between 7% quicker and 10% slower. Neither sitting shows a difference beyond the noise.

The number of permits is the same for every kind of read. The allocations fell because one value replaced ten variables that a closure had captured.

## A gap in the tests

The tests of flipped bits ask again when a read is refused, so none of them needed a second attempt to succeed.
`TestAReadThatFindsAFlipInWhatWasKeptMakesASecondAttempt` does. It passes on release 0.3 too, and two planted bugs show that it can fail.
