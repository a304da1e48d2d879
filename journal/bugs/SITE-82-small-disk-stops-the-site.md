# SITE-82. A site whose disk cannot hold all of its shards takes too many, and then stops for good

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. With a backbone of 512 features and `disk = "50MB"`, the agent used 58.6 MB. Once five cases were added, every turn failed for lack of room, also after `shards` was lowered.
On a file system of 120 MB the site never got a receipt.

**Cause.** Before each shard the agent reckoned four bytes a feature, where SQLite gives such a row a whole page, twice as much. It left out the site's cases, the validation items, the write-ahead logs and the exported model.
And an output that could not be saved ended the turn, although the agent never deletes items, so nothing made room again.

**Fix.** The reckoning follows SQLite's pages, and has those parts. An output for which there is no room is used without being saved, and the agent warns of that. A new model's outputs need no room for the pages that the last model's have left free.
The tester's three cases then got receipts in every turn.

An independent tester showed that the first form took the logs to be small in a small exchange, where they grow to 4 MB each all the same. A running agent used 32.2 of 30 MB, and had no room for a new validation set.
The agent now keeps each log under 0.6 MB, and leaves room for one more validation set of the present size.
The same tester stopped a site on a full disk by giving it a new backbone. Some builds of SQLite wipe what they delete, through a log as large as the file. The agent now turns that off for this one deletion, so old outputs stay in the file until they are overwritten.

**Cost.** A site with little room takes fewer shards, and the agent's databases are checkpointed eight times as often. One that has outgrown its room computes some outputs in every round.

**Test.** Those of python/tests/test_agent_room.py.

**Tried on the real system.** An independent tester saw the three first cases keep 16 or 17 shards in every turn. The write-ahead logs still overran the limit, and a new backbone could fail on a full disk. Both were then mended. A second tester saw the agent keep to 25.1 of 30 MB, and take a new backbone on a nearly full disk.
