# SITE-100. An upload that was lost before an erasure returns when the site is admitted again

State: fixed at level 1.

**How it showed.** Found by an independent tester of the clients. All copies of an upload were lost. Its site, which was away, was withdrawn with `--erase` and then admitted again. Its spool sent the upload again, and that counted.

**Cause.** A withdrawal ends only live receipts, so `GET X/lost` still lists the lost one.

**Fix.** An erasure notes its second in the site's row, as it did already for the payloads in their windows. It now does so too if the site has only lost receipts,
and `GET X/lost` leaves out those from before that second.
A withdrawal without `--erase` still leaves them listed: like an upload that was waiting in the spool, they count once the site is admitted again.

**Cost.** None.

**Test.** `test_an_upload_that_was_lost_before_an_erasure_does_not_return`.
