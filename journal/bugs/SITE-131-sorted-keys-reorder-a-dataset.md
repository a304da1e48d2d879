# SITE-131. Versions with sorted keys gave a dataset in another order

State: fixed.

**Found by** following up a lead of an independent check.

**How it showed.** A dataset of 12 shards had another digest when it was made again from JSON whose keys had been sorted as text. Each row still had its right labels.

**Cause.** The order of `versions` is that of the rows, and as text 10 comes before 2.

**Fix.** Eight or more keys that are text, and are in the order of text, are put in the order of their numbers.

To sort always would break `dataset(shards=site.assignments())`, whose order is the neediest first and survives plain JSON. To sort every dataset would change the digests of release 0.2, and move rows under programs that rely on their own order.

**Cost.** Sorting destroys an order of the caller's own, and fewer than eight keys can be sorted by chance. In both cases the caller has to pass `shards` again, as the guide says.

**Test.** `test_versions_that_have_been_through_json_give_the_rows_in_the_same_order`.
