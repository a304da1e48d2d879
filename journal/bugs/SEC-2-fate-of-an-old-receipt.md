# SEC-2. One site could stop the others by asking for the fate of its oldest receipt

State: fixed.

**How it showed.** A site uploaded 200,000 revisions of one shard, and asked about the first on 600 connections to each node. On two cores, an honest site waited 39 s for a receipt.

**Cause.** The archive is ordered by revision, and a search by version read all of the site's later rows one by one.

**Fix.** After 16 rows the search bisects by revision, since a site's versions on a shard rise with its revisions.

**Test.** `TestASiteThatAsksAboutItsOldestReceiptCannotStopTheOthers`, on two cores. `TestSearchFindsEveryVersionOfALongTrail` checks the answers.

An independent check read the bisection and found nothing; it did not run the flood.
