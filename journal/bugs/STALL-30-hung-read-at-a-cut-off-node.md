# STALL-30. A node whose disk hung, and which was then cut off, did not refuse its open reads

State: fixed.

**Found by** torture's seed 10000870025, in [an independent check of release 0.2](../check-of-release-0.2.md).

**How it showed.** The disk hung, and 0.4 s later the node was cut off. In two runs of two, the reads that had come in between waited until the disk recovered, 5.4 s after the cut.

**Cause.** A reader leaves a hung read behind and asks the peers. When none gave the payload, it read the disk again on its own goroutine, which nothing could interrupt. The node was still in contact at that moment.

**Fix.** That read runs on another goroutine too, and the request leaves it when the node loses contact or the request's time is up. At most 64 such reads are under way. The seed then passed two runs of two.

**Cost.** One more copy of a payload that neither a prompt read nor a peer gave. A disk that needs longer for it than a request may take no longer serves it.

**Test.** `TestAReadOfAPayloadThatNoPeerGivesLeavesAHungDiskWhenItsContextEnds`.
