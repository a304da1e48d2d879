# SITE-100. An upload that was lost before an erasure returns when the site is admitted again

State: open.

**How it showed.** Found by an independent tester of the clients. All copies of an upload were lost. Its site, which was away, was withdrawn with `--erase` and then admitted again. Its spool sent the upload again, and that counted.

**Cause.** A withdrawal ends only live receipts, so `GET X/lost` still lists the lost one.

**Fix.** None has been tried. A client that was away cannot learn of the withdrawal, and the cluster does not keep when a site was withdrawn. A fix has to change the state or how a withdrawal is applied, and so the formats.
To avoid it, delete the site's spool before `--undo`, or wait until its model is stale.

**Cost.** None.

**Test.** `test_an_upload_that_was_lost_before_an_erasure_does_not_return` is expected to fail.
