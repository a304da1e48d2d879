# L-45. A re-imaged box's new model yielded to its older work

State: ended at level 3.

**Found by** a reading of the fix of KNOWN-B11.

**How it showed.** A box lost its spool, and made a model before it connected. On a shard where the site had an upload of a later generation than its credentials name, the new one got `superseded`.

**Cause.** Offline, the box dates the model by its credentials. To the cluster it looked like an unsent model of an old image.

**Fix.** The model says when it was made, [which tells the two apart](KNOWN-B11-unsent-model-of-an-old-image.md). It keeps the generation that it was given, so it is still `stale` if the credentials are older than the bound.

**Test.** `test_a_reimaged_boxs_offline_model_replaces_its_older_work`.

## Closing

The clients that did not say when a model was made are [no longer served](../old-programs.md). A client of your own must send `made`, or its models count in order of arrival: `TestModelsThatDoNotSayWhenTheyWereMadeCountInOrderOfArrival` asserts that limit.
