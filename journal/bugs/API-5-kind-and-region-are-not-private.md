# API-5. The guide says that only the operator sees a site's kind and region

State: fixed in lists and exports at level 1. Open in the counts of support.

**How it showed.** Found by an independent tester of the API. From one list, a clinic could tell which sites are hospitals, and which clinics share a region.

**Cause.** Each receipt in a list has its pool, which is 0 for a hospital and stands for a clinic's region. Its positives are capped at 64 for a hospital and at 8 for a clinic, so they tell the kind too.
The vote needs these, but only the administrator can fetch the uploads and so recompute it.

**Fix.** Sites and readers are given the other sites' lines with the pool 255 and no group or weights. [withheld-lists.md](../withheld-lists.md) has the design.

**Cost.** Rows A8 and D5 of [the list of promises](../promise-list.md) now hold in full only for the administrator. For the others, one number still means the same receipts and labels.

**What is left.** `GET X/support` counts the skilled voices, hospitals and clinics of any version, and consecutive versions differ by one site.
The agent needs the hospitals and the clinics apart ([weaker-labels.md](../weaker-labels.md)), so closing the route to sites would let weak labels replace what the hospitals taught.
Rounding the counts still gives away each site that crosses a step, and there are thousands of shards to look on.
Counts for the whole exchange that change only once in a generation would hide a site among those that came and went with it. That changes what the agent measures, and has not been tried.

**Test.** `TestAListShowsASiteNeitherTheKindNorTheRegionOfAnother` and the other tests in `internal/server/api/withheld_test.go`, and the cross-check's probe `withheldLists`.
`TestSupportShowsASiteNeitherTheKindNorTheRegionOfAnother` is expected to fail.
