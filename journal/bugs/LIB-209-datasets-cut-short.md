# LIB-209, LIB-204. A dataset was cut short, or had other labels than were asked for

State: fixed.

**Found by** an independent check.

**How it showed.** Behind a gateway, one node's restart left a dataset with 218 of 1,500 shards, and only a warning. A coarse dataset was made again with exact labels.

**Cause.** A request ended once every address had failed once, and a gateway is one address. `dataset` then took whatever the cache had. And a reader used kept exact labels for any step.

**Fix.** A broken connection to the last address is tried twice more, on new connections, for every request. The cache notes which shards had labels at the last listing, and a dataset that would lack one raises. So does one that lacks any shard if there has been no listing, which an independent check of the fix found missing (LIB-312). Kept labels serve only their own step.

**Cost.** A program that trained on a partly fetched cache must pass `refresh=False`. A dataset of release 0.2, which was always exact, is made again at the default step.

**Tests.** The five cases of `test_whole_datasets.py`, which all failed before.
