# USER-2. A short outage left a clinic with a far worse model, and "all is well"

State: fixed.

**Found by** an independent check, which tried a roll-out as a new user would.

**How it showed.** A new clinic lost its link for a minute while it fetched items. It exported a model from its 60 cases alone, with an AUROC of 0.74 in place of 0.94. The next lesson was due in two hours, and `status` said that there had been no consensus.

**Cause.** A turn fetches items, and then learns. An outage ends the fetching, so the lesson began just when its labels could not be had. It then counted as done.

**Fix.** The first labels are fetched before the first items. The record notes which shards a lesson or a training lacked, and why: the labels could not be fetched, the items were not here, or nobody taught them. `status` says so.
The agent learns again once it can double its labels, or have half of what it lacked. A head from under half as many labels then stays only if it is clearly better on the held-out cases.

| option | why it was not chosen |
| --- | --- |
| To export nothing until the labels are here | A clinic that is offline, or first in its exchange, would have no model. |
| To learn in every turn until nothing is lacking | Each lesson uploads every shard again, and one shard may be lacking for good. |
| To count any new labels | A site's own uploads give its shards labels, so it would learn again from its own echo. |

**Cost.** A site whose shards arrive one by one learns and uploads up to about 14 times for 100 shards, and at most once in a turn. While some shards have no teacher, each turn asks once for their counts.

**Test.** Those of `python/tests/test_agent_gaps.py`.
