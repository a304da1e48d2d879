# KNOWN-B11. An unsent model in a restored image replaces the site's later work

State: open, and no fix is possible.

**How it showed.** An image of a site's disk was taken with a model of which the cluster never heard. Another disk then sent a later model. Once the image was restored, its model got the higher revision.

**Cause.** The cluster puts a model in order when it first hears of it.

**Fix.** None is right in every case. A model that was really made last, on a disk that was offline meanwhile, leaves the same spool and the same cluster ([the working](../spool-and-revisions.md)), and it must count. A site's clock cannot decide, and neither can the model's generation, since new work may honestly carry an older one. A stale model is refused in any case, which bounds the harm.

**Test.** `TestAnUnsentModelOfAnOldImageReplacesNoLaterOne`, which is expected to fail.
