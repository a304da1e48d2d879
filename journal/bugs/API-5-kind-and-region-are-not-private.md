# API-5. The guide says that only the operator sees a site's kind and region

State: fixed at level 1. That hospitals can be told from clinics is a limit, which the guide states.

**How it showed.** Found by an independent tester of the API. From one list, a clinic could tell which sites are hospitals, and which clinics share a region.

**Cause.** Each receipt in a list has its pool, which is 0 for a hospital and stands for a clinic's region. Its positives are capped at 64 for a hospital and at 8 for a clinic, so they tell the kind too.
The vote needs these, but only the administrator can fetch the uploads and so recompute it.

**Fix.** Sites and readers are given the other sites' lines with the pool 255 and no group or weights. [withheld-lists.md](../withheld-lists.md) has the design.

**Cost.** Rows A8 and D5 of [the list of promises](../promise-list.md) now hold in full only for the administrator. For the others, one number still means the same receipts and labels.

**The counts of support** gave the same away, since consecutive versions differ by one named site. They now depend on no region, and on the clinics' weights only through whether any clinic is skilled.
`withdrawn` no longer counts clinics. [withheld-lists.md](../withheld-lists.md#the-counts-of-support) shows why the hospitals cannot be hidden too.

**Tests.** Those in `internal/server/api/withheld_test.go`, `TestSupportIsTheSameWhateverAFurtherClinicKnowsAndWhereverItIs`, and the cross-check's probe `withheldLists`. `TestSupportDoesNotShowWhichSitesAreHospitals` is expected to fail.
