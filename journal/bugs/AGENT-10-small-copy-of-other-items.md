# AGENT-10. `manifest pin` accepted a small copy of other items

State: fixed.

**How it showed.** In an independent check of the agent, an image was exchanged after the small copy had been made. A clinic then predicted the earlier list.

**Cause.** The pin compared only the number of shards.

**Fix.** It compares each shard's digest with the one from which its copy was made.

**Test.** `TestASmallCopyOfOtherItemsIsNotPinned`.
