# KNOWN-B11. An unsent model in a restored image replaces the site's later work

State: fixed at level 1, but for models of one generation.

**How it showed.** An image of a site's disk was taken with a model of which the cluster never heard. Another disk then sent a later model. Once the image was restored, its model got the higher revision.

**Cause.** The cluster puts a model in order when it first hears of it.

**Fix.** A model whose parent is not the site's newest replaces no upload of a later generation. It still counts on other shards. New work with an older generation counts too, if its parent is the newest.

Within one generation no fix is right in every case. A model that was really made last, on a disk that was offline meanwhile, leaves the same spool and the same cluster ([the working](../spool-and-revisions.md)). Both models are then equally fresh.

**Cost.** A re-imaged box that makes a model before it connects dates it by its credentials, and that model now yields to the site's later work.

**Test.** `TestAnUnsentModelOfAnOldImageReplacesNoLaterOne`, and `TestAnUnsentModelOfAnOldImageReplacesNoLaterOneOfItsGeneration`, which is expected to fail.
