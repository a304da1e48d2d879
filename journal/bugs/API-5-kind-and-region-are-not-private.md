# API-5. The guide says that only the operator sees a site's kind and region

State: open.

**How it showed.** Found by an independent tester of the API. From one list, a clinic could tell which sites are hospitals, and which clinics share a region.

**Cause.** Each receipt in a list has its pool, which is 0 for a hospital and stands for a clinic's region. The vote needs it.
The table in [security.md](../../docs/security.md#what-leaves-a-site) promised that only the operator sees a site's kind and region.

**Why it is not fixed.** The table was once reworded and the bug called fixed, but the system was as before. The promise contradicts three others, which are as old.

- Every reader can have a version's whole list, one number always means the same list, and the labels can be recomputed from it bit for bit (the second of the four promises).
  Two lists that differ only in their pools can give different labels. So a list without them does not determine its labels, and a list that had them only for the administrator would give one number two lists.
- [api.md](../../docs/api.md#what-a-receipt-fixes) gives the pool's formula, and openapi.yaml requires the field in every list. Clients and checkers read it.
- Every participant sees a receipt's positives, which are capped at 64 for a hospital and at 8 for a clinic. So a count above 8 would give a hospital away even if the pools were hidden.

Shuffling the pools' numbers would not help, since the vote must still know which receipts are hospitals' and which share a pool.
The names of regions do stay with the operator. The table has its promise again, and says that it is not kept.

**Test.** `TestAListShowsASiteNeitherTheKindNorTheRegionOfAnother` is expected to fail.
