# LIB-19. Uploads stay set aside if classes that were appended in turn come back in one command

State: open.

**Found by** an independent check of the fixes for sites.

**How it showed.** After a restore the operator appended two classes at once. Uploads that had only the first did not count, and a kept dataset could not be read.

**Cause.** The cluster takes only the numbers of classes that the exchange has had, and the reader did the same.

**Fix.** Only the reader is mended. To widen an upload would change its digest, and so what it is known by. The uploads wait until they are replaced or stale, and the site's next model counts. Repeat appends one by one, or restore with the list of revocations.

**Test.** `test_classes_that_were_appended_in_turn_may_come_back_together` is expected to fail, at the upload.
