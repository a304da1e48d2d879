# STORE-204. One disk that reads slowly holds up the readers of healthy nodes

State: open.

**How it showed.** In an independent check the payloads did not fit in memory, and one node's disk took 120 ms for every read. A quarter of the reads at the other two nodes took over 1 s, and the longest 3.5 s. With that node dead, the longest took 0.1 s. `status` called all three sound.

**Cause.** `diskwatch` calls a read late only beyond 150 ms more than its queue explains. So the node never says that it is slow, and stays the blender of a third of the shards. Its peers learn nothing from their time-outs, as in [NAT-204](NAT-204-reads-keep-going-to-a-busy-owner.md).

**What would fix it.** The nodes could compare their times for a read, or pass over a blender that has often been late. A lower threshold would only move the gap.

**Test.** `TestADiskThatTakes120MsForEveryReadMakesItsNodeSlow`, an expected failure. It shows that the disk is not found, and does not play the readers.
