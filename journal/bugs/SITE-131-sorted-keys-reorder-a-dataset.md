# SITE-131. Versions with sorted keys gave a dataset in another order

State: fixed, within a limit.

**Found by** following up a lead of an independent check.

**How it showed.** A dataset of 12 shards had another digest when it was made again from JSON whose keys had been sorted as text. Each row still had its right labels.

**Cause.** The order of `versions` is that of the rows, and as text 10 comes before 2.

**Tried.** Eight or more keys that were text, and in the order of text, were put in the order of their numbers. An independent check then took its shards from sorted names, and saved them as plain JSON: 2,000 of 2,400 rows moved, where release 0.2 is right. So that was undone.
The two datasets have the very same JSON, so no rule can make both again. To sort every dataset would change the digests of release 0.2, and move rows under programs that rely on their own order.

**Test.** `test_versions_that_have_been_through_json_give_the_rows_in_the_same_order` has both. It is expected to fail where `shards` is not passed again.

## Since release 0.3

The JSON cannot tell the order, but the reader can: it notes the order of its last 20 datasets. Keys in the order of text get the one order that it knows, and otherwise it raises. `digest=` picks the order that matches, or raises.
Keys in the order of their numbers are in doubt too, since `json.dumps` sorts numbers as numbers. They raise only if the reader made those versions in another order alone, because that is also the default order.
So a reader on another machine cannot know that such keys were once shuffled, unless it is given the digest. Each row still has its right labels. The test above now passes, with `test_a_reader_that_did_not_make_a_dataset_does_not_guess_its_order`.
