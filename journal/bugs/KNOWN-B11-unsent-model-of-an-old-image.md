# KNOWN-B11. An unsent model in a restored image replaced the site's later work

State: ended at level 3.

**Found by** an independent check of sites.

**How it showed.** An image of a site's disk was taken with a model of which the cluster never heard. Another disk then sent a later model. Once the image was restored, its model got the higher revision.

**Cause.** The cluster put a model in order when it first heard of it.

**Fix.** At level 1, a model whose parent is not the newest replaces no upload of a later generation. That left models of one generation, and caused [L-45](L-45-reimaged-boxs-new-model-yields.md).
It also failed whenever the other model had the count of the parent and a higher tag.

An old model and new offline work leave the same spool and the same cluster, but for the time. So the client now notes when it made each model, and the highest revision that it had heard of.
A model whose disk missed later work is new only if either shows that. Otherwise it gets `superseded`, with the remedy, wherever that work has an upload of the same or a later generation.

| option | why not, or why |
| --- | --- |
| Refuse every such model until the site confirms it | Each wiped box, and each job with a fresh spool, would lose its offline work. |
| Compare the times of the two models | A board with no clock would date the later work at 1970, and lose it in silence. |
| Compare the age of the model with that of the last numbering | A clock that stood still in the image makes an old model young. |
| The earlier of its time and its age, against when the other was numbered | It refused the later of two waiting models ([LIB-40](LIB-40-later-of-two-spools-refused.md)). |
| **The same, against the later of the other's time and age** | A wrong clock then gives a refusal, and not a silent loss. |

The first build compared a model only with the last one that was not in doubt. With a slow clock the later work was in doubt too, and was still replaced.

**Cost.** Two parameters of `POST X/models`, and two columns in the spool. A wiped box whose clock is behind must connect before it makes a model.
A clock that is corrected between the making of a model and its sending can still mislead. Clients of 0.1 and 0.2 give no time, so for them the two cases still look the same, and the rule of level 1 stays.

**Test.** `TestAnUnsentModelOfAnOldImageReplacesNoLaterOneOfItsGeneration` and `test_reimaged.py`. `TestAnEarlierClientsImageReplacesNoLaterModelOfItsGeneration` was expected to fail.

## Closing

The clients that did not say when a model was made are [no longer served](../old-programs.md). A client of your own must send `made`, or its models count in order of arrival: `TestModelsThatDoNotSayWhenTheyWereMadeCountInOrderOfArrival` asserts that limit.
