# API-5. The guide says that only the operator sees a site's kind and region

State: open.

**How it showed.** Found by an independent tester of the API. From one list, a clinic could tell which sites are hospitals, and which clinics share a region.

**Cause.** Each receipt in a list has its pool, which is 0 for a hospital and stands for a clinic's region. The vote needs it.
The table in [security.md](../../docs/security.md#what-leaves-a-site) promised that only the operator sees a site's kind and region.

**Why it is not fixed.** The table was once reworded and the bug called fixed, but the system was as before. No fix was found that keeps the other promises, which are as old.

- [api.md](../../docs/api.md#what-a-receipt-fixes) gives the pool's formula, and openapi.yaml requires the field in every list, whoever reads it (row A8 of [the list of promises](../promise-list.md)). The formula itself tells the kind, and who shares a region.
- One version number always means the same list (D5), and the labels can be recomputed from it (D6). Two lists that differ only in their pools can give different labels.
- Every participant sees a receipt's positives, which are capped at 64 for a hospital and at 8 for a clinic. So a count above 8 would give a hospital away even if the pools were hidden.

An independent tester objected that only the administrator can fetch all uploads, so nobody else can recompute labels, and the pools could be withheld from the others.
That is right about D6, and about D5 if "the same list" means only the same receipts. So it has not been shown that no fix is possible.
But such a fix would break A8 for sites and readers, would need a new format of lists and new clients, and would still leave the positives. It has not been tried.

The names of regions do stay with the operator. The table has its promise again, and says that it is not kept.

**Test.** `TestAListShowsASiteNeitherTheKindNorTheRegionOfAnother` is expected to fail.
