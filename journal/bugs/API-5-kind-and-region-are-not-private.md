# API-5. The guide says that only the operator sees a site's kind and region

State: fixed.

**How it showed.** Found by an independent tester of the API. From one list, a clinic could tell which sites are hospitals, and which clinics share a region.

**Cause.** Each receipt in a list has its pool, without which nobody could work the labels out again. The table in [security.md](../../docs/security.md#what-leaves-a-site) was wrong.

**Fix.** The table now says who sees what. The names of regions stay with the operator.

**Test.** None, since only the guide has changed.

**Tried on the real system.** An independent tester saw that lists still show the pools, as the page now says.
